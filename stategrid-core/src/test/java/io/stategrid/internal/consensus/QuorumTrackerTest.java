package io.stategrid.internal.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.stategrid.internal.consensus.ConsensusMessage.MessageKind;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class QuorumTrackerTest {
  /** One letter for each voter: Live, Restarted, Moved, Erased, or - for silent. */
  @ParameterizedTest
  @CsvSource({
    "L,true",
    "R,false",
    "M,false",
    "LL,true",
    "RR,true",
    "L-,false",
    "RM,false",
    "LE,false",
    "LL-,true",
    "LLM,true",
    "LR-,false",
    "RR-,false",
    "RRE,false",
    "RRR,true",
    "RRM,true",
    "LM-,false",
    "LMM,false",
    "MMM,false",
    "LL--,false",
    "RRR-,true",
    "RRMM,false",
    "LLL--,true",
    "LLR--,false",
    "LLLR-,true",
    "RRRR-,true",
    "RRRM-,true",
    "RRMMM,false"
  })
  void decidesQuorumFromKindsOfReply(String replies, boolean isQuorum) {
    QuorumTracker quorum = new QuorumTracker(false);
    List<Voter> voters = new ArrayList<>();
    for (int id = 1; id <= replies.length(); id++) {
      voters.add(createVoter(id, id));
      switch (replies.charAt(id - 1)) {
        case 'L' -> addReply(quorum, createVoter(id, id), 0);
        case 'R' -> addReply(quorum, createVoter(id, 100 + id), 0);
        case 'M' -> addReply(quorum, createVoter(100 + id, 100 + id), id);
        case 'E' -> addReply(quorum, createVoter(100 + id, 100 + id), 0);
        default -> {}
      }
    }

    assertEquals(isQuorum, quorum.hasQuorum(createProposal(voters), _ -> true));
  }

  @Test
  void copyThatIsVoterDoesNotAlsoCountForItsOriginal() {
    QuorumTracker quorum = new QuorumTracker(false);
    addReply(quorum, createVoter(1, 101), 0);
    addReply(quorum, createVoter(2, 102), 3);

    List<Voter> voters = List.of(createVoter(1, 1), createVoter(2, 2), createVoter(3, 3));
    assertFalse(quorum.hasQuorum(createProposal(voters), _ -> true));
  }

  private static void addReply(QuorumTracker quorum, Voter sender, long formerNodeId) {
    quorum.addReply(
        new ConsensusMessage(
            MessageKind.VOTE_REPLY, sender, formerNodeId, 1, Ballot.NONE, true, null),
        0);
  }

  private static Proposal createProposal(List<Voter> voters) {
    return new Proposal(Ballot.NONE, voters, List.of(), new byte[0]);
  }

  private static Voter createVoter(int nodeId, int memberId) {
    return new Voter(
        nodeId, memberId, new InetSocketAddress(InetAddress.getLoopbackAddress(), nodeId));
  }
}

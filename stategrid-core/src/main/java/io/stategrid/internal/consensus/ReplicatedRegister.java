package io.stategrid.internal.consensus;

import io.stategrid.internal.consensus.ConsensusMessage.MessageKind;
import io.stategrid.internal.consensus.QuorumTracker.Reply;
import io.stategrid.internal.storage.DurableRegister;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One member's part in a register that a group of voters replicates.
 *
 * <p>This is Raft with pre-vote, check-quorum and joint consensus, where each {@link Proposal}
 * replaces the whole log. A leader first commits its inherited value in its own term, and then has
 * at most one proposal outstanding. Members that are not voters only {@link #learn} commits. {@link
 * QuorumTracker} says how restarted voters count. All times come from {@link #doWork}.
 */
public final class ReplicatedRegister {
  /** Exceeds any run of commits that an accepted loss could have dropped. */
  public static final long MAX_LOST_VERSION_COUNT = 1 << 20;

  /** Even the new version rounded down to a multiple of that count is above every lost version. */
  private static final long VERSION_GAP_AFTER_LOSS = 2 * MAX_LOST_VERSION_COUNT;

  /** Exceeds the terms that absent voters have used, or that an old disk has forgotten. */
  private static final long TERM_GAP_AFTER_LOSS = 1 << 10;

  /** A leader resigns if no quorum has received its proposal within this time. */
  private static final long PROPOSAL_TIMEOUT_NS = 3_000_000_000L;

  /** A voter that has had no leader for this long helps outdated candidates to catch up. */
  private static final long CATCH_UP_DELAY_NS = 1_000_000_000;

  /**
   * After a restart the quorum can need a voter behind a slow link. A candidate or a leader that
   * has a majority waits this long for it, because a new election would need that voter too.
   */
  private static final long SLOW_VOTER_TIMEOUT_NS = 1_500_000_000;

  /** The register's connection to its member. No method may call back into the register. */
  public interface Listener {
    /** Sends {@code message} unreliably. */
    void send(InetSocketAddress address, ConsensusMessage message);

    /** Sends {@code message} unreliably, over a link that may drop every long packet. */
    default void sendInShortPackets(InetSocketAddress address, ConsensusMessage message) {
      send(address, message);
    }

    /** Delivers a committed proposal. Versions rise, and some may be skipped. */
    void onCommitted(Proposal proposal);
  }

  private enum Role {
    FOLLOWER,
    PRE_CANDIDATE,
    CANDIDATE,
    LEADER,
    STOPPED
  }

  private final Voter self;
  private final Listener listener;
  private final VoterStorage storage;
  private final QuorumTracker quorum;
  private final ElectionTimer timer;
  private final ConsensusSender sender;
  private Role role = Role.FOLLOWER;
  private @Nullable Proposal committed;
  private @Nullable Voter leader;
  private @Nullable Voter awaitingCandidate;
  private long nowNs;
  private long leaderContactNs;
  private long proposalTimeNs;
  private long roundStartNs;
  private long nextSendNs;
  private boolean isGroupOpen;
  private boolean hasProposalTimedOut;
  private long electionCount;

  /**
   * Recovers the saved state. Throws {@link WireFormatException} for an unknown format.
   *
   * @param isSoleVoterTrusted whether a group of one resumes after a restart, on a disk that may be
   *     old
   */
  public ReplicatedRegister(
      Voter self,
      boolean isSoleVoterTrusted,
      RandomGenerator random,
      DurableRegister register,
      Listener listener) {
    quorum = new QuorumTracker(isSoleVoterTrusted);
    this.self = self;
    this.listener = listener;
    storage = new VoterStorage(register);
    timer = new ElectionTimer(self.nodeId(), random);
    sender = new ConsensusSender(self, storage, quorum, listener);
    committed = storage.isCommitted() ? storage.getAccepted() : null;
    resetElectionDeadline();
  }

  /** Returns the accepted proposal in {@code savedValue}, which a register has saved. */
  public static Proposal readAccepted(byte[] savedValue) {
    return VoterStorage.readAccepted(savedValue);
  }

  /** Returns {@code savedValue} with {@code voters} as its configuration, for a migration. */
  public static byte[] replaceVoters(byte[] savedValue, List<Voter> voters) {
    return VoterStorage.replaceVoters(savedValue, voters);
  }

  /**
   * Returns the ballot with which an operator overrides the voters. It follows everything that
   * absent voters may hold.
   *
   * @param newest the newest ballot that a remaining member has accepted
   * @param term the highest term of the remaining members
   */
  public static Ballot createBallotAfterLoss(Ballot newest, long term) {
    return new Ballot(term + TERM_GAP_AFTER_LOSS, newest.version() + VERSION_GAP_AFTER_LOSS);
  }

  /** Returns the latest accepted proposal, which may be uncommitted; null if there is none. */
  public @Nullable Proposal getAccepted() {
    return storage.getAccepted().voters().isEmpty() ? null : storage.getAccepted();
  }

  /** Returns the latest proposal known to be committed, which may come from the disk. */
  public @Nullable Proposal getCommitted() {
    return committed;
  }

  /** Returns the version of {@link #getCommitted}, or 0. */
  public long getCommittedVersion() {
    return committed == null ? 0 : committed.ballot().version();
  }

  /** Returns the current term's leader, if this member is it or receives its heartbeats. */
  public @Nullable Voter getLeader() {
    return leader;
  }

  public long getTerm() {
    return storage.getTerm();
  }

  public boolean isLeader() {
    return role == Role.LEADER;
  }

  /** Returns the number of elections that this member has started. */
  public long getElectionCount() {
    return electionCount;
  }

  /** Returns whether this member leads and all its proposals are committed. */
  public boolean canPropose() {
    return role == Role.LEADER && storage.isCommitted();
  }

  /** Saves a new group's first content. Nothing may have been accepted before. */
  public void acceptCreationRecord(Proposal record) {
    storage.setAccepted(record, false);
    storage.requestSync();
  }

  /** Returns the version of the proposal that is on the disk, or 0. */
  public long getSyncedVersion() {
    return storage.getSyncedBallot().version();
  }

  /** Returns whether any proposal is on the disk. */
  public boolean hasSyncedProposal() {
    return storage.hasSyncedProposal();
  }

  /** Lets this member campaign with the creation record, which every voter must have synced. */
  public void openGroup() {
    isGroupOpen = true;
    if (role == Role.FOLLOWER && leader == null) {
      startPreVote();
    }
  }

  /** Proposes {@code value} and the configuration {@code voters}; requires {@link #canPropose}. */
  public void propose(byte[] value, List<Voter> voters) {
    if (!canPropose() || voters.isEmpty()) {
      throw new IllegalStateException("cannot propose with role=" + role + ", voters=" + voters);
    }
    List<Voter> currentVoters = storage.getAccepted().voters();
    replicate(voters, voters.equals(currentVoters) ? List.of() : currentVoters, value);
  }

  /** Adopts a proposal that another member knows to be committed. */
  public void learn(Proposal proposal) {
    Ballot ballot = proposal.ballot();
    if (role == Role.STOPPED || ballot.version() <= getCommittedVersion()) {
      return;
    }
    adoptTerm(ballot.term());
    if (!storage.getAccepted().ballot().isAfter(ballot)) {
      boolean wasVoter = storage.getAccepted().hasNode(self.nodeId());
      storage.setAccepted(proposal, true);
      if (!wasVoter) {
        resetElectionDeadline();
      }
      if (role == Role.PRE_CANDIDATE || role == Role.CANDIDATE) {
        becomeFollower();
      }
    }
    hasProposalTimedOut &= proposal.isJoint();
    committed = proposal;
    listener.onCommitted(proposal);
  }

  /** Records where a node runs, which a restart may have changed. */
  public void observeNode(NodeLocation location) {
    sender.observeNode(location);
  }

  /** Sets the id for which this member's moved directory also answers, or 0 for none. */
  public void setFormerNodeId(long formerNodeId) {
    sender.setFormerNodeId(formerNodeId);
  }

  /** Ends participation for good, and saves what is unsaved. */
  public void stop() {
    if (role != Role.STOPPED) {
      role = Role.STOPPED;
      leader = null;
      storage.requestSync();
    }
  }

  /** Returns whether the save of {@link #stop} is synced. */
  public boolean hasStopped() {
    return role == Role.STOPPED && storage.isSynced();
  }

  /** Advances timers and saves. {@code nowNs} starts at 0 and never decreases. */
  public void doWork(long nowNs) {
    this.nowNs = nowNs;

    if (storage.pollSave(nowNs)) {
      onSynced();
    }
    if (role == Role.STOPPED) {
      return;
    }
    if (role != Role.LEADER && timer.isExpired(nowNs) && !isAwaitingSlowVote()) {
      // The others' votes take about as long to save, and no election is won without the own.
      if (leader == null && storage.getVotedMemberId() != 0 && !storage.isVoteSynced()) {
        resetElectionDeadline();
      } else {
        startPreVote();
      }
    }
    if (role != Role.FOLLOWER && nowNs >= nextSendNs) {
      if (role == Role.LEADER) {
        checkQuorum();
      }
      sendRequests();
    }
  }

  /** Sets the time for the messages that precede the next {@link #doWork}. */
  public void setTime(long nowNs) {
    this.nowNs = nowNs;
  }

  /** Returns the time until this voter starts an election; 0 unless it is a follower. */
  public long getElectionDelayNs() {
    return role == Role.FOLLOWER ? timer.getRemainingNs(nowNs) : 0;
  }

  /** Returns whether {@link #doWork} must be called as soon as the disk has made progress. */
  public boolean isSaving() {
    return storage.isSaving();
  }

  /** Handles a message from a member of the same cluster. */
  public void onMessage(ConsensusMessage message) {
    if (role == Role.STOPPED || message.sender().nodeId() == self.nodeId()) {
      return;
    }
    MessageKind kind = message.kind();
    boolean hasFutureTerm =
        kind == MessageKind.PRE_VOTE_REQUEST
            || (kind == MessageKind.PRE_VOTE_REPLY && message.isPositive());
    if (!hasFutureTerm) {
      // A rejected pre-vote also raises the term, or the newest proposal might never be elected.
      adoptTerm(message.term());
    }
    switch (kind) {
      case PRE_VOTE_REQUEST -> onPreVoteRequest(message);
      case PRE_VOTE_REPLY -> onPreVoteReply(message);
      case VOTE_REQUEST -> onVoteRequest(message);
      case VOTE_REPLY -> onVoteReply(message, Role.CANDIDATE, getTerm());
      case ACCEPT_REQUEST -> onAcceptRequest(message);
      case ACCEPT_REPLY -> onAcceptReply(message);
      case TIMEOUT_NOW -> {
        if (message.term() == getTerm() && role != Role.LEADER && canCampaign()) {
          startElection();
        }
      }
    }
  }

  private void onPreVoteRequest(ConsensusMessage request) {
    boolean hasLiveLeader =
        role == Role.LEADER
            || isAwaitingSlowVote()
            || (leader != null && nowNs - leaderContactNs < timer.getTimeoutNs() / 2);
    boolean isGranted = !hasLiveLeader && request.term() > getTerm() && isUpToDate(request);
    sender.sendReply(
        request.sender(),
        MessageKind.PRE_VOTE_REPLY,
        isGranted ? request.term() : getTerm(),
        isGranted);
    Proposal accepted = storage.getAccepted();
    if (!isUpToDate(request)
        && nowNs - leaderContactNs > CATCH_UP_DELAY_NS
        && role != Role.LEADER
        && !accepted.isCreationRecord()) {
      sender.sendRejectionWithProposal(request.sender());
    }
  }

  /**
   * The holder of the newest proposal may reach no quorum while an outdated voter does. That voter
   * copies the proposal from a rejection. A later ballot includes every commit of an earlier one,
   * and the leader of an earlier term cannot count the copy, because replies carry the current
   * term.
   */
  private void onPreVoteReply(ConsensusMessage reply) {
    Proposal proposal = reply.proposal();
    if (proposal == null) {
      onVoteReply(reply, Role.PRE_CANDIDATE, getTerm() + 1);
    } else if (role == Role.PRE_CANDIDATE
        && proposal.ballot().term() <= getTerm()
        && proposal.ballot().isAfter(storage.getAccepted().ballot())) {
      storage.setAccepted(proposal, false);
      storage.requestSync();
      becomeFollower();
    }
  }

  private void onVoteRequest(ConsensusMessage request) {
    Voter candidate = request.sender();
    if (request.term() == getTerm() && storage.getVotedMemberId() == 0 && isUpToDate(request)) {
      storage.setVote(getTerm(), candidate.memberId());
      storage.requestSync();
      becomeFollower();
    }
    if (request.term() != getTerm() || storage.getVotedMemberId() != candidate.memberId()) {
      sender.sendReply(candidate, MessageKind.VOTE_REPLY, false);
    } else if (storage.isVoteSynced()) {
      sender.sendReply(candidate, MessageKind.VOTE_REPLY, true);
    } else {
      awaitingCandidate = candidate;
    }
  }

  private boolean isAwaitingSlowVote() {
    return role == Role.CANDIDATE
        && nowNs - roundStartNs < SLOW_VOTER_TIMEOUT_NS
        && quorum.isAwaitingRestartQuorum(storage.getAccepted(), _ -> true);
  }

  private boolean isUpToDate(ConsensusMessage request) {
    return !storage.getAccepted().ballot().isAfter(request.ballot());
  }

  private void onVoteReply(ConsensusMessage reply, Role expectedRole, long expectedTerm) {
    if (role == expectedRole && reply.term() == expectedTerm && reply.isPositive()) {
      quorum.addReply(reply, nowNs);
      countVotes();
    }
  }

  /** The own vote is a reply like any other, so it counts only where a configuration names it. */
  private void countVotes() {
    if (!quorum.hasQuorum(storage.getAccepted(), _ -> true)) {
      return;
    }
    if (role == Role.PRE_CANDIDATE) {
      timer.onElection();
      startElection();
    } else if (storage.isVoteSynced()) {
      role = Role.LEADER;
      leader = self;
      leaderContactNs = nowNs;
      quorum.clearReplies();
      Proposal inherited = storage.getAccepted();
      replicate(inherited.voters(), inherited.previousVoters(), inherited.value());
    }
  }

  private void onAcceptRequest(ConsensusMessage request) {
    if (request.term() == getTerm()) {
      if (request.sender().equals(leader)) {
        timer.onHeartbeatGap(nowNs - leaderContactNs);
      }
      Proposal proposal = request.proposal();
      if (proposal != null && proposal.ballot().isAfter(storage.getAccepted().ballot())) {
        storage.setAccepted(proposal, false);
      }
      leaderContactNs = nowNs;
      timer.setLastLeaderNodeId(request.sender().nodeId());
      becomeFollower();
      leader = request.sender();
      if (request.isPositive() && request.ballot().equals(storage.getAccepted().ballot())) {
        learn(storage.getAccepted());
      }
      if (request.ballot().isAfter(storage.getSyncedBallot())) {
        storage.requestSync();
      }
    }
    boolean isReceived = !request.ballot().isAfter(storage.getAccepted().ballot());
    sender.sendReply(request.sender(), MessageKind.ACCEPT_REPLY, isReceived);
  }

  private void onAcceptReply(ConsensusMessage reply) {
    if (role != Role.LEADER || reply.term() != getTerm()) {
      return;
    }
    quorum.addReply(reply, nowNs);
    if (storage.isCommitted() || !quorum.hasQuorum(storage.getAccepted(), this::hasSynced)) {
      return;
    }
    Proposal proposal = storage.getAccepted();
    boolean hasFaultyLink = hasProposalTimedOut;
    learn(proposal);
    if (proposal.isJoint()) {
      replicate(proposal.voters(), List.of(), proposal.value());
    } else if (hasFaultyLink || !proposal.hasNode(self.nodeId())) {
      transferLeadership();
    }
  }

  private boolean hasSynced(Reply reply) {
    return reply.hasSynced(storage.getAccepted());
  }

  /** Resigns in favor of another voter. Only the leader may call it. */
  public void transferLeadership() {
    for (Voter voter : storage.getAccepted().voters()) {
      Reply reply = quorum.findReply(voter.nodeId());
      if (reply != null && hasSynced(reply) && voter.nodeId() != self.nodeId()) {
        sender.sendReply(reply.message().sender(), MessageKind.TIMEOUT_NOW, true);
        break;
      }
    }
    timer.setLastLeaderNodeId(self.nodeId()); // If that message is lost, this voter ranks last.
    becomeFollower();
  }

  private void onSynced() {
    Voter candidate = awaitingCandidate;
    if (role == Role.LEADER) {
      onAcceptReply(sender.createOwnReply(MessageKind.ACCEPT_REPLY));
    } else if (role == Role.CANDIDATE) {
      countVotes();
    } else if (leader != null) {
      sender.sendReply(leader, MessageKind.ACCEPT_REPLY, true);
    } else if (candidate != null && storage.isVoteSynced()) {
      awaitingCandidate = null;
      sender.sendReply(candidate, MessageKind.VOTE_REPLY, true);
    }
  }

  private void checkQuorum() {
    long recentNs = nowNs - 2 * timer.getTimeoutNs();
    timer.onHeartbeatGap(timer.getHeartbeatIntervalNs());
    quorum.addReply(sender.createOwnReply(MessageKind.ACCEPT_REPLY), nowNs);
    long oldestNs =
        quorum.isAwaitingRestartQuorum(storage.getAccepted(), reply -> reply.timeNs() >= recentNs)
            ? Math.min(recentNs, nowNs - SLOW_VOTER_TIMEOUT_NS)
            : recentNs;
    if (leaderContactNs < oldestNs
        && !quorum.hasQuorum(storage.getAccepted(), reply -> reply.timeNs() >= oldestNs)) {
      becomeFollower();
    } else if (!storage.isCommitted()
        && nowNs - proposalTimeNs > PROPOSAL_TIMEOUT_NS
        && !quorum.hasQuorum(storage.getAccepted(), reply -> reply.message().isPositive())) {
      hasProposalTimedOut = true;
      transferLeadership(); // Its short heartbeats arrive, but its long value does not.
    }
  }

  /** A removed voter campaigns until its removal commits: it may hold the newest proposal alone. */
  private boolean canCampaign() {
    Proposal accepted = storage.getAccepted();
    return (isGroupOpen || !accepted.isCreationRecord())
        && (accepted.hasNode(self.nodeId())
            || accepted.hasNode(sender.getFormerNodeId())
            || !storage.isCommitted());
  }

  private void startPreVote() {
    becomeFollower();
    if (canCampaign()) {
      startRound(Role.PRE_CANDIDATE);
    }
  }

  private void startElection() {
    electionCount++;
    boolean isSoleRestart =
        storage.getAccepted().hasSoleVoter() && !storage.getAccepted().voters().contains(self);
    storage.setVote(getTerm() + (isSoleRestart ? TERM_GAP_AFTER_LOSS : 1), self.memberId());
    storage.requestSync();
    awaitingCandidate = null;
    becomeFollower();
    startRound(Role.CANDIDATE);
  }

  private void startRound(Role newRole) {
    role = newRole;
    roundStartNs = nowNs;
    quorum.clearReplies();
    quorum.addReply(sender.createOwnReply(MessageKind.VOTE_REPLY), nowNs);
    sendRequests();
    countVotes();
  }

  private void replicate(List<Voter> voters, List<Voter> previous, byte[] value) {
    Ballot ballot = new Ballot(getTerm(), storage.getAccepted().ballot().version() + 1);
    if (!previous.isEmpty()) {
      leaderContactNs = nowNs; // New voters get a full check-quorum period to reply.
    }
    proposalTimeNs = nowNs;
    Voter witness = storage.getAccepted().chooseNextWitness(voters, previous);
    storage.setAccepted(new Proposal(ballot, voters, previous, value, witness), false);
    storage.requestSync();
    sendRequests();
  }

  private void sendRequests() {
    updateVoterCount();
    nextSendNs = nowNs + timer.getHeartbeatIntervalNs();
    switch (role) {
      case LEADER -> sender.sendAcceptRequests(hasProposalTimedOut);
      case CANDIDATE -> sender.sendVoteRequests(MessageKind.VOTE_REQUEST, getTerm());
      case PRE_CANDIDATE -> sender.sendVoteRequests(MessageKind.PRE_VOTE_REQUEST, getTerm() + 1);
      case FOLLOWER, STOPPED -> {}
    }
  }

  private void adoptTerm(long term) {
    if (term > getTerm()) {
      storage.setVote(term, 0);
      awaitingCandidate = null;
      if (role == Role.LEADER) {
        resetElectionDeadline();
      }
      role = Role.FOLLOWER;
      leader = null;
    }
  }

  private void becomeFollower() {
    role = Role.FOLLOWER;
    leader = null;
    resetElectionDeadline();
  }

  private void resetElectionDeadline() {
    updateVoterCount();
    timer.resetDeadline(storage.getAccepted().voters(), nowNs);
  }

  private void updateVoterCount() {
    Proposal accepted = storage.getAccepted();
    timer.setVoterCount(Math.max(accepted.voters().size(), accepted.previousVoters().size()));
  }
}

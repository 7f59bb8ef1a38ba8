package io.stategrid.internal.cluster;

import io.stategrid.internal.consensus.Proposal;
import io.stategrid.internal.consensus.WireReader;
import io.stategrid.internal.consensus.WireWriter;
import java.net.InetSocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages between an {@link OperatorClient} and a member, encoded in component order. */
final class OperatorMessages {
  private static final List<OperatorCommand> COMMANDS = List.of(OperatorCommand.values());

  private OperatorMessages() {}

  /** A command; repeating it is harmless. Only ACCEPT_LOSS has an {@code acceptance}. */
  record Request(long requestId, OperatorCommand command, @Nullable LossAcceptance acceptance) {
    void write(WireWriter writer) {
      writer.writeLong(requestId).writeVarint(COMMANDS.indexOf(command));
      if (acceptance != null) {
        acceptance.write(writer);
      }
    }

    static Request read(WireReader reader) {
      long requestId = reader.readLong();
      OperatorCommand command = reader.readChoice(COMMANDS);
      return new Request(
          requestId,
          command,
          command == OperatorCommand.ACCEPT_LOSS ? LossAcceptance.read(reader) : null);
    }
  }

  /** The answering member's view from before the command took effect. */
  record Reply(
      long requestId,
      long memberId,
      long coordinatorMemberId,
      InetSocketAddress advertisedAddress,
      @Nullable Proposal committed) {
    void write(WireWriter writer) {
      writer.writeLong(requestId).writeLong(memberId).writeLong(coordinatorMemberId);
      writer.writeAddress(advertisedAddress).writeBoolean(committed != null);
      if (committed != null) {
        committed.write(writer);
      }
    }

    static Reply read(WireReader reader) {
      return new Reply(
          reader.readLong(),
          reader.readLong(),
          reader.readLong(),
          reader.readAddress(),
          reader.readBoolean() ? Proposal.read(reader) : null);
    }
  }
}

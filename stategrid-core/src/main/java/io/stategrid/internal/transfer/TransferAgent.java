package io.stategrid.internal.transfer;

import io.stategrid.GridException;
import io.stategrid.internal.cluster.ClusterState;
import io.stategrid.internal.cluster.Member;
import io.stategrid.internal.platform.Platform;
import io.stategrid.internal.platform.StreamEndpoint;
import io.stategrid.internal.platform.StreamWorker;
import io.stategrid.internal.protocol.Counter;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.wire.MalformedMessageException;
import io.stategrid.internal.wire.MessageReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A member's bulk channel: streams of records over TCP, on threads of their own. The agent thread,
 * which alone calls this class, only starts transfers, admits requests and sets the rate.
 */
public final class TransferAgent implements AutoCloseable {
  /** For each kind and direction. It also bounds the threads. */
  private static final int MAX_TRANSFER_COUNT = 4;

  /** Of those, with one peer, so that a slow peer cannot occupy them all. */
  private static final int MAX_PEER_TRANSFER_COUNT = 2;

  private final MemberContext context;
  private final StreamEndpoint endpoint;
  private final TransferPacer pacer;
  private final TransferDispatcher dispatcher;
  private final MessageReader requestReader;
  private final Map<TransferKind, TransferServer> servers = new EnumMap<>(TransferKind.class);
  private final List<Transfer> queuedTransfers = new ArrayList<>();
  private final List<Connection> connections = new ArrayList<>();
  private @Nullable StreamWorker dispatcherWorker;
  private @Nullable ClusterState state;

  public TransferAgent(MemberContext context, Platform platform) {
    this.context = context;
    endpoint = platform.streams();
    pacer = new TransferPacer(platform.capacities().transfers());
    dispatcher =
        new TransferDispatcher(context.getConfig(), context.getMemberId(), platform, pacer);
    requestReader = new MessageReader(context.getConfig().getPartitionCount());
  }

  /**
   * Binds the TCP port, and starts the thread that listens on it.
   *
   * @throws GridException if the port is in use
   */
  public void listen() {
    endpoint.listen();
    try {
      dispatcherWorker = endpoint.startWorker("transfer-listener", dispatcher);
    } catch (IOException exception) {
      endpoint.close();
      throw new GridException("cannot start the transfer-listener thread: " + exception);
    }
  }

  public void setServer(TransferKind kind, TransferServer server) {
    servers.put(kind, server);
  }

  /** Sends {@code request} to a member's server, and passes its records to {@code sink}. */
  public Transfer startTransfer(
      TransferKind kind, int partitionId, long sourceMemberId, byte[] request, RecordSink sink) {
    Objects.checkIndex(request.length, Transfer.MAX_RECORD_LENGTH - Transfer.REQUEST_HEADER_LENGTH);
    Transfer transfer = new Transfer(dispatcher, request, sink);
    transfer.kind = kind;
    transfer.partitionId = partitionId;
    transfer.peerMemberId = sourceMemberId;
    transfer.startTimeNs = context.getNowNs();
    queuedTransfers.add(transfer);
    context.requestCycleAt(context.getNowNs());
    return transfer;
  }

  /**
   * Ends the transfers whose peer has just been found to be down, without waiting for a timeout.
   */
  public void onClusterState(ClusterState newState) {
    for (Connection connection : connections) {
      if (isRunning(state, connection.peerMemberId)
          && !isRunning(newState, connection.peerMemberId)) {
        connection.fail("the peer is down");
      }
    }
    state = newState;
  }

  public void doWork() {
    if (!connections.isEmpty()) {
      observeConnections();
    }
    for (ServedTransfer transfer; (transfer = dispatcher.pollRequest()) != null; ) {
      answerRequest(transfer);
      Objects.requireNonNull(dispatcherWorker).wake();
    }
    if (!queuedTransfers.isEmpty()) {
      queuedTransfers.removeIf(this::tryDispatch);
    }
  }

  /** Returns once no thread uses a source or a sink. */
  @Override
  public void close() {
    endpoint.close();
    queuedTransfers.forEach(Connection::onStop);
    queuedTransfers.clear();
  }

  private void observeConnections() {
    boolean isContended = context.isSaturated();
    for (int i = connections.size() - 1; i >= 0; i--) {
      Connection connection = connections.get(i);
      isContended |= context.getTransport().isCongested(connection.peerMemberId);
      if (connection.isFinished()) {
        connections.remove(i);
        context.add(
            connection.isClient() ? Counter.TRANSFER_BYTES_RECEIVED : Counter.TRANSFER_BYTES_SENT,
            connection.getByteCount());
        context.add(Counter.TRANSFERS_FAILED, connection.getFailure() == null ? 0 : 1);
      }
    }
    pacer.observeLoad(isContended, context.getNowNs());
  }

  /** Returns whether {@code transfer} leaves the queue. */
  private boolean tryDispatch(Transfer transfer) {
    Member source = state == null ? null : state.findMember(transfer.peerMemberId);
    if (source == null || transfer.getFailure() != null) {
      transfer.fail("the source is no member");
      transfer.onStop();
      return true;
    }
    if (!hasCapacityFor(transfer)) {
      return false;
    }
    transfer.setAddress(source.address());
    connections.add(transfer);
    dispatcher.submitTransfer(transfer);
    Objects.requireNonNull(dispatcherWorker).wake();
    return true;
  }

  private void answerRequest(ServedTransfer transfer) {
    byte[] request = transfer.getRequest();
    transfer.startTimeNs = context.getNowNs();
    try {
      requestReader.wrap(new UnsafeBuffer(request), 0, request.length);
      int kindIndex = Byte.toUnsignedInt(requestReader.getByte());
      if (kindIndex >= TransferKind.values().length) {
        throw new MalformedMessageException("transfer kind=" + kindIndex + " is unknown");
      }
      transfer.kind = TransferKind.values()[kindIndex];
      transfer.partitionId = requestReader.getPartitionId();
      // The request may be for an earlier member at this address.
      TransferServer server =
          requestReader.getLong() == context.getMemberId() ? servers.get(transfer.kind) : null;
      if (server != null && !hasCapacityFor(transfer)) {
        transfer.reject(RecordStream.BUSY);
        return;
      }
      RecordSource source =
          server == null
              ? null
              : server.openSource(transfer.partitionId, transfer.peerMemberId, requestReader);
      if (source != null) {
        connections.add(transfer);
        transfer.accept(source);
        return;
      }
    } catch (MalformedMessageException exception) {
      context.reportMalformedMessage(transfer.peerMemberId, exception);
    }
    transfer.reject(RecordStream.REFUSE);
  }

  private boolean hasCapacityFor(Connection candidate) {
    int count = 0;
    int peerCount = 0;
    for (Connection connection : connections) {
      if (connection.kind == candidate.kind && connection.isClient() == candidate.isClient()) {
        count++;
        peerCount += connection.peerMemberId == candidate.peerMemberId ? 1 : 0;
      }
    }
    return count < MAX_TRANSFER_COUNT && peerCount < MAX_PEER_TRANSFER_COUNT;
  }

  private static boolean isRunning(@Nullable ClusterState state, long memberId) {
    Member member = state == null ? null : state.findMember(memberId);
    return member != null && member.isRunning();
  }
}

package io.stategrid.internal.transport;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import org.agrona.collections.ArrayListUtil;
import org.agrona.collections.Long2ObjectHashMap;

/** The flows of a process and their memory. Only an authenticated source or a send adds a flow. */
final class FlowTable {
  private static final int SEND_POOL_CAPACITY = 32 << 20;
  private static final int RECEIVE_POOL_CAPACITY = 32 << 20;
  private static final long IDLE_TIMEOUT_NS = 60_000_000_000L;

  final BufferPool sendPool = new BufferPool(SEND_POOL_CAPACITY);

  /** The flows that have a timer, so that a duty cycle without loss visits none. */
  final ArrayList<Flow> activeFlows = new ArrayList<>();

  private final BufferPool receivePool = new BufferPool(RECEIVE_POOL_CAPACITY);
  private final Long2ObjectHashMap<Flow> flowsByMemberId = new Long2ObjectHashMap<>();
  private final ArrayList<Flow> flows = new ArrayList<>();
  private final TransportContext context;

  /** Above every number of a removed flow, which its target may still remember. */
  private long firstNumber = 1;

  private long nextSweepNs = Long.MIN_VALUE;

  FlowTable(TransportContext context) {
    this.context = context;
  }

  /** Returns whether segments to a link's member wait for the window. */
  boolean hasBacklog(Link link) {
    Flow flow = flowsByMemberId.get(link.peer.memberId());
    return flow != null && flow.sendQueue.hasBacklog();
  }

  /** Returns the flow to a link's member, at its advertised address. */
  Flow getFlow(Link link, long nowNs) {
    Flow flow = getFlow(link.peer.memberId(), link.peer.address(), nowNs);
    flow.address = link.peer.address();
    flow.host = link.host;
    return flow;
  }

  /** Returns the flow to a process; {@code address} applies only if the flow is new. */
  Flow getFlow(long memberId, InetSocketAddress address, long nowNs) {
    Flow flow = flowsByMemberId.get(memberId);
    if (flow == null) {
      flow = new Flow(context, memberId, address, firstNumber, sendPool, receivePool);
      flowsByMemberId.put(memberId, flow);
      flows.add(flow);
    }
    flow.lastUseNs = nowNs;
    return flow;
  }

  /** Lists a flow as active if a change has started one of its timers. */
  void updateActivity(Flow flow) {
    if (!flow.isActive && flow.getDeadlineNs() != Long.MAX_VALUE) {
      flow.isActive = true;
      activeFlows.add(flow);
    }
  }

  /** Returns the earliest timer of any flow, or {@link Long#MAX_VALUE}. */
  long getDeadlineNs() {
    long deadlineNs = Long.MAX_VALUE;
    for (int index = 0; index < activeFlows.size(); index++) {
      deadlineNs = Math.min(deadlineNs, activeFlows.get(index).getDeadlineNs());
    }
    return deadlineNs;
  }

  /** Shortens the active list, and at intervals frees expired segments and idle flows. */
  void removeIdleFlows(long nowNs) {
    for (int index = activeFlows.size() - 1; index >= 0; index--) {
      Flow flow = activeFlows.get(index);
      if (flow.getDeadlineNs() == Long.MAX_VALUE) {
        flow.isActive = false;
        ArrayListUtil.fastUnorderedRemove(activeFlows, index);
      }
    }
    if (nowNs < nextSweepNs) {
      return;
    }
    nextSweepNs = nowNs + SendQueue.MIN_LIFETIME_NS;
    for (int index = flows.size() - 1; index >= 0; index--) {
      Flow flow = flows.get(index);
      flow.sendQueue.expireSegments(nowNs);
      if (!flow.isActive && nowNs - flow.lastUseNs > IDLE_TIMEOUT_NS) {
        firstNumber = Math.max(firstNumber, flow.sendQueue.getNextNumber());
        flowsByMemberId.remove(flow.memberId);
        ArrayListUtil.fastUnorderedRemove(flows, index);
      }
    }
  }
}

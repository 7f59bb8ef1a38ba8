package io.stategrid.testkit.simulation;

/** The link from the switch to one host: a rate, and a finite queue that drops at its tail. */
final class SwitchPort {
  /** When the last queued datagram has been transmitted. */
  private long idleTimeNs;

  /** Returns how long a packet of {@code length} bytes takes to pass, or -1 if it is dropped. */
  long enqueuePacket(int length, Bandwidth bandwidth, long nowNs) {
    if (bandwidth.equals(Bandwidth.UNLIMITED)) {
      return 0;
    }
    long waitNs = Math.max(0, idleTimeNs - nowNs);
    if (waitNs > bandwidth.getTransmissionTimeNs(bandwidth.queueLength())) {
      return -1;
    }
    idleTimeNs = nowNs + waitNs + bandwidth.getTransmissionTimeNs(length);
    return idleTimeNs - nowNs;
  }
}

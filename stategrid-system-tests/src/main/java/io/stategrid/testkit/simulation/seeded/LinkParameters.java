package io.stategrid.testkit.simulation.seeded;

import io.stategrid.internal.platform.DatagramEndpoint;
import io.stategrid.testkit.simulation.Bandwidth;
import java.util.List;

/** The MTU and the bandwidth of the links between hosts, while no fault lowers them. */
record LinkParameters(int mtu, Bandwidth bandwidth) {
  static LinkParameters draw(RandomSource random) {
    return new LinkParameters(
        random.drawElement(List.of(DatagramEndpoint.MAX_MTU, 9000, 1500, 1500, 1500, 1280, 576)),
        random.drawElement(
            List.of(
                Bandwidth.UNLIMITED,
                new Bandwidth(10_000_000_000L, 256 << 10),
                new Bandwidth(1_000_000_000L, 1 << 20),
                new Bandwidth(1_000_000_000L, 128 << 10))));
  }
}

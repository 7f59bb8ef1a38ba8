package io.stategrid.internal.platform.linux;

/** The socket options in use, whose values are all of type {@code int}. */
enum SocketOption {
  SO_SNDBUF(1, 7),
  SO_RCVBUF(1, 8),
  SO_REUSEPORT(1, 15),
  IP_MTU_DISCOVER(0, 10),
  IP_MTU(0, 14),
  IPV6_MTU_DISCOVER(41, 23),
  IPV6_MTU(41, 24),
  UDP_SEGMENT(17, 103),
  UDP_GRO(17, 104);

  final int level;
  final int number;

  SocketOption(int level, int number) {
    this.level = level;
    this.number = number;
  }
}

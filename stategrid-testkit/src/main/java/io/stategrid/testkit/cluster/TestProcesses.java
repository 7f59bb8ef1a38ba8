package io.stategrid.testkit.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** Support for tests that run members in their own JVMs, so that a signal can end them. */
public final class TestProcesses {
  private static final int FIRST_PORT = 10_000;
  private static final int PORT_COUNT = 17_000;

  /** Starts at random, so that concurrent builds rarely use the same ports. */
  private static final AtomicInteger NEXT_PORT_INDEX =
      new AtomicInteger(ThreadLocalRandom.current().nextInt(PORT_COUNT));

  private TestProcesses() {}

  /**
   * Prepares a short-lived JVM with this JVM's class path and standard error, and the options that
   * a member needs.
   */
  public static ProcessBuilder createJvm(Class<?> mainClass, Object... arguments) {
    return createJvm(mainClass.getName(), arguments);
  }

  /** Prepares such a JVM for {@code entryPoint}, which is a class name or a source file. */
  public static ProcessBuilder createJvm(String entryPoint, Object... arguments) {
    Stream<Object> command =
        Stream.of(
            Path.of(System.getProperty("java.home"), "bin", "java"),
            "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
            "--enable-native-access=ALL-UNNAMED",
            "-XX:TieredStopAtLevel=1",
            "--class-path=" + System.getProperty("java.class.path"),
            entryPoint);
    return new ProcessBuilder(
            Stream.concat(command, Stream.of(arguments))
                .map(Object::toString)
                .toArray(String[]::new))
        .redirectError(ProcessBuilder.Redirect.INHERIT);
  }

  /**
   * Returns {@code count} distinct loopback addresses that are unbound at this moment, for UDP and
   * TCP. They are below Linux's ephemeral ports, so no socket takes one by chance while its member
   * is stopped, and successive calls return different ones.
   */
  public static List<InetSocketAddress> findFreeAddresses(int count) {
    List<InetSocketAddress> addresses =
        Stream.generate(TestProcesses::getNextAddress)
            .limit(PORT_COUNT)
            .filter(TestProcesses::isFree)
            .limit(count)
            .toList();
    if (addresses.size() < count) {
      throw new IllegalStateException(
          "fewer than count=" + count + " ports are free from port=" + FIRST_PORT);
    }
    return addresses;
  }

  private static InetSocketAddress getNextAddress() {
    int port = FIRST_PORT + Math.floorMod(NEXT_PORT_INDEX.getAndIncrement(), PORT_COUNT);
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
  }

  private static boolean isFree(InetSocketAddress address) {
    try (DatagramSocket _ = new DatagramSocket(address);
        ServerSocket _ = new ServerSocket(address.getPort(), 1, address.getAddress())) {
      return true;
    } catch (BindException _) {
      return false;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}

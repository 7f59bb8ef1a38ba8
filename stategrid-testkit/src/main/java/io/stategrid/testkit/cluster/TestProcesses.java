package io.stategrid.testkit.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Support for tests that run members in their own JVMs, so that a signal can end them. */
public final class TestProcesses {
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

  /** Returns {@code count} distinct loopback UDP addresses that are unbound at this moment. */
  public static List<InetSocketAddress> findFreeAddresses(int count) {
    Set<InetSocketAddress> addresses = new LinkedHashSet<>();
    while (addresses.size() < count) {
      try (DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
        addresses.add((InetSocketAddress) socket.getLocalSocketAddress());
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
    return List.copyOf(addresses);
  }
}

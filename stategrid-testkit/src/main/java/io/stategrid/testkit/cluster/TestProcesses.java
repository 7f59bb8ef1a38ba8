package io.stategrid.testkit.cluster;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Support for tests that run members in their own JVMs, so that a signal can end them. */
public final class TestProcesses {
  private static final PortAllocator PORTS = new PortAllocator();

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
    return PORTS.allocateAddresses(count);
  }
}

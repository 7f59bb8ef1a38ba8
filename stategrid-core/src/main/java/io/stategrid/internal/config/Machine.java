package io.stategrid.internal.config;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/** What the kernel says about the machine, for a member whose {@code host_name} is not set. */
public final class Machine {
  private Machine() {}

  /** Reads the host name, which each container has for itself. It queries no resolver. */
  public static String readName() {
    return readKernelValue("hostname");
  }

  /** Returns a non-zero id that all containers of this machine share, until it reboots. */
  public static long readId() {
    return UUID.nameUUIDFromBytes(
                readKernelValue("random/boot_id").getBytes(StandardCharsets.UTF_8))
            .getLeastSignificantBits()
        | 1;
  }

  private static String readKernelValue(String name) {
    Path file = Path.of("/proc/sys/kernel", name);
    try {
      return Files.readString(file).strip();
    } catch (IOException e) {
      throw new IllegalArgumentException("host_name must be set: " + file + " is unreadable", e);
    }
  }
}

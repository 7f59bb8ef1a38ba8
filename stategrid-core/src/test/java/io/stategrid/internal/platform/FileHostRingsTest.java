package io.stategrid.internal.platform;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.GridException;
import io.stategrid.internal.libc.Libc;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileHostRingsTest {
  private static final long USER_ID = new Libc().invoke(Libc.SystemCall.GETEUID, 0, 0, 0, 0, 0);
  private static final String CLUSTER_DIRECTORY = "test@" + USER_ID;

  @TempDir Path directory;

  @Test
  void onlySiblingsShareRingsAndHostInstanceId() {
    try (HostRings first = openRings("a");
        HostRings sibling = openRings("a");
        HostRings other = openRings("b")) {
      first.createRing(1).writeHeartbeat(42, 7);
      assertEquals(42, Objects.requireNonNull(sibling.openRing(1)).getHeartbeatDeadlineNs());
      assertEquals(first.getHostInstanceId(), sibling.getHostInstanceId());
      assertNull(other.openRing(1));
      assertNotEquals(first.getHostInstanceId(), other.getHostInstanceId());
    }
  }

  @Test
  void filesArePrivateAndRemovedOnClose() throws IOException {
    try (HostRings rings = openRings("a")) {
      rings.createRing(1);
      assertEquals("rwx------", getPermissions(CLUSTER_DIRECTORY));
      assertEquals("rw-------", getPermissions(CLUSTER_DIRECTORY + "/a/1.ring"));
    }
    try (Stream<Path> remaining = Files.list(directory)) {
      assertEquals(List.of(), remaining.toList());
    }
  }

  @Test
  void removesRingOfDeadProcessWithAnotherHostName() throws IOException {
    try (HostRings live = openRings("live")) {
      live.createRing(1);
      Path deadDirectory = Files.createDirectory(directory.resolve(CLUSTER_DIRECTORY + "/dead"));
      Files.createFile(deadDirectory.resolve("2.ring"));

      try (HostRings _ = openRings("restarted")) {
        assertFalse(Files.exists(deadDirectory));
        assertTrue(Files.exists(directory.resolve(CLUSTER_DIRECTORY + "/live/1.ring")));
      }
    }
  }

  @Test
  void removesRingOfDeadProcessButNotOfLiveOne() throws IOException {
    try (HostRings live = openRings("a")) {
      live.createRing(1);
      Path staleFile =
          Files.writeString(directory.resolve(CLUSTER_DIRECTORY + "/a/2.ring"), "truncated");
      assertNull(live.openRing(2));
      try (HostRings next = openRings("a")) {
        next.closeRing(1);
        assertFalse(Files.exists(staleFile));
        assertTrue(Files.exists(directory.resolve(CLUSTER_DIRECTORY + "/a/1.ring")));
      }
    }
  }

  @Test
  void removesCopyOfRemovedMemberThatNobodyHasOpen() throws IOException {
    try (HostRings live = openRings("a")) {
      live.createRing(1);
      Path copyFile =
          Files.createFile(directory.resolve(CLUSTER_DIRECTORY + "/a/0000000000000002.copy"));

      live.closeRing(2);

      assertFalse(Files.exists(copyFile));
    }
  }

  @Test
  void hostNameCannotLeaveTheDirectory() {
    try (HostRings rings = openRings("../x")) {
      rings.createRing(1);
      assertTrue(Files.exists(directory.resolve(CLUSTER_DIRECTORY + "/%2E.%2Fx/1.ring")));
    }
  }

  @Test
  void unusableDirectoryIsNamedInError() throws IOException {
    Files.createFile(directory.resolve(CLUSTER_DIRECTORY));
    String message = assertThrows(GridException.class, () -> openRings("a")).getMessage();
    assertTrue(message.contains("sharedMemoryDirectory") && message.contains(directory.toString()));
  }

  /** Only root can give a directory away. For another user, it is unwritable instead. */
  @Test
  void startsBesideDirectoriesOfAnotherUser() throws IOException {
    List<String> names = new ArrayList<>(List.of("test", "test@" + (USER_ID + 1)));
    if (USER_ID == 0) {
      names.add(CLUSTER_DIRECTORY);
    }
    for (String name : names) {
      Path leftover = Files.createDirectory(directory.resolve(name));
      Files.setPosixFilePermissions(leftover, PosixFilePermissions.fromString("r-x------"));
      if (USER_ID == 0) {
        Files.setAttribute(leftover, "unix:uid", 1);
      }
    }
    try (HostRings first = openRings("a");
        HostRings sibling = openRings("a")) {
      first.createRing(1).writeHeartbeat(42, 7);
      assertEquals(42, Objects.requireNonNull(sibling.openRing(1)).getHeartbeatDeadlineNs());
      for (String name : names) {
        assertFalse(Files.exists(directory.resolve(name).resolve("a")));
      }
    }
  }

  @Test
  void closeReleasesEveryMappingAndDescriptorAlsoOfRestoredRing() throws IOException {
    try (HostRings first = openRings("a");
        HostRings sibling = openRings("a")) {
      first.createRing(1);
      sibling.createRing(2);
      RingReader reader = Objects.requireNonNull(sibling.openRing(1));
      IoUtil.delete(directory.resolve(CLUSTER_DIRECTORY).toFile(), false);
      first.restoreRing();
      assertEquals(HostRings.REPLACED_STATUS, reader.getStatus());
      assertEquals(5, listOpenFiles().size(), "three mappings and two locks");
    }
    assertEquals(List.of(), listOpenFiles());
    assertFalse(Files.exists(directory.resolve(CLUSTER_DIRECTORY)));
  }

  @Test
  void ringThatCannotBeRestoredIsAnErrorAfterRetries() throws IOException {
    try (HostRings rings = openRings("a")) {
      RingWriter writer = rings.createRing(1);
      IoUtil.delete(directory.resolve(CLUSTER_DIRECTORY).toFile(), false);
      Files.createFile(directory.resolve(CLUSTER_DIRECTORY));
      for (int attempt = 1; attempt < 8; attempt++) {
        rings.restoreRing();
        writer.writeHeartbeat(attempt, 0);
      }
      String message = assertThrows(GridException.class, rings::restoreRing).getMessage();
      assertTrue(message.contains(directory.toString()), message);
    }
    assertEquals(List.of(), listOpenFiles());
  }

  private List<String> listOpenFiles() throws IOException {
    List<String> entries = new ArrayList<>(Files.readAllLines(Path.of("/proc/self/maps")));
    for (File descriptor : Objects.requireNonNull(new File("/proc/self/fd").listFiles())) {
      try {
        entries.add(Files.readSymbolicLink(descriptor.toPath()).toString());
      } catch (NoSuchFileException _) {
        // It was the descriptor of the listing.
      }
    }
    return entries.stream().filter(entry -> entry.contains(directory.toString())).toList();
  }

  private HostRings openRings(String hostName) {
    return new FileHostRings(directory, "test", hostName);
  }

  private String getPermissions(String path) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(directory.resolve(path)));
  }
}

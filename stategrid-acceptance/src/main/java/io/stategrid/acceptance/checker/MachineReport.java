package io.stategrid.acceptance.checker;

import io.stategrid.acceptance.history.Event;
import io.stategrid.acceptance.history.Rules;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * The result of one machine's own check, and what the checks between machines need of its history.
 *
 * <pre>
 * gzip of: i32 formatVersion | utf runDescription | i32 hostIndex | i32 hostCount | u8 hasPassed
 *          | i32 noteCount | utf notes | i64 journalHash | one {@link KeyTimeline} for each key
 * </pre>
 *
 * @param journalHash of the final order of all accounts, as this machine's audit found it
 */
public record MachineReport(
    String runDescription,
    int hostIndex,
    int hostCount,
    boolean hasPassed,
    List<String> notes,
    long journalHash,
    List<KeyTimeline> timelines) {

  private static final int FORMAT_VERSION = 1;

  public static MachineReport summarizeHistory(
      String runDescription,
      int hostIndex,
      int hostCount,
      boolean hasPassed,
      List<String> notes,
      List<Event> events,
      ReadBounds bounds) {
    long journalHash = 0;
    for (Event event : events) {
      if (event.kind() == Event.Kind.JOURNAL) {
        journalHash +=
            Rules.computeHash(
                Rules.computeHash(event.key(), event.sequence()),
                Rules.computeHash(event.operationId(), event.version()));
      }
    }
    return new MachineReport(
        runDescription,
        hostIndex,
        hostCount,
        hasPassed,
        notes,
        journalHash,
        KeyTimeline.createTimelines(events, bounds));
  }

  public static MachineReport readReport(Path file) throws IOException {
    try (DataInputStream input =
        new DataInputStream(
            new BufferedInputStream(new GZIPInputStream(Files.newInputStream(file))))) {
      int version = input.readInt();
      if (version != FORMAT_VERSION) {
        throw new IOException("file=" + file + " has the unknown formatVersion=" + version);
      }
      String runDescription = input.readUTF();
      int hostIndex = input.readInt();
      int hostCount = input.readInt();
      boolean hasPassed = input.readBoolean();
      List<String> notes = new ArrayList<>();
      for (int count = input.readInt(); count > 0; count--) {
        notes.add(input.readUTF());
      }
      long journalHash = input.readLong();
      List<KeyTimeline> timelines = new ArrayList<>();
      for (int key = 0; key < Rules.KEY_COUNT; key++) {
        timelines.add(KeyTimeline.readTimeline(input));
      }
      return new MachineReport(
          runDescription, hostIndex, hostCount, hasPassed, notes, journalHash, timelines);
    }
  }

  public void writeReport(Path file) throws IOException {
    try (DataOutputStream output =
        new DataOutputStream(
            new BufferedOutputStream(new GZIPOutputStream(Files.newOutputStream(file))))) {
      output.writeInt(FORMAT_VERSION);
      output.writeUTF(runDescription);
      output.writeInt(hostIndex);
      output.writeInt(hostCount);
      output.writeBoolean(hasPassed);
      output.writeInt(notes.size());
      for (String note : notes) {
        output.writeUTF(note);
      }
      output.writeLong(journalHash);
      for (KeyTimeline timeline : timelines) {
        timeline.writeTimeline(output);
      }
    }
  }
}

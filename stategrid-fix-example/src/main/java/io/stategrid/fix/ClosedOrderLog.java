package io.stategrid.fix;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import io.stategrid.risk.OrderState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A file of the orders that have closed in a sequence. A reset of the sequence numbers may discard
 * a report on one of them, which only its status then reveals. Each line is {@code EPOCH_DAY BOOK
 * KEY;}, or {@code reset} after the orders whose status is due. An entry that starts with {@code !}
 * is due without a reset. A line {@code gap} makes the orders before it due too, but they stay
 * listed.
 */
final class ClosedOrderLog {
  record Entry(long book, OrderKey key) {}

  private static final System.Logger LOGGER = System.getLogger(ClosedOrderLog.class.getName());
  private static final String RESET_LINE = "reset";
  private static final String GAP_LINE = "gap";
  private static final Pattern ENTRY_LINE = Pattern.compile("!?([0-9]+) (-?[0-9]+) ([/#])([^ ]+);");

  private final Path file;

  /** Each line starts with its separator, so that an incomplete write damages no later line. */
  private final StringBuilder unwrittenText = new StringBuilder();

  ClosedOrderLog(Path file) {
    this.file = file;
  }

  boolean hasFile() {
    return Files.exists(file);
  }

  /** The entry is stored by the next {@link #writeEntries}. */
  synchronized void addEntry(LocalDate day, long book, OrderKey key) {
    unwrittenText.append(
        "\n"
            + day.toEpochDay()
            + " "
            + book
            + (key.isClientId() ? " /" : " #")
            + URLEncoder.encode(key.id(), UTF_8)
            + ";");
  }

  /** Keeps a required status due across a restart. */
  synchronized void addDueEntry(LocalDate day, long book, OrderKey key) {
    int markIndex = unwrittenText.length() + 1;
    addEntry(day, book, key);
    unwrittenText.insert(markIndex, '!');
    writeEntries();
  }

  /** A full disk delays the entries until a later call, and does not stop the booking. */
  synchronized void writeEntries() {
    try {
      Files.writeString(file, unwrittenText, CREATE, APPEND);
      unwrittenText.setLength(0);
    } catch (IOException exception) {
      LOGGER.log(Level.WARNING, "cannot write file=" + file + ": " + exception);
    }
  }

  /** Makes the status of every entry so far due. */
  synchronized void addReset() {
    unwrittenText.append("\n" + RESET_LINE);
    writeEntries();
  }

  /** Works as {@link #addReset}, but {@link #removeDueEntries} keeps the entries. */
  synchronized void addGap() {
    unwrittenText.append("\n" + GAP_LINE);
    writeEntries();
  }

  /** Returns the entries whose status is due, except those that the grid has forgotten. */
  synchronized Set<Entry> readDueEntries() {
    long firstDay =
        LocalDate.now(ZoneOffset.UTC).toEpochDay() - OrderState.CLOSED_RETENTION.toDays() - 1;
    List<String> lines = readLines();
    Set<Entry> entries = new LinkedHashSet<>();
    int dueEndIndex = Math.max(lines.lastIndexOf(RESET_LINE), lines.lastIndexOf(GAP_LINE));
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index);
      Matcher entry = ENTRY_LINE.matcher(line);
      if ((index < dueEndIndex || line.startsWith("!"))
          && entry.matches()
          && Long.parseLong(entry.group(1)) >= firstDay) {
        String id = URLDecoder.decode(entry.group(4), UTF_8);
        entries.add(
            new Entry(
                Long.parseLong(entry.group(2)), new OrderKey(id, entry.group(3).equals("/"))));
      }
    }
    return entries;
  }

  /** After a failure, the entries are due again at the next logon. */
  synchronized void removeDueEntries() {
    List<String> lines = readLines();
    Path newFile = file.resolveSibling(file.getFileName() + ".new");
    try {
      Files.write(
          newFile,
          lines.stream()
              .skip(lines.lastIndexOf(RESET_LINE) + 1L)
              .filter(line -> !line.startsWith("!") && !line.equals(GAP_LINE))
              .toList());
      Files.move(newFile, file, ATOMIC_MOVE);
      unwrittenText.setLength(0);
    } catch (IOException exception) {
      LOGGER.log(Level.WARNING, "cannot replace file=" + file + ": " + exception);
    }
  }

  private List<String> readLines() {
    try {
      return ((hasFile() ? Files.readString(file) : "") + unwrittenText).lines().toList();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}

package io.stategrid.fix;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.util.stream.Collectors.joining;

import io.stategrid.risk.OrderState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A file of the closed orders. A reset of the sequence numbers or a gap fill may discard a report
 * on one of them, which only its status then reveals. Each line is {@code EPOCH_DAY BOOK KEY;}, or
 * {@code reset} or {@code gap} after the orders whose status is due. An entry that starts with
 * {@code !} is due without either. An order stays listed until the grid has forgotten it, or the
 * venue has denied it after a reset.
 *
 * <p>Another process can close an order while the gateway is stopped. So an entry that starts with
 * {@code +} lists an order as open, until one that starts with {@code -}. One that starts with
 * {@code =} is no longer due. A space and the OrderID may follow the key.
 */
final class ClosedOrderLog {
  record Entry(long book, OrderKey key) {}

  private record Line(String prefix, long epochDay, Entry entry, @Nullable String orderId) {}

  private static final System.Logger LOGGER = System.getLogger(ClosedOrderLog.class.getName());
  private static final String RESET_LINE = "reset";
  private static final String GAP_LINE = "gap";
  private static final String DUE_PREFIX = "!";
  private static final String OPEN_PREFIX = "+";
  private static final String REMOVED_PREFIX = "-";
  private static final String CHECKED_PREFIX = "=";
  private static final Pattern ENTRY_LINE =
      Pattern.compile("([!+=-]?)([0-9]+) (-?[0-9]+) ([/#])([^ ]+)(?: ([^ ]+))?;");

  private final Path file;
  private final Set<Entry> openEntries = new LinkedHashSet<>();
  private final Set<Entry> deniedEntries = new HashSet<>();

  private final Map<Entry, String> openOrderIds = new HashMap<>();
  private final Map<Entry, String> dueOrderIds = new HashMap<>();

  /** Each line starts with its separator, so that an incomplete write damages no later line. */
  private final StringBuilder unwrittenText = new StringBuilder();

  ClosedOrderLog(Path file) {
    this.file = file;
    for (String text : readLines()) {
      Line line = parseLine(text);
      if (line != null && line.prefix().equals(OPEN_PREFIX)) {
        openEntries.add(line.entry());
        putOrderId(openOrderIds, line);
      } else if (line != null && line.prefix().equals(REMOVED_PREFIX)) {
        openEntries.remove(line.entry());
        openOrderIds.remove(line.entry());
      }
    }
  }

  boolean hasFile() {
    return Files.exists(file);
  }

  /** The entry is stored by the next {@link #writeEntries}. */
  synchronized void addEntry(LocalDate day, long book, OrderKey key) {
    addEntry(day, book, key, null);
  }

  synchronized void addEntry(LocalDate day, long book, OrderKey key, @Nullable String orderId) {
    unwrittenText.append("\n" + formatLine("", day, new Entry(book, key), orderId));
  }

  /** Records an open order's OrderID, unless it is null. The next write stores it. */
  synchronized void setOrderId(long book, OrderKey key, @Nullable String orderId) {
    Entry entry = new Entry(book, key);
    if (orderId != null
        && openEntries.contains(entry)
        && !orderId.equals(openOrderIds.put(entry, orderId))) {
      unwrittenText.append("\n" + formatLine(OPEN_PREFIX, LocalDate.EPOCH, entry, orderId));
    }
  }

  /** Returns the OrderID of an open order or of a due entry, or null. */
  synchronized @Nullable String findOrderId(long book, OrderKey key) {
    Entry entry = new Entry(book, key);
    return (openOrderIds.containsKey(entry) ? openOrderIds : dueOrderIds).get(entry);
  }

  /** Keeps a later logon from asking again, once the next write has stored it. */
  synchronized void markChecked(long book, OrderKey key) {
    unwrittenText.append(
        "\n" + formatLine(CHECKED_PREFIX, LocalDate.EPOCH, new Entry(book, key), null));
  }

  /** Keeps a required status due across a restart. */
  synchronized void addDueEntry(LocalDate day, long book, OrderKey key) {
    unwrittenText.append("\n" + formatLine(DUE_PREFIX, day, new Entry(book, key), null));
    writeEntries();
  }

  synchronized void addOpenEntry(long book, OrderKey key) {
    Entry entry = new Entry(book, key);
    if (openEntries.add(entry)) {
      unwrittenText.append("\n" + formatLine(OPEN_PREFIX, LocalDate.EPOCH, entry, null));
      writeEntries();
    }
  }

  /** The removal is stored by the next {@link #writeEntries}. */
  synchronized void removeOpenEntry(long book, OrderKey key) {
    Entry entry = new Entry(book, key);
    if (openEntries.remove(entry)) {
      unwrittenText.append("\n" + formatLine(REMOVED_PREFIX, LocalDate.EPOCH, entry, null));
      openOrderIds.remove(entry);
    }
  }

  synchronized List<Entry> getOpenEntries() {
    return List.copyOf(openEntries);
  }

  /** A full disk delays the entries until a later call, and does not stop the booking. */
  synchronized void writeEntries() {
    if (unwrittenText.isEmpty() && hasFile()) {
      return;
    }
    try {
      Files.writeString(file, unwrittenText, CREATE, APPEND, DSYNC);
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

  /** Works as {@link #addReset}, but {@link #removeDueEntries} keeps the denied entries too. */
  synchronized void addGap() {
    unwrittenText.append("\n" + GAP_LINE);
    writeEntries();
  }

  /** Returns the entries whose status is due, except those that the grid has forgotten. */
  synchronized Set<Entry> readDueEntries() {
    long firstDay = getFirstRetainedDay();
    List<String> lines = readLines();
    Set<Entry> entries = new LinkedHashSet<>();
    int dueEndIndex = Math.max(lines.lastIndexOf(RESET_LINE), lines.lastIndexOf(GAP_LINE));
    for (int index = 0; index < lines.size(); index++) {
      Line line = parseLine(lines.get(index));
      if (line != null
          && (line.prefix().equals(DUE_PREFIX) || (line.prefix().isEmpty() && index < dueEndIndex))
          && line.epochDay() >= firstDay) {
        entries.add(line.entry());
        putOrderId(dueOrderIds, line);
      } else if (line != null && line.prefix().equals(CHECKED_PREFIX) && index > dueEndIndex) {
        entries.remove(line.entry());
      }
    }
    return entries;
  }

  /** Notes that the venue no longer knows a closed order. */
  synchronized void markDenied(long book, OrderKey key) {
    deniedEntries.add(new Entry(book, key));
  }

  /** Leaves no entry due. After a failure, the entries are due again at the next logon. */
  synchronized void removeDueEntries() {
    List<String> lines = readLines();
    int resetIndex = lines.lastIndexOf(RESET_LINE);
    long firstDay = getFirstRetainedDay();
    Set<String> closedLines = new LinkedHashSet<>();
    for (int index = 0; index < lines.size(); index++) {
      Line line = parseLine(lines.get(index));
      if (line != null
          && (line.prefix().isEmpty() || line.prefix().equals(DUE_PREFIX))
          && line.epochDay() >= firstDay
          && (index > resetIndex || !deniedEntries.contains(line.entry()))) {
        closedLines.add(
            formatLine("", LocalDate.ofEpochDay(line.epochDay()), line.entry(), line.orderId()));
      }
    }
    deniedEntries.clear();
    dueOrderIds.clear();
    Stream<String> openLines =
        openEntries.stream()
            .map(entry -> formatLine(OPEN_PREFIX, LocalDate.EPOCH, entry, openOrderIds.get(entry)));
    Path newFile = file.resolveSibling(file.getFileName() + ".new");
    try {
      Files.writeString(
          newFile,
          Stream.concat(closedLines.stream(), openLines).collect(joining("\n")),
          CREATE,
          TRUNCATE_EXISTING,
          DSYNC);
      Files.move(newFile, file, ATOMIC_MOVE);
      try (FileChannel directory = FileChannel.open(file.toAbsolutePath().getParent())) {
        directory.force(true);
      }
      unwrittenText.setLength(0);
    } catch (IOException exception) {
      LOGGER.log(Level.WARNING, "cannot replace file=" + file + ": " + exception);
    }
  }

  static long getFirstRetainedDay() {
    return LocalDate.now(ZoneOffset.UTC).toEpochDay() - OrderState.CLOSED_RETENTION.toDays() - 1;
  }

  private static void putOrderId(Map<Entry, String> orderIds, Line line) {
    if (line.orderId() != null) {
      orderIds.put(line.entry(), line.orderId());
    }
  }

  private static String formatLine(
      String prefix, LocalDate day, Entry entry, @Nullable String orderId) {
    return prefix
        + day.toEpochDay()
        + " "
        + entry.book()
        + (entry.key().isClientId() ? " /" : " #")
        + URLEncoder.encode(entry.key().id(), UTF_8)
        + (orderId == null ? "" : " " + URLEncoder.encode(orderId, UTF_8))
        + ";";
  }

  /** Returns null unless {@code text} is a complete entry. */
  private static @Nullable Line parseLine(String text) {
    Matcher matcher = ENTRY_LINE.matcher(text);
    if (!matcher.matches()) {
      return null;
    }
    OrderKey key =
        new OrderKey(URLDecoder.decode(matcher.group(5), UTF_8), matcher.group(4).equals("/"));
    return new Line(
        matcher.group(1),
        Long.parseLong(matcher.group(2)),
        new Entry(Long.parseLong(matcher.group(3)), key),
        matcher.group(6) == null ? null : URLDecoder.decode(matcher.group(6), UTF_8));
  }

  private List<String> readLines() {
    try {
      return ((hasFile() ? Files.readString(file) : "") + unwrittenText).lines().toList();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}

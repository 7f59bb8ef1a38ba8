package io.stategrid.fix;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.Date;
import java.util.function.IntSupplier;
import quickfix.MessageStore;

/**
 * A message store whose file counts a message as received only once the grid has saved it, and each
 * one before it. After a crash, the venue therefore resends every report that may be missing.
 */
final class SavedNumberStore implements MessageStore, Closeable {
  private final MessageStore file;
  private final IntSupplier firstUnsavedNumber;
  private volatile int nextTargetNumber;
  private boolean isClosed;

  SavedNumberStore(MessageStore file, IntSupplier firstUnsavedNumber) {
    this.file = file;
    this.firstUnsavedNumber = firstUnsavedNumber;
    try {
      nextTargetNumber = file.getNextTargetMsgSeqNum();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns the MsgSeqNum before which every message is processed and saved. */
  int getSavedNumber() {
    // A report enters the pipeline before its message is counted, hence this order of reads.
    int countedNumber = nextTargetNumber;
    return Math.min(countedNumber, firstUnsavedNumber.getAsInt());
  }

  /** Stores the saved number. One write, and one sync, covers any number of messages. */
  synchronized void writeSavedNumber() throws IOException {
    int savedNumber = getSavedNumber();
    if (!isClosed && savedNumber != file.getNextTargetMsgSeqNum()) {
      file.setNextTargetMsgSeqNum(savedNumber);
    }
  }

  @Override
  public int getNextTargetMsgSeqNum() {
    return nextTargetNumber;
  }

  @Override
  @SuppressWarnings("NonAtomicVolatileUpdate") // QuickFIX/J holds its lock of the target number.
  public void incrNextTargetMsgSeqNum() {
    nextTargetNumber++;
  }

  @Override
  public synchronized void setNextTargetMsgSeqNum(int number) throws IOException {
    nextTargetNumber = number;
    writeSavedNumber();
  }

  @Override
  public synchronized void reset() throws IOException {
    file.reset();
    nextTargetNumber = file.getNextTargetMsgSeqNum();
  }

  @Override
  public synchronized void refresh() throws IOException {
    writeSavedNumber();
    file.refresh();
    nextTargetNumber = file.getNextTargetMsgSeqNum();
  }

  @Override
  public synchronized void close() throws IOException {
    try (Closeable _ = (Closeable) file) {
      writeSavedNumber();
    } finally {
      isClosed = true;
    }
  }

  @Override
  public boolean set(int number, String message) throws IOException {
    return file.set(number, message);
  }

  @Override
  public void get(int firstNumber, int lastNumber, Collection<String> messages) throws IOException {
    file.get(firstNumber, lastNumber, messages);
  }

  @Override
  public int getNextSenderMsgSeqNum() throws IOException {
    return file.getNextSenderMsgSeqNum();
  }

  @Override
  public void setNextSenderMsgSeqNum(int number) throws IOException {
    file.setNextSenderMsgSeqNum(number);
  }

  @Override
  public void incrNextSenderMsgSeqNum() throws IOException {
    file.incrNextSenderMsgSeqNum();
  }

  @Override
  public Date getCreationTime() throws IOException {
    return file.getCreationTime();
  }
}

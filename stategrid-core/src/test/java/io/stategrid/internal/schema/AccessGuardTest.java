package io.stategrid.internal.schema;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.Table;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The return of a row's ownership, whose calls then need no atomic operation. */
class AccessGuardTest {
  record Quantity(long value) {}

  private static final Table<Quantity> TABLE = Table.of("quantities", Quantity.class);

  @AutoClose private final ExecutorService otherThread = Executors.newSingleThreadExecutor();
  private final RowBuffer<Quantity> row = new RowBuffer<>(TABLE).setKey(1);

  @Test
  void readerOwnsRowAgainAfterEachDeliveryByOtherThread() {
    for (long value = 1; value <= 3; value++) {
      DetachedRows read = startRead(true, value);
      assertFalse(row.isOwnedByCurrentThread());
      runOnOtherThread(() -> read.copyBack(ReadStatus.PRESENT));
      assertEquals(new Quantity(value), row.get());
      row.setKey(value);
      assertTrue(row.isOwnedByCurrentThread());
    }
    startRead(false, 4).copyBack(ReadStatus.PRESENT);
    runOnOtherThread(() -> assertEquals(new Quantity(4), row.get()));
  }

  @Test
  void lateDeliveryLeavesReusedRowUnchanged() {
    DetachedRows lateRead = startRead(true, 1);
    row.set(new Quantity(2));
    assertRefusedOnOtherThread(() -> lateRead.copyBack(ReadStatus.PRESENT));
    DetachedRows nextRead = startRead(true, 3);
    assertRefusedOnOtherThread(() -> lateRead.copyBack(ReadStatus.PRESENT));
    assertEquals(new Quantity(2), row.get());
    runOnOtherThread(() -> nextRead.copyBack(ReadStatus.PRESENT));
    assertEquals(new Quantity(3), row.get());
  }

  @Test
  void onlyFormerOwnerThatHasOverwrittenEveryPartOwnsRowAgain() {
    row.getLongKey();
    runOnOtherThread(() -> {
      row.setKey(2).set(new Quantity(2));
      assertFalse(row.isOwnedByCurrentThread());
    });
    row.setKey(3);
    assertFalse(row.isOwnedByCurrentThread());
    row.set(new Quantity(3));
    assertTrue(row.isOwnedByCurrentThread());
    // The other thread's key was overwritten before it was used.
    assertRefusedOnOtherThread(row::beginReadInto);
  }

  @Test
  void detectsWriteDuringReadAfterOwnershipHasReturned() {
    startRead(true, 1);
    row.setKey(2);
    long stamp = row.beginRead();
    runOnOtherThread(() -> row.set(new Quantity(2)));
    assertThrows(IllegalStateException.class, () -> row.endRead(stamp));
  }

  private DetachedRows startRead(boolean isAsynchronous, long value) {
    DetachedRows read = new DetachedRows(new Row<?>[] {row}, isAsynchronous);
    RowBuffer<Quantity> answer = new RowBuffer<>(TABLE);
    answer.set(new Quantity(value));
    ((RowBuffer<?>) read.getCopies()[0]).getData().copyContent(answer.getData());
    return read;
  }

  private void runOnOtherThread(Runnable action) {
    CompletableFuture.runAsync(action, otherThread).join();
  }

  private void assertRefusedOnOtherThread(Runnable action) {
    CompletionException failure =
        assertThrows(CompletionException.class, () -> runOnOtherThread(action));
    assertInstanceOf(IllegalStateException.class, failure.getCause());
  }
}

package io.stategrid.risk;

import io.stategrid.LongField;
import io.stategrid.Processor;
import io.stategrid.ProcessorContext;
import io.stategrid.Table;
import io.stategrid.Value;

/**
 * The last accepted loss after which an operator has checked a book. No row shows a lost import,
 * limit, halt or reservation, and no statement restores one, so the book grants nothing until then.
 *
 * @param lossEpoch {@link ProcessorContext#getLossEpoch} at the confirmation; 0 in a book that was
 *     lost entirely
 */
record LossConfirmation(long lossEpoch) {
  /** A book that the hierarchy lists, or else one that has a name. */
  record KnownBook(boolean isListed) {}

  /** The cluster value with the last loss epoch that an operator has confirmed for new books. */
  static final String VALUE_NAME = "risk.confirmed_loss_epoch";

  /**
   * Applies if the book was lost entirely. It then needs its own confirmation, unlike a new one.
   */
  static final Processor<KnownBook, ChangeResult> MARK_LOST_BOOK =
      Processor.of(
              "risk.mark_lost_book",
              1,
              KnownBook.class,
              ChangeResult.class,
              LossConfirmation::markLostBook)
          .withoutMemoryLimit();

  static final Table<LossConfirmation> TABLE =
      Table.ofReplicasOnly("risk.loss_confirmations", LossConfirmation.class);

  private static final LongField<LossConfirmation> LOSS_EPOCH =
      TABLE.getSchema().getLongField("lossEpoch");
  private static final long KEY = 0;

  /** Costs no lookup in a cluster that has never accepted a loss. */
  static boolean isPending(ProcessorContext context) {
    long lossEpoch = context.getLossEpoch();
    return lossEpoch != 0 && context.getRow(TABLE, KEY).getLong(LOSS_EPOCH) != lossEpoch;
  }

  static void confirmLoss(ProcessorContext context) {
    if (isPending(context)) {
      context.getRow(TABLE, KEY).setLong(LOSS_EPOCH, context.getLossEpoch());
    }
  }

  /** Until the loss is confirmed for new books, a book's first limit may replace a lost one. */
  static void initializeBook(ProcessorContext context) {
    if (isPending(context) && isConfirmedAsNew(context)) {
      confirmLoss(context);
    }
  }

  /** Works as {@link #isPending}, but is false for a book that its first limit will confirm. */
  static boolean mayHaveLostUpdates(ProcessorContext context) {
    return isPending(context)
        && (BookRows.getLimitRow(context).exists() || !isConfirmedAsNew(context));
  }

  private static boolean isConfirmedAsNew(ProcessorContext context) {
    return context.getClusterValue(VALUE_NAME) == context.getLossEpoch()
        && !context.getRow(TABLE, KEY).exists();
  }

  private static void markLostBook(
      ProcessorContext context, Value<KnownBook> arguments, Value<ChangeResult> result) {
    // A book gets its limit before it is listed, and claims its id before it is named.
    boolean isLost =
        !BookRows.getLimitRow(context).exists()
            && (arguments.get().isListed()
                || !context.getRow(RegistryProcessors.BOOK_NAME_TABLE, 0).exists());
    if (isLost) {
      context.getRow(TABLE, KEY).set(new LossConfirmation(0));
    }
    result.set(new ChangeResult(isLost ? RiskStatus.APPLIED : RiskStatus.DUPLICATE));
  }
}

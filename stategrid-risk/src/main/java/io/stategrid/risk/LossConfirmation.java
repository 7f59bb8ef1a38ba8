package io.stategrid.risk;

import io.stategrid.LongField;
import io.stategrid.ProcessorContext;
import io.stategrid.Table;

/**
 * The last accepted loss after which an operator has checked a book. No row shows a lost import,
 * limit, halt or reservation, and no statement restores one, so the book grants nothing until then.
 *
 * @param lossEpoch {@link ProcessorContext#getLossEpoch} at the confirmation or the book's creation
 */
record LossConfirmation(long lossEpoch) {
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
}

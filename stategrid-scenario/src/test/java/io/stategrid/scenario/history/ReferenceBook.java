package io.stategrid.scenario.history;

import io.stategrid.Row;
import io.stategrid.risk.BookExposure;
import io.stategrid.risk.BookLimit;
import io.stategrid.risk.Position;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskResult;
import io.stategrid.risk.RiskStatus;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;

/** One book of a {@link UniformState}, updated sequentially. Tests corrupt its fields at will. */
final class ReferenceBook {
  final long[] quantities;
  final long[] markPrices;
  final long[] positionSequences;
  final Set<Long> executionIds = new HashSet<>();
  long exposure;
  long exposureSequence;
  long limit = UniformState.LIMIT;
  long used;
  long limitSequence;

  ReferenceBook(UniformState state) {
    quantities = new long[state.positionsPerBook()];
    markPrices = new long[quantities.length];
    positionSequences = new long[quantities.length];
    Arrays.fill(quantities, state.getQuantity(0));
    Arrays.fill(markPrices, state.getMarkPrice(0));
    exposure = quantities.length * quantities[0] * markPrices[0];
  }

  /** Copies the rows, but not the execution ids. */
  ReferenceBook(ReferenceBook other) {
    quantities = other.quantities.clone();
    markPrices = other.markPrices.clone();
    positionSequences = other.positionSequences.clone();
    exposure = other.exposure;
    exposureSequence = other.exposureSequence;
    used = other.used;
    limitSequence = other.limitSequence;
  }

  long getSequence() {
    return Math.max(exposureSequence, limitSequence);
  }

  TestCompletion applyUpdate(TestUpdate update) {
    RiskStatus status = RiskStatus.APPLIED;
    if (update.kind() == UpdateKind.RESERVE) {
      if (update.argument() > 0 && used + update.argument() > limit) {
        status = RiskStatus.LIMIT_EXCEEDED;
      } else if (used + update.argument() < 0) {
        status = RiskStatus.EXCESS_RELEASE;
      } else {
        used += update.argument();
        limitSequence = getSequence() + 1;
      }
      return new TestCompletion(new RiskResult(status, getSequence(), 0, 0, exposure, used));
    }
    int index = update.position() % quantities.length;
    if (update.kind() == UpdateKind.MARK) {
      writePosition(index, quantities[index], update.argument(), getSequence() + 1);
    } else if (executionIds.add(update.executionId())) {
      writePosition(
          index, quantities[index] + update.argument(), markPrices[index], getSequence() + 1);
    } else {
      status = RiskStatus.DUPLICATE;
    }
    return new TestCompletion(
        new RiskResult(
            status, getSequence(), quantities[index], markPrices[index], exposure, used));
  }

  void writePosition(int index, long quantity, long markPrice, long sequence) {
    exposure += quantity * markPrice - quantities[index] * markPrices[index];
    quantities[index] = quantity;
    markPrices[index] = markPrice;
    positionSequences[index] = sequence;
    exposureSequence = sequence;
  }

  void copyPosition(int position, Row<Position> row) {
    int index = position % quantities.length;
    row.setLong(Position.QUANTITY, quantities[index]);
    row.setLong(Position.MARK_PRICE, markPrices[index]);
    row.setLong(Position.SEQUENCE, positionSequences[index]);
    row.setLong(
        Position.CHECKSUM,
        RiskModel.computeChecksum(quantities[index], markPrices[index], positionSequences[index]));
  }

  void copyExposure(Row<BookExposure> row) {
    row.setLong(BookExposure.EXPOSURE, exposure);
    row.setLong(BookExposure.SEQUENCE, exposureSequence);
    row.setLong(BookExposure.CHECKSUM, RiskModel.computeChecksum(exposure, 0, exposureSequence));
  }

  void copyLimit(Row<BookLimit> row) {
    row.setLong(BookLimit.LIMIT, UniformState.LIMIT);
    row.setLong(BookLimit.USED, used);
    row.setLong(BookLimit.SEQUENCE, limitSequence);
    row.setLong(
        BookLimit.CHECKSUM, RiskModel.computeChecksum(UniformState.LIMIT, used, limitSequence));
  }
}

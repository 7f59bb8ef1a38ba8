package io.stategrid.acceptance.checker;

import io.stategrid.Outcome;
import io.stategrid.acceptance.history.Event;
import io.stategrid.acceptance.history.Event.Kind;
import io.stategrid.acceptance.history.Rules;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;

/** Prepares one machine's history for the checker, which expects that of every client. */
public final class PartialHistory {
  /** One delete of this client stands for all deletes of its register by other machines. */
  static final int UNKNOWN_CLIENT_ID = 0;

  private PartialHistory() {}

  /**
   * Adds what the other machines may have done: submitted each of their operations that this
   * machine has seen, deleted any register at any time, and begun their audits early.
   */
  public static List<Event> addOtherMachines(List<Event> events, IntPredicate isLocalClientId) {
    List<Event> result = new ArrayList<>();
    for (Event event : events) {
      boolean isAfterAudit =
          event.kind() == Kind.COMPLETE && event.sequence() == Event.AUDITED_SEQUENCE;
      result.add(
          isAfterAudit
              ? createEvent(
                  Kind.COMPLETE, event.key(), event.operationId(), Outcome.NOT_APPLIED.ordinal())
              : event);
      long id = event.operationId();
      if (id != 0 && !isLocalClientId.test(Rules.getClientId(id))) {
        result.add(createEvent(Kind.SUBMIT, event.key(), id, Event.NO_SESSION));
      }
    }
    int key = Rules.ACCOUNT_COUNT;
    for (long id :
        LongStream.iterate(1, id -> id + 1)
            .filter(Rules::isRegisterDelete)
            .limit(Rules.KEY_COUNT - Rules.ACCOUNT_COUNT)
            .toArray()) {
      result.add(createEvent(Kind.SUBMIT, key++, id, Event.NO_SESSION));
    }
    return result;
  }

  private static Event createEvent(Kind kind, int key, long operationId, long detail) {
    return new Event(kind, Rules.getClientId(operationId), key, operationId, 0, 0, 0, 0, 0, detail);
  }
}

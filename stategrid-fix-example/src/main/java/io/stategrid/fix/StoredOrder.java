package io.stategrid.fix;

import java.time.LocalDate;

/** A NewOrderSingle in the session's message store. */
record StoredOrder(int sequenceNumber, LocalDate day, Order order) {}

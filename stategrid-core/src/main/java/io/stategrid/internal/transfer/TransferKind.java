package io.stategrid.internal.transfer;

/** What a transfer fills. Each kind has its own server and its own limits. */
public enum TransferKind {
  COPY,
  REPLICA
}

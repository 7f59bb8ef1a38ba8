package io.stategrid.cli.csv;

/** A file with names is invalid by itself. It may be valid with a cluster's terms and FX rates. */
public final class NamedFileException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  NamedFileException(IllegalArgumentException cause) {
    super(cause.getMessage(), cause);
  }
}

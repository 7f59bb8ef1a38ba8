package io.stategrid.internal.storage;

import java.io.IOException;

/** A file or directory in use was deleted, replaced or overwritten by another process. */
public final class FileLostException extends IOException {
  private static final long serialVersionUID = 1;

  public FileLostException(String message) {
    super(message);
  }
}

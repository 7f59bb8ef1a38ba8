package io.stategrid.cli.http;

import io.stategrid.cli.query.TableQuery;
import java.io.IOException;

/** What the server does as an operator command would, beside its member. Thread-safe. */
public interface ClusterAccess {
  /** Returns what {@code stategrid status --json} prints. */
  Object fetchStatus() throws InterruptedException;

  /** Runs {@link TableQuery#scanReplicas}, for a table that the member does not copy. */
  void scanReplicas(TableQuery query) throws IOException, InterruptedException;
}

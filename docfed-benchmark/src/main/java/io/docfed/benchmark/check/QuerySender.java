package io.docfed.benchmark.check;

import io.docfed.benchmark.workload.Query;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The checks' access to the cluster. Thread-safe. */
public interface QuerySender {
  /**
   * Returns the body of a complete answer, at {@code snapshot} unless that is null.
   *
   * @throws IOException if the query was refused, failed or got a partial answer
   */
  byte[] sendQuery(Query query, boolean useViews, @Nullable Long snapshot) throws IOException;
}

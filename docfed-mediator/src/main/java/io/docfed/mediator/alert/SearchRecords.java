package io.docfed.mediator.alert;

import io.docfed.commitlog.RecordStore;
import io.docfed.model.Deadline;
import java.util.Map;

/**
 * The records of the saved searches, for backups. No other record of this package needs a backup:
 * the evaluator of a restored log finds the alerts of the commits after its checkpoint again.
 */
public final class SearchRecords {
  /** Starts the key of every record that {@link #readSearches} returns. */
  public static final String KEY_PREFIX = AlertRecords.SEARCH_PREFIX;

  private SearchRecords() {}

  /** Returns one small record for each owner, which changes with each edit of a search. */
  public static Map<String, byte[]> readVersions(
      RecordStore records, long minCommit, Deadline deadline) {
    return AlertRecords.readAll(records, AlertRecords.SEARCH_VERSION_PREFIX, minCommit, deadline);
  }

  public static Map<String, byte[]> readSearches(
      RecordStore records, long minCommit, Deadline deadline) {
    return AlertRecords.readAll(records, KEY_PREFIX, minCommit, deadline);
  }
}

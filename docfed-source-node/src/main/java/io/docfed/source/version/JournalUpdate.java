package io.docfed.source.version;

import java.util.List;
import java.util.Map;

/** Journal records of the caller's own, which are written atomically with a commit. */
public record JournalUpdate(Map<String, byte[]> puts, List<String> deletes) {
  public static final JournalUpdate NONE = new JournalUpdate(Map.of(), List.of());
}

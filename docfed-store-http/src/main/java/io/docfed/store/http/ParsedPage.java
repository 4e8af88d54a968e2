package io.docfed.store.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import io.docfed.model.id.DocumentId;
import io.docfed.model.value.Values;
import io.docfed.source.scan.ScannedRow;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A response, and an entry for each of its records. */
record ParsedPage(ServiceClient.Page response, List<Entry> entries) {
  /** Identifies a row of one of the scans that share a response. The key of a header is null. */
  record RowKey(DocumentId id, int scanIndex, @Nullable Object key) {
    static final Comparator<RowKey> ORDER =
        Comparator.comparing(RowKey::id)
            .thenComparingInt(RowKey::scanIndex)
            .thenComparing((left, right) -> Values.compare(left.key(), right.key()));
  }

  /**
   * A record and its rows.
   *
   * @param rowCount the most rows that it has for one scan
   */
  record Entry(
      DocumentId id, JsonNode record, List<Map.Entry<RowKey, ScannedRow>> rows, int rowCount) {
    /** Returns the keys of the rows, or the id alone if there are none. */
    List<RowKey> listKeys() {
      return rows.isEmpty()
          ? List.of(new RowKey(id, -1, null))
          : Lists.transform(rows, Map.Entry::getKey);
    }
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  /** Returns the keys of each record. */
  List<List<RowKey>> listKeys() {
    return Lists.transform(entries, Entry::listKeys);
  }

  boolean startsWithLastRecordOf(ParsedPage previous) {
    return !isEmpty() && listKeys().getFirst().equals(previous.listKeys().getLast());
  }
}

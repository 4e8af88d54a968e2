package io.docfed.source.scan;

import io.docfed.model.id.DocumentId;
import java.util.List;
import java.util.stream.Stream;

/** Answers several scans from one read of each stored record, in a system without snapshots. */
public interface RecordScanner {
  /** One state of a stored record. Like a scan's result, it may have further rows. */
  record ScannedRecord(DocumentId id, List<List<ScannedRow>> rowsByScan) {}

  /** Returns whether a record holds all fragments of a document, instead of one row. */
  boolean hasNestedRecords();

  /**
   * Returns every record of which any of the scans needs a row, in their order. The scans must have
   * the same range, ids and direction, and the same fragment unless the records are nested. The
   * caller closes the stream.
   */
  Stream<ScannedRecord> scanRecords(List<RowScan> scans);
}

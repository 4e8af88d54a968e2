package io.docfed.source.scan;

import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Answers several scans from one read of each stored record, in a system without snapshots. */
public interface RecordScanner {
  /** One state of a stored record. Like a scan's result, it may have further rows. */
  record ScannedRecord(DocumentId id, List<List<ScannedRow>> rowsByScan) {}

  RecordLayout getLayout();

  /**
   * Returns every record of which any of the scans needs a row, in their order. The scans must have
   * the same range, ids, direction and {@linkplain RecordLayout#getGroup group}. The caller closes
   * the stream.
   */
  Stream<ScannedRecord> scanRecords(List<RowScan> scans);

  /**
   * Returns the current version of each document that exists. Called only if {@link
   * RecordLayout#hasDocumentVersions}, with at most {@link ScanningStore#MAX_SCAN_IDS} ids.
   */
  default Map<DocumentId, String> readDocumentVersions(IdList ids) {
    throw new UnsupportedOperationException("this source has no document versions");
  }
}

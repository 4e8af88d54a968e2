package io.docfed.mediator.search;

import io.docfed.mediator.read.Scan;
import java.util.List;

/** The matching documents' positions, in the order of a scan. */
public interface MatchStream {
  /**
   * Returns the next positions. Fewer than count means the end.
   *
   * @param expectedCount how many the caller will probably take in all from here, at least count
   */
  List<Scan.Position> next(int count, long expectedCount);
}

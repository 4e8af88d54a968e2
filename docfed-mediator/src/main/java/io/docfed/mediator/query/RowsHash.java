package io.docfed.mediator.query;

import com.google.common.hash.Hashing;
import io.docfed.mediator.read.AssembledDocument;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.expression.SqlValueCodec;
import io.docfed.model.io.ByteWriter;
import io.docfed.planner.logical.SelectPlan;
import org.jspecify.annotations.Nullable;

/** A running hash of what a client sees of a result's rows, in their order. */
final class RowsHash {
  private final SelectPlan plan;
  private final ByteWriter encodedRow = new ByteWriter();

  RowsHash(SelectPlan plan) {
    this.plan = plan;
  }

  static DocfedException createMismatchError() {
    return new DocfedException(
        ErrorCode.SNAPSHOT_EXPIRED,
        "the sources no longer give the rows of the earlier pages; run the query again, with a larger page_size if they keep changing");
  }

  /** Returns the hash of the earlier rows and the tuple. That of no rows is 0. */
  long extend(long earlierHash, @Nullable Object[] tuple) {
    encodedRow.setSize(0);
    encodedRow.writeSignedVarLong(earlierHash);
    int start = plan.wholeDocuments() ? tuple.length - 1 : plan.sortKeys().size();
    for (int index = start; index < tuple.length; index++) {
      SqlValueCodec.write(
          encodedRow,
          tuple[index] instanceof AssembledDocument document
              ? document.id().getStoredValue()
              : tuple[index]);
    }
    return Hashing.farmHashFingerprint64()
        .hashBytes(encodedRow.getArray(), 0, encodedRow.size())
        .asLong();
  }
}

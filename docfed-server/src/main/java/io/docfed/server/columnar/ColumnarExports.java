package io.docfed.server.columnar;

import io.docfed.mediator.admission.TemporaryDiskBudget;
import io.docfed.mediator.query.QueryResult;
import io.docfed.mediator.read.QueryContext;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import java.nio.file.Path;

/** Creates the exports of one mediator, which share its temporary disk space. Thread-safe. */
public final class ColumnarExports {
  private final Path temporaryDirectory;
  private final TemporaryDiskBudget diskBudget =
      new TemporaryDiskBudget(2 * ColumnarExport.MAX_SPOOLED_BYTES);

  public ColumnarExports(Path temporaryDirectory) {
    this.temporaryDirectory = temporaryDirectory;
  }

  /**
   * Throws INVALID_REQUEST for options that omit data. Readers ignore a file's metadata, so nothing
   * could tell them that a NULL is unknown or that a list is truncated.
   */
  public static void checkOptions(
      ColumnarFormat format, boolean allowPartial, int maxCollectionSize) {
    if (allowPartial || maxCollectionSize < Integer.MAX_VALUE) {
      throw new DocfedException(
          ErrorCode.INVALID_REQUEST,
          "the format %s cannot mark missing data, so it cannot be used with %s; omit that option, or export JSON"
              .formatted(format, allowPartial ? "allow_partial" : "max_collection_size"));
    }
  }

  /** Reads the result to its end, and closes it. The caller closes the export. */
  public ColumnarExport spoolResult(QueryResult result, String user, QueryContext context) {
    ColumnarExport export =
        new ColumnarExport(
            temporaryDirectory, diskBudget.createReservation(user), context.createMeter());
    try (result) {
      export.spoolRows(result);
      return export;
    } catch (RuntimeException | Error e) {
      export.close();
      throw e;
    }
  }
}

package io.docfed.mediator.live;

import static java.util.Objects.requireNonNull;

import io.docfed.commitlog.capture.InvalidRow;
import io.docfed.mediator.read.AssembledDocument;
import io.docfed.mediator.read.Scan;
import io.docfed.model.id.DocumentId;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A scan that fails with SOURCE_ERROR once it reaches a document that an invalid row leaves
 * unknown.
 */
final class CheckedScan implements Iterator<AssembledDocument> {
  private final Iterator<AssembledDocument> documents;
  private final Consumer<DocumentId> resultCheck;
  private final Comparator<DocumentId> idOrder;

  /** The first row in the scan's order whose document may belong in the result. */
  private final @Nullable InvalidRow firstUncertainRow;

  CheckedScan(
      Iterator<AssembledDocument> documents,
      Scan scan,
      List<InvalidRow> uncertainRows,
      Consumer<DocumentId> resultCheck) {
    this.documents = documents;
    this.resultCheck = resultCheck;
    idOrder = scan.order().descending() ? Comparator.reverseOrder() : Comparator.naturalOrder();
    for (InvalidRow row : uncertainRows) {
      if (scan.order().field() != null || row.key().id() == null) {
        throw InvalidRowCheck.createError(row);
      }
    }
    Scan.Position after = scan.after();
    firstUncertainRow =
        uncertainRows.stream()
            .filter(row -> after == null || idOrder.compare(after.id(), getId(row)) < 0)
            .min(Comparator.comparing(CheckedScan::getId, idOrder))
            .orElse(null);
  }

  private static DocumentId getId(InvalidRow row) {
    return requireNonNull(row.key().id());
  }

  @Override
  public boolean hasNext() {
    return firstUncertainRow != null || documents.hasNext();
  }

  @Override
  public AssembledDocument next() {
    if (firstUncertainRow != null && !documents.hasNext()) {
      throw InvalidRowCheck.createError(firstUncertainRow);
    }
    AssembledDocument document = documents.next();
    if (firstUncertainRow != null
        && idOrder.compare(getId(firstUncertainRow), document.id()) <= 0) {
      throw InvalidRowCheck.createError(firstUncertainRow);
    }
    resultCheck.accept(document.id());
    return document;
  }
}

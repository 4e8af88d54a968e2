package io.docfed.store.embedded.state;

import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.Atom;
import io.docfed.store.embedded.segment.StoreSchema;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The documents that changed since the last flush. Immutable, and small enough to copy on each
 * write.
 */
public final class Delta implements DocumentSource {
  private final Signature signature;
  private final IdList ids;
  private final IdRange idRange;
  private final DeltaDocument[] documents;
  private final long[] signatures;
  private final long heapRowCount;

  Delta(StoreSchema schema) {
    this(new Signature(schema), IdList.EMPTY, new DeltaDocument[0], new long[0], 0);
  }

  private Delta(
      Signature signature,
      IdList ids,
      DeltaDocument[] documents,
      long[] signatures,
      long heapRowCount) {
    this.signature = signature;
    this.ids = ids;
    this.documents = documents;
    this.signatures = signatures;
    this.heapRowCount = heapRowCount;
    idRange = ids.isEmpty() ? IdRange.ALL : ids.getRange();
  }

  public long getHeapRowCount() {
    return heapRowCount;
  }

  public DeltaDocument getDocument(int ordinal) {
    return documents[ordinal];
  }

  public Signature.Condition createCondition(List<Atom> atoms) {
    return signature.createCondition(atoms);
  }

  /** Returns false only if the document cannot match the condition's atoms. */
  public boolean mayMatch(int ordinal, Signature.Condition condition) {
    return condition.isSatisfied(signatures, ordinal * signature.getWordCount());
  }

  @Nullable DeltaDocument find(DocumentId id) {
    int ordinal = ids.indexOf(id);
    return ordinal < 0 ? null : documents[ordinal];
  }

  /** Adds or replaces documents, given in identity order, and removes the empty ones. */
  Delta with(Collection<DeltaDocument> changed) {
    int newSize = documents.length;
    for (DeltaDocument document : changed) {
      newSize += (document.isEmpty() ? 0 : 1) - (ids.contains(document.id()) ? 1 : 0);
    }
    IdList.Builder newIds = new IdList.Builder(newSize);
    DeltaDocument[] newDocuments = new DeltaDocument[newSize];
    long[] newSignatures = new long[newSize * signature.getWordCount()];
    long newRowCount = heapRowCount;
    int next = 0;
    for (DeltaDocument document : changed) {
      int found = ids.indexOf(document.id());
      int end = found >= 0 ? found : -found - 1;
      copyRange(next, end, newIds, newDocuments, newSignatures);
      next = found >= 0 ? end + 1 : end;
      newRowCount -= found >= 0 ? documents[found].getHeapRowCount() : 0;
      if (!document.isEmpty()) {
        newDocuments[newIds.size()] = document;
        signature.write(document, newSignatures, newIds.size() * signature.getWordCount());
        newIds.add(document.id());
        newRowCount += document.getHeapRowCount();
      }
    }
    copyRange(next, documents.length, newIds, newDocuments, newSignatures);
    return new Delta(signature, newIds.build(), newDocuments, newSignatures, newRowCount);
  }

  private void copyRange(
      int from, int to, IdList.Builder newIds, DeltaDocument[] newDocuments, long[] newSignatures) {
    System.arraycopy(documents, from, newDocuments, newIds.size(), to - from);
    System.arraycopy(
        signatures,
        from * signature.getWordCount(),
        newSignatures,
        newIds.size() * signature.getWordCount(),
        (to - from) * signature.getWordCount());
    for (int ordinal = from; ordinal < to; ordinal++) {
      newIds.add(ids, ordinal);
    }
  }

  @Override
  public int getDocumentCount() {
    return documents.length;
  }

  @Override
  public IdRange getIdRange() {
    return idRange;
  }

  @Override
  public DocumentId getId(int ordinal) {
    return ids.get(ordinal);
  }

  @Override
  public void addIdTo(IdList.Builder builder, int ordinal) {
    builder.add(ids, ordinal);
  }

  @Override
  public int findLowerBound(DocumentId id) {
    return ids.findLowerBound(id);
  }

  @Override
  public int findOrdinal(IdList list, int index) {
    return ids.indexOf(list.get(index));
  }

  @Override
  public boolean isLive(int ordinal) {
    return true;
  }

  @Override
  public long getImportPosition(int ordinal) {
    return documents[ordinal].importPosition();
  }

  @Override
  public RowSet getRows(int ordinal, int fragmentIndex) {
    return documents[ordinal].rows()[fragmentIndex];
  }
}

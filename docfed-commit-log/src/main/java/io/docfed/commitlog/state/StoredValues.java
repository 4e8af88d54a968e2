package io.docfed.commitlog.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import io.docfed.commitlog.ChangePart;
import io.docfed.commitlog.DocumentWrite;
import io.docfed.commitlog.protocol.CommitRecord;
import io.docfed.storage.KeyValueStore;

/**
 * The large values to which {@link ChangePart.Deduplicated} parts refer. They are never deleted.
 */
record StoredValues(KeyValueStore store) {
  static KeyValueStore.Entry createEntry(byte[] value) {
    return new KeyValueStore.Entry(
        Table.VALUES.createKey(ChangePart.Deduplicated.hashValue(value)), value);
  }

  boolean isMissing(HashCode hash) {
    return store.get(Table.VALUES.createKey(hash)) == null;
  }

  boolean hasAllValues(DocumentWrite write) {
    return write.parts().stream()
        .noneMatch(
            part ->
                part instanceof ChangePart.Deduplicated references
                    && references.valueHashes().stream().anyMatch(this::isMissing));
  }

  /** Returns the body as its readers get it. */
  CommitRecord.Body expandValues(CommitRecord.Body body) {
    return body instanceof CommitRecord.Transaction transaction
        ? transaction.withWrites(
            Lists.transform(
                transaction.writes(),
                write ->
                    new DocumentWrite(
                        write.documentId(),
                        write.info(),
                        Lists.transform(write.parts(), this::expandPart))))
        : body;
  }

  private ChangePart expandPart(ChangePart part) {
    return part instanceof ChangePart.Deduplicated references
        ? references.expand(hash -> requireNonNull(store.get(Table.VALUES.createKey(hash))))
        : part;
  }
}

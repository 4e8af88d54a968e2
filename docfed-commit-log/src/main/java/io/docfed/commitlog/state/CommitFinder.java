package io.docfed.commitlog.state;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import io.docfed.commitlog.DocumentWrite;
import io.docfed.commitlog.LogIndex;
import io.docfed.commitlog.migration.UntypedImports;
import io.docfed.commitlog.protocol.CommitRecord;
import io.docfed.commitlog.protocol.Query;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.io.ByteWriter;
import io.docfed.storage.KeyValueStore;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Answers the queries of {@link LogIndex}, up to one state. */
record CommitFinder(KeyValueStore store, Archive archive) {
  /** Bisects the numbers, some of which are skipped or have expired. */
  long findSnapshotAt(long wallMillis) {
    long result = 0;
    long low = 1;
    long high = archive.getLastCommit(null);
    while (low <= high) {
      long middle = low + (high - low) / 2;
      List<byte[]> keys =
          store.scanKeys(
              Table.COMMITS.createKey(middle), Table.COMMITS.createKey(high + 1), false, 1);
      CommitRecord record =
          keys.isEmpty() ? null : archive.findRecord(Table.getFirstNumber(keys.getFirst()));
      if (record == null || record.wallMillis() > wallMillis) {
        high = middle - 1;
      } else {
        result = record.position().number();
        low = result + 1;
      }
    }
    return result;
  }

  /** The number before a commit is not its predecessor after a restore. */
  void writeDocuments(long number, ByteWriter output) {
    CommitRecord.Transaction transaction =
        (CommitRecord.Transaction) archive.readRecord(number).body();
    IdList.copyOf(Lists.transform(transaction.writes(), DocumentWrite::documentId)).write(output);
    List<byte[]> previous =
        store.scanKeys(Table.COMMITS.getStartKey(), Table.COMMITS.createKey(number), true, 1);
    output.writeVarLong(previous.isEmpty() ? 0 : Table.getFirstNumber(previous.getFirst()));
  }

  /** Takes time in proportion to the number of imports, baselines and fences in the log. */
  List<CommitRecord> listBulkChanges(Query.BulkChanges query) {
    long lastNumber = archive.getState().lastBulkChange;
    if (lastNumber <= query.afterNumber()) {
      return List.of();
    }
    TreeMap<Long, CommitRecord> found = new TreeMap<>();
    store.scanEntries(
        Table.IMPORTS.getStartKey(),
        Table.IMPORTS.getEndKey(),
        (_, value) -> {
          long number = Longs.fromByteArray(value);
          CommitRecord record =
              number > query.afterNumber() && number <= lastNumber
                  ? archive.findRecord(number)
                  : null;
          CommitRecord.Body body = record == null ? null : select(record.body(), query.id());
          if (record != null && body != null) {
            found.put(number, new CommitRecord(record.position(), record.wallMillis(), body));
          }
          if (found.size() > LogIndex.MAX_COMMIT_COUNT) {
            found.pollLastEntry();
          }
        });
    return List.copyOf(found.values());
  }

  private static CommitRecord.@Nullable Body select(
      CommitRecord.Body body, @Nullable DocumentId id) {
    return switch (body) {
      case CommitRecord.UntypedImport untyped -> select(UntypedImports.convertToTyped(untyped), id);
      case CommitRecord.Import imported when id != null && imported.idBounds().contains(id) ->
          new CommitRecord.Import(
              imported.id(),
              Maps.transformValues(imported.manifestsByShard(), _ -> new byte[0]),
              imported.idBounds());
      case CommitRecord.Baseline baseline when id == null ->
          new CommitRecord.Baseline(
              baseline.id(), baseline.shardName(), new byte[0], baseline.idBounds());
      default -> null;
    };
  }
}

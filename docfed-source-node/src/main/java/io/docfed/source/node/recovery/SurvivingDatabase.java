package io.docfed.source.node.recovery;

import com.google.common.collect.Sets;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Shard;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.node.baseline.Adoption;
import io.docfed.source.node.storage.ShardStorage;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.store.StoreProvider;
import io.docfed.source.wire.AmendmentRecord;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** The open store of a stopped node, for reading which commits it holds. */
public final class SurvivingDatabase implements AutoCloseable {
  private final Shard shard;
  private final ShardStorage storage;

  /**
   * Opens the store as its node would, which also verifies it.
   *
   * @param directory the node's data directory, or for an external database any empty one
   */
  public SurvivingDatabase(Schema schema, Shard shard, Path directory) {
    this.shard = shard;
    storage = new ShardStorage(schema, shard, directory);
    try {
      storage.reopen();
    } catch (RuntimeException e) {
      storage.close();
      throw e;
    }
  }

  /** Returns whether a node has managed the external database. Opening another would adopt it. */
  public static boolean isManaged(Schema schema, Shard shard) {
    return StoreProvider.forSource(shard.source())
            .readJournalRecord(schema, shard, Adoption.JOURNAL_KEY)
        != null;
  }

  public DatabaseState readState() {
    return storage.call(
        data ->
            new DatabaseState(
                shard.getName(),
                data.readLogPosition(),
                data.versions.getPartialCommit(),
                data.sharedCommits.readStartNumber(),
                data.sharedCommits.readRecords(),
                data.intents.listSnapshotsById()));
  }

  /** See {@link KnownSources}. */
  public List<String> listKnownSources() {
    return storage.call(KnownSources::read);
  }

  /** Passes on the records of the database's amendments, in commit order. */
  public void scanAmendments(Federation federation, Consumer<AmendmentRecord> consumer) {
    storage.run(
        data ->
            AmendmentIds.scanRecords(
                data.store,
                stored ->
                    consumer.accept(
                        new AmendmentRecord(
                            stored.number(),
                            stored.documentId(),
                            stored.info(),
                            AmendmentRecord.listSourceNames(
                                federation,
                                Sets.union(stored.sourceNames(), Set.of(shard.getName())))))));
  }

  /** Like {@link #scanAmendments}, but a record's sourceNames are its commit's other shards. */
  void scanStoredRecords(Consumer<AmendmentRecord> consumer) {
    storage.run(data -> AmendmentIds.scanRecords(data.store, consumer));
  }

  /** Returns the number above which the database has the id of every amendment that it holds. */
  public long readAmendmentIdStart() {
    return storage.call(data -> AmendmentIds.readStartNumber(data.store));
  }

  /**
   * Returns documents that commits above afterNumber have changed here: those that have
   * before-images, and the first maxCount by {@code _version} if the shard stores it.
   */
  public IdList listChangedIds(long afterNumber, int maxCount) {
    FragmentView header = shard.source().views().getFirst();
    IdList revisedIds = storage.call(data -> data.versions.listRevisedIds(afterNumber));
    if (!header.fields().contains(Schema.VERSION_FIELD)) {
      return revisedIds;
    }
    // Adopted documents have version 1, which no amendment gets.
    FieldFilter isLater =
        new FieldFilter.Range(Schema.VERSION_FIELD, Math.max(afterNumber, 1) + 1, Long.MAX_VALUE);
    Subquery.Find find =
        new Subquery.Find(
            Selection.of(Atom.of(header.fragment(), isLater)),
            Order.IDENTITY_ASCENDING,
            maxCount,
            List.of());
    return revisedIds.union(
        storage
            .call(
                data -> data.store.find(find, ReadOptions.createLatest(Deadline.createUnlimited())))
            .ids());
  }

  /** Returns the rows that the undecided amendments would change, as JSON Lines. */
  public String formatPreparedChanges() {
    PreparedChangeFormatter formatter =
        new PreparedChangeFormatter(storage.getSchema(), shard.source());
    StringBuilder text = new StringBuilder();
    storage.run(
        data ->
            data.intents.scanChanges(
                (snapshot, change) ->
                    formatter
                        .formatLines(snapshot, change)
                        .forEach(line -> text.append(line).append('\n'))));
    return text.toString();
  }

  @Override
  public void close() {
    storage.close();
  }
}

package io.docfed.source.node.storage;

import io.docfed.commitlog.LogPosition;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Shard;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.mapping.Remapping;
import io.docfed.source.node.prepare.CheckedMoves;
import io.docfed.source.node.prepare.DocumentStaging;
import io.docfed.source.node.prepare.Intents;
import io.docfed.source.node.recovery.SharedCommits;
import io.docfed.source.node.transfer.ImportStaging;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.store.Store;
import io.docfed.source.store.StoreProvider;
import io.docfed.source.version.JournalUpdate;
import io.docfed.source.version.VersionedStore;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** An open store and the wrapper's state that is kept in its journal. */
public final class ShardData implements AutoCloseable {
  private static final String LOG_POSITION_KEY = "log-position";

  public final Store store;
  public final VersionedStore versions;
  public final Intents intents;
  public final ImportStaging imports;
  public final DocumentStaging documents;
  public final CheckedMoves moves;
  public final SharedCommits sharedCommits;

  private final Map<List<FragmentView>, String> initialChecksums = new ConcurrentHashMap<>();

  private ShardData(Schema schema, Shard shard, Path directory, Store store) {
    this.store = store;

    versions = new VersionedStore(shard.source(), store, !shard.source().readOnly());
    imports = new ImportStaging(schema, shard, store, versions);
    intents = new Intents(store, versions, imports);
    documents = new DocumentStaging(schema, shard.source(), directory, store, versions);
    moves = new CheckedMoves(store, versions);
    sharedCommits = new SharedCommits(shard, store);
  }

  public static ShardData open(Schema schema, Shard shard, Path directory, Remapping remapping) {
    Store store =
        StoreProvider.forSource(shard.source()).openRemapped(schema, shard, directory, remapping);
    try {
      ShardData data = new ShardData(schema, shard, directory, store);
      if (!shard.source().readOnly()) {
        data.intents.load();
        data.imports.load();
        data.moves.load();
        data.documents.discardUncommittedImports();
      }
      return data;
    } catch (RuntimeException e) {
      store.close();
      throw e;
    }
  }

  /** Returns whether the store has any row, even one that its views hide. */
  public boolean hasDocuments(Deadline deadline) {
    return hasMatch(Selection.of(), ReadOptions.createLatest(deadline).withHiddenRows());
  }

  public boolean hasMatch(Selection selection, ReadOptions options) {
    Subquery.Find findAny = new Subquery.Find(selection, Order.IDENTITY_ASCENDING, 1, List.of());
    return !store.find(findAny, options).ids().isEmpty();
  }

  /** Scans the store at most once for the views. Valid only before the store's first commit. */
  public String computeInitialChecksum(List<FragmentView> views) {
    return initialChecksums.computeIfAbsent(views, store::computeChecksum);
  }

  public @Nullable String readJournalText(String key) {
    AtomicReference<String> text = new AtomicReference<>();
    store.scanJournal(key, (_, value) -> text.set(new String(value, StandardCharsets.UTF_8)));
    return text.get();
  }

  public LogPosition readLogPosition() {
    AtomicReference<LogPosition> position =
        new AtomicReference<>(LogPosition.createUnverified(versions.getPosition()));
    store.scanJournal(
        LOG_POSITION_KEY, (_, value) -> position.set(LogPosition.read(new ByteReader(value))));
    return Objects.requireNonNull(position.get());
  }

  /** Reads an external database's position without opening its store. */
  public static LogPosition readLogPosition(StoreProvider provider, Schema schema, Shard shard) {
    byte[] encoded = provider.readJournalRecord(schema, shard, LOG_POSITION_KEY);
    return encoded == null ? LogPosition.START : LogPosition.read(new ByteReader(encoded));
  }

  /** Returns the update that records {@code position} and deletes the given journal records. */
  public static JournalUpdate advanceTo(LogPosition position, List<String> deletes) {
    ByteWriter output = new ByteWriter(2 * ByteWriter.MAX_VARINT_BYTES);
    position.write(output);
    return new JournalUpdate(Map.of(LOG_POSITION_KEY, output.toByteArray()), deletes);
  }

  @Override
  public void close() {
    imports.closeLoads();
    store.close();
  }
}

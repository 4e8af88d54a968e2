package io.docfed.source.node.definition;

import io.docfed.model.catalog.Shard;
import io.docfed.model.schema.Schema;
import io.docfed.source.node.baseline.Adoption;
import io.docfed.source.node.baseline.MappingChange;
import io.docfed.source.node.storage.ShardData;
import io.docfed.source.store.StoreProvider;
import io.docfed.source.version.JournalUpdate;
import io.docfed.source.wire.SourceDefinition;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The definition with which a managed database is written. Only the columns of its mapping have
 * every commit up to the database's position. It is in the store's journal, so that it stays with
 * the rows in every dump.
 */
public final class StoredMapping {
  private static final String JOURNAL_KEY = "mapping";

  private StoredMapping() {}

  /**
   * Reads the record without opening the store, and ignores the log position that follows it in
   * format 2. Returns null if there is none.
   */
  static @Nullable SourceDefinition read(Schema schema, Shard shard) {
    byte[] encoded = readJournalRecord(schema, shard, JOURNAL_KEY);
    return encoded == null ? null : SourceDefinition.decode(encoded);
  }

  /** Returns whether the database was last written with another mapping than the shard has. */
  public static boolean differsFromDatabase(Schema schema, Shard shard) {
    SourceDefinition stored = read(schema, shard);
    return stored != null
        && MappingChange.exists(stored, SourceDefinition.of(schema, shard.source()));
  }

  /** Returns false for a new or released database, which replays the whole log. */
  static boolean isAdopted(Schema schema, Shard shard) {
    return readJournalRecord(schema, shard, Adoption.JOURNAL_KEY) != null;
  }

  private static byte @Nullable [] readJournalRecord(Schema schema, Shard shard, String key) {
    return hasManagedDatabase(shard)
        ? StoreProvider.forSource(shard.source()).readJournalRecord(schema, shard, key)
        : null;
  }

  /** Must precede the first write of rows to the opened store. */
  public static void write(ShardData data, Schema schema, Shard shard) {
    if (!hasManagedDatabase(shard)) {
      return;
    }
    byte[] encoded = SourceDefinition.of(schema, shard.source()).encode();
    Map<String, byte[]> records = new HashMap<>();
    data.store.scanJournal(JOURNAL_KEY, records::put);
    if (!Arrays.equals(records.put(JOURNAL_KEY, encoded), encoded)) {
      data.versions.writeJournal(new JournalUpdate(records, List.of()));
    }
  }

  public static boolean hasManagedDatabase(Shard shard) {
    return !shard.source().readOnly()
        && shard.source().store().getProperties().hasExternalDatabase();
  }
}

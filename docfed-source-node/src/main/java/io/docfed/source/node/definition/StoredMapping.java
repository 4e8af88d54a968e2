package io.docfed.source.node.definition;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.docfed.commitlog.CommitLog;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Shard;
import io.docfed.model.io.ByteReader;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.source.mapping.Remapping;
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
 * the rows in every dump. Its encoding is a stored format.
 */
public record StoredMapping(SourceDefinition definition) {
  private static final String JOURNAL_KEY = "mapping";

  /** Reads the record without opening the store. Returns null if there is none. */
  public static @Nullable StoredMapping read(Schema schema, Shard shard) {
    byte[] encoded = readJournalRecord(schema, shard, JOURNAL_KEY);
    return encoded == null ? null : decode(encoded);
  }

  /**
   * Like {@link #read}, but returns the initial mapping for an adopted database without a record.
   */
  static @Nullable StoredMapping readOrInitial(
      Schema schema, Shard shard, Map<String, byte[]> metadata) {
    StoredMapping stored = read(schema, shard);
    return stored == null && isAdopted(schema, shard) ? findInitial(shard, metadata) : stored;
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

  /**
   * Returns the shard's mapping from before its first edit, or null. It stands in for the record
   * that the databases and dumps of an earlier release lack.
   */
  public static @Nullable StoredMapping findInitial(Shard shard, Map<String, byte[]> metadata) {
    byte[] encoded = metadata.get(formatInitialKey(shard));
    return encoded == null ? null : new StoredMapping(SourceDefinition.decode(encoded));
  }

  /** Returns the key, in the log's metadata, of the definition for {@link #findInitial}. */
  static String formatInitialKey(Shard shard) {
    return CommitLog.WRITE_ONCE_PREFIX + "initial-mapping/" + shard.getName();
  }

  /** Ignores the log position that follows the definition in format 2. */
  private static StoredMapping decode(byte[] encoded) {
    return new StoredMapping(SourceDefinition.read(new ByteReader(encoded)));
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

  Remapping toRemapping() {
    return new Remapping(MappingChange.readFragments(definition));
  }

  public static boolean hasManagedDatabase(Shard shard) {
    return !shard.source().readOnly()
        && shard.source().store().getProperties().hasExternalDatabase();
  }

  /** Omits the fields and collections of an edit that is not in recorded. No commit has those. */
  public SourceDefinition restrictTo(SourceDefinition recorded) {
    if (recorded.covers(definition)) {
      return definition;
    }
    Map<String, Object> options = new HashMap<>(definition.getMappingOptions());
    if (options.get("mapping") instanceof Map<?, ?> entries) {
      Map<String, Object> restricted = new HashMap<>();
      for (FragmentView view : recorded.source().views()) {
        if (entries.get(view.fragment().name()) instanceof Map<?, ?> entry) {
          restricted.put(view.fragment().name(), restrictEntry(entry, view));
        }
      }
      options.put("mapping", restricted);
    }
    return recorded.withOptions(options);
  }

  private static Map<Object, Object> restrictEntry(Map<?, ?> entry, FragmentView view) {
    Map<Object, Object> restricted = new HashMap<>(entry);
    if (entry.get("fields") instanceof Map<?, ?> fields) {
      List<String> names = Lists.transform(view.fields(), Field::name);
      restricted.put("fields", Map.copyOf(Maps.filterKeys(fields, names::contains)));
    }
    return restricted;
  }
}

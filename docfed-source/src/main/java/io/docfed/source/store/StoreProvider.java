package io.docfed.source.store;

import com.google.common.collect.Maps;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.SourceMode;
import io.docfed.model.catalog.StoreConfig;
import io.docfed.model.schema.Schema;
import io.docfed.source.mapping.Remapping;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import org.jspecify.annotations.Nullable;

/** Opens the stores of one type. Found by {@link java.util.ServiceLoader}. */
public interface StoreProvider {
  /** The directory of a store that {@link #openReadOnly} opens, which must write no file. */
  Path NO_DIRECTORY = Path.of("");

  /** Journal records with this prefix survive {@link #resetSideState}. */
  String RETAINED_JOURNAL_PREFIX = "retained/";

  /** Returns the name that a source's configuration selects. */
  String type();

  /**
   * Opens or creates a shard's store.
   *
   * @param directory belongs to this store alone
   * @param durable false if the data can be recomputed, so that nothing needs a log or an fsync
   */
  Store open(Schema schema, Shard shard, Path directory, boolean durable);

  /** Opens a shard's durable store, whose external database another mapping may have written. */
  default Store openRemapped(Schema schema, Shard shard, Path directory, Remapping remapping) {
    return open(schema, shard, directory, true);
  }

  /** Returns the keys of {@code store.options} that a read-only source must not have. */
  default List<String> listManagedOptions() {
    return List.of();
  }

  /** Opens an external shard's store as that of a read-only source, which changes nothing. */
  default Store openReadOnly(Schema schema, Shard shard) {
    return open(schema, toReadOnlyShard(shard), NO_DIRECTORY, false);
  }

  /** Returns the same database as a shard of a read-only source. */
  default Shard toReadOnlyShard(Shard shard) {
    Source source = shard.source();
    StoreConfig managed = source.store();
    StoreConfig store =
        new StoreConfig(
            managed.type(),
            List.of(),
            List.of(),
            Maps.filterKeys(managed.options(), key -> !listManagedOptions().contains(key)));
    Source readOnly =
        new Source(
            source.name(),
            source.views(),
            source.capabilities(),
            SourceMode.READ_ONLY,
            source.ranges(),
            source.replicaCount(),
            store,
            null);
    return new Shard(shard.index(), readOnly, shard.number());
  }

  /**
   * Tests the source's configuration against its live system, and changes nothing there.
   *
   * @param scansValues whether to also convert every stored value, which reads all the data
   * @return warnings, such as a missing index
   * @throws DocfedException SOURCE_ERROR or SOURCE_UNREACHABLE if the source would not work
   */
  default List<String> checkSource(Schema schema, Shard shard, boolean scansValues) {
    return List.of();
  }

  /**
   * Returns false if a store opened in an empty directory would have documents or a position above
   * 0, from its external database. Changes nothing there, and throws like {@link #checkSource}.
   */
  default boolean isDatabaseEmpty(Schema schema, Shard shard) {
    return true;
  }

  /**
   * Returns a record of the journal in the shard's external database, or null, whether or not the
   * mapped tables exist. Changes nothing there, and throws like {@link #checkSource}.
   */
  default byte @Nullable [] readJournalRecord(Schema schema, Shard shard, String key) {
    return null;
  }

  /**
   * Makes a managed external database a newly adopted one: it keeps the owner's rows, and has
   * position 0, no versions, no staged loads, and only journalRecords and the retained records in
   * its journal. No store may be open. If a row does not fit the source's views, this throws
   * SOURCE_ERROR and changes nothing. After any other failure, the database is unchanged, or opens
   * only after a repeated call.
   */
  default void resetSideState(Schema schema, Shard shard, Map<String, byte[]> journalRecords) {
    throw new DocfedException(
        ErrorCode.INVALID_REQUEST, "the store type %s has no rebaseline".formatted(type()));
  }

  /**
   * Removes the guards and the side state from a managed external database. No store may be open.
   */
  default void releaseDatabase(Schema schema, Shard shard) {}

  /** Like {@link #releaseDatabase}, but fails, and changes nothing, while a store is open. */
  default void releaseClosedDatabase(Schema schema, Shard shard) {
    throw new DocfedException(
        ErrorCode.INVALID_REQUEST,
        "source %s has the store type %s, which has no database to release"
            .formatted(shard.source(), type()));
  }

  /** Returns, by fragment index, the unmapped columns without which no row can be inserted. */
  default Map<Integer, List<String>> listRequiredColumns(Schema schema, Shard shard) {
    return Map.of();
  }

  /** Returns whether the external database's schema allows {@link Store#listUnmappedData}. */
  default boolean canHoldUnmappedData(Schema schema, Shard shard) {
    return false;
  }

  /** Throws SOURCE_ERROR if a copy of one file of {@link Store#linkFiles} is damaged. */
  default void verifyFile(Path file) throws IOException {}

  /** Returns the provider of the source's store type, or throws SOURCE_ERROR. */
  static StoreProvider forSource(Source source) {
    String type = source.store().type();
    return ServiceLoader.load(StoreProvider.class).stream()
        .map(ServiceLoader.Provider::get)
        .filter(provider -> provider.type().equals(type))
        .findFirst()
        .orElseThrow(
            () ->
                new DocfedException(
                    ErrorCode.SOURCE_ERROR,
                    "source %s has the unknown store type %s".formatted(source, type)));
  }
}

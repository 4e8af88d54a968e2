package io.docfed.source.store;

import io.docfed.model.Deadline;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.schema.Field;
import java.util.List;
import java.util.Set;

/**
 * What a store must tell about a database that has an owner, who can restore it and keep other data
 * in it. The defaults are those of a store without one.
 */
public interface ExternalDatabase {
  /**
   * Throws SOURCE_UNREACHABLE if an external database may have lost writes since this store was
   * opened, by a restart or a restore. The wrapper calls this often, and then opens the store again
   * and catches up. Reads must fail meanwhile.
   */
  default void checkConnection() {}

  /**
   * Blocks for as long as an external database neither completes nor refuses a durable write.
   * Changes no data, throws nothing, and may overlap any other call, including {@link
   * StoreReader#close}.
   */
  default void probeWrites() {}

  /**
   * Returns a checksum of all mapped values, independent of the rows' physical order. The wrapper
   * compares adopted databases by it. With the default, it only distinguishes an empty one.
   */
  default String computeChecksum() {
    return "unknown";
  }

  /**
   * Returns what {@link #computeChecksum()} did under the views, which are the current or earlier
   * ones.
   */
  default String computeChecksum(List<FragmentView> views) {
    return computeChecksum();
  }

  /**
   * Returns whether the store opens only if its views select all its rows, so that a wider view
   * adopts none.
   */
  default boolean refusesUnselectedRows() {
    return false;
  }

  /**
   * Names the columns or properties of an external database that hold data but map to no field. A
   * backup or a copy of the shard lacks that data. May scan every row.
   */
  default List<String> listUnmappedData(Deadline deadline) {
    return List.of();
  }

  /**
   * Sets the appended fields that get NULL instead of their column's default when a later write or
   * load inserts a row that predates them.
   */
  default void setEmptyFields(Set<Field> fields) {}

  /**
   * Tells the store that it has applied every commit that existed when its node started. From the
   * attachment of a copy until then, an external database fires none of its owner's triggers,
   * because those commits may have had their effects before the tables were lost.
   */
  default void finishCatchUp() {}

  /**
   * Returns to their owner the tables of an external database that an earlier definition mapped and
   * this store's does not. Call this once the store's definition is known to be in effect, because
   * an outdated one lacks tables that are still managed. May overlap a write. A failed call leaves
   * the store usable, and can be repeated.
   */
  default void releaseUnmappedTables() {}
}

package io.docfed.source.inspect;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The catalog and the rows of one database. Methods throw SOURCE_ERROR if they cannot read it. */
public interface InspectedDatabase {
  /**
   * A rule of the database that writes a column.
   *
   * @param replacesValue whether it does so whatever a statement has written
   * @param note what the reader of the draft must know otherwise, as a sentence
   */
  record Assignment(String columnName, boolean replacesValue, String note) {}

  String getName();

  String getStoreType();

  /** Returns the key and the value that give a source its mode. */
  Map.Entry<String, Object> getMode();

  /** Returns the tables that the account can see, by name. */
  List<InspectedTable> listTables();

  /** Returns whether no two rows share the columns' values, or null if the scan has failed. */
  @Nullable Boolean scanIsUnique(InspectedTable table, List<String> columnNames);

  /** Returns a proposal for the name of each column that a field can map. May scan the table. */
  Map<String, TypeProposal> proposeTypes(InspectedTable table);

  List<Assignment> listAssignments(InspectedTable table, boolean isHeader);

  /** Returns the default time zone, unless only the database knows it. */
  Optional<String> readTimeZone();

  /** Returns whether a collection's mapping may have a {@code join} in the drafted mode. */
  default boolean supportsJoins() {
    return false;
  }

  /** Returns the further store options that the proposed types need. */
  default Map<String, Object> getStoreOptions() {
    return Map.of();
  }
}

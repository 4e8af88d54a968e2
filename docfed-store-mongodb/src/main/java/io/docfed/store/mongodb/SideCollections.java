package io.docfed.store.mongodb;

import io.docfed.model.catalog.Source;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Fragment;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.bson.BsonString;
import org.bson.BsonValue;

/**
 * The names of the engine's own collections in a managed database, and of their properties. The
 * owner's documents get no extra property.
 */
record SideCollections(Source source) {
  static final String ID = "_id";
  static final String STATE_ID = "state";
  static final String FORMAT = "format";
  static final int FORMAT_VERSION = 1;
  static final String POSITION = "position";

  /** Counts all writes, so that a restored database or a second writer is detected. */
  static final String WRITE_COUNT = "write_count";

  static final String VERSION = "version";
  static final String IMPORT_POSITION = "import_position";
  static final String VALUE = "value";

  /** The mapped properties that have passed the {@link PropertyCheck}. */
  static final String CHECKED_PATHS = "checked_paths";

  /** The names of the collections whose validator this source has replaced and not restored. */
  static final String GUARDED_COLLECTIONS = "guarded_collections";

  private static final Pattern FRAGMENT_PROPERTY =
      Pattern.compile("(?:row_count|field_count|adoption_time)_(\\d+)");

  /** One record: the position, the write count and the position of the last import that began. */
  String getStateName() {
    return getName("state");
  }

  /** Returns whether the name is that of another source's state. */
  boolean isOtherStateName(String name) {
    return name.matches("docfed_.+_state") && !name.equals(getStateName());
  }

  /** One record: how far the {@link WriteMonitor} has verified the change stream. */
  String getCheckpointName() {
    return getName("checkpoint");
  }

  String getJournalName() {
    return getName("journal");
  }

  /**
   * By id: {@code _version} and the import position. A document without a record has 0 for both.
   */
  String getVersionsName() {
    return getName("versions");
  }

  /** One record for each finished load, with its import id. */
  String getLoadsName() {
    return getName("loads");
  }

  /** The ids of one import, with their loads and versions. */
  String getStagedIdsName(String importId) {
    return getStagedPrefix(importId) + "ids";
  }

  String getStagedRowsName(String importId, Fragment fragment) {
    return getStagedPrefix(importId) + fragment.index();
  }

  /** Returns whether the collection belongs to a staged import of this source. */
  boolean isStagedName(String name) {
    return name.matches(Pattern.quote(getName("staged_")) + "[0-9a-f-]{36}_\\w+");
  }

  /** Holds a fragment's staged rows while the owner's indexes are tried on them. */
  String getDryRunName(String importId) {
    return getStagedPrefix(importId) + "trial";
  }

  /** The state's count of the fragment's fields whose stored values were checked. */
  static String getFieldCountProperty(MappedFragment fragment) {
    return "field_count_" + fragment.getFragment().index();
  }

  /**
   * The state's cluster time up to which the owner wrote to a collection that was appended later.
   */
  static String getAdoptionTimeProperty(MappedFragment fragment) {
    return "adoption_time_" + fragment.getFragment().index();
  }

  /** The cluster time at which the source began to guard a collection that replaces another. */
  static String getGuardTimeProperty(String collectionName) {
    return "guard_time_"
        + HexFormat.of().formatHex(collectionName.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns whether the state's property describes a fragment that is not among fragments. */
  static boolean belongsToOtherFragment(String property, List<MappedFragment> fragments) {
    Matcher matcher = FRAGMENT_PROPERTY.matcher(property);
    return matcher.matches()
        && fragments.stream()
            .noneMatch(
                fragment -> fragment.getFragment().index() == Integer.parseInt(matcher.group(1)));
  }

  static BsonValue toKey(DocumentId id) {
    return id instanceof DocumentId.Numeric number
        ? new BsonInt64(number.value())
        : new BsonString(id.toString());
  }

  static DocumentId readId(BsonDocument record) {
    return record.isString(ID)
        ? DocumentId.of(record.getString(ID).getValue())
        : DocumentId.of(record.getNumber(ID).longValue());
  }

  static long readNumber(BsonDocument record, String name) {
    return record.getNumber(name, new BsonInt64(0)).longValue();
  }

  /** Returns the position of the import that the state shows as begun and not attached, or 0. */
  static long readPendingImport(BsonDocument state) {
    long importPosition = readNumber(state, IMPORT_POSITION);
    return importPosition > readNumber(state, POSITION) ? importPosition : 0;
  }

  /** An import id may hold any character, and a collection name may not. */
  private String getStagedPrefix(String importId) {
    return getName(
        "staged_" + UUID.nameUUIDFromBytes(importId.getBytes(StandardCharsets.UTF_8)) + "_");
  }

  private String getName(String suffix) {
    return "docfed_" + source.name() + "_" + suffix;
  }
}

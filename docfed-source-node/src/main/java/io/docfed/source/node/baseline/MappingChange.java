package io.docfed.source.node.baseline;

import com.google.common.collect.MoreCollectors;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Shard;
import io.docfed.model.config.ConfigException;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.source.mapping.DateFormat;
import io.docfed.source.mapping.FieldMapping;
import io.docfed.source.mapping.FragmentMapping;
import io.docfed.source.mapping.Remapping;
import io.docfed.source.store.Store;
import io.docfed.source.store.StoreProvider;
import io.docfed.source.wire.SourceDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether an edited mapping gives a managed shard's rows the values that the commit log,
 * the backups and the materialized views have. It only reads the database, and tolerates concurrent
 * amendments.
 */
public final class MappingChange {
  private final SourceDefinition recorded;
  private final Schema schema;
  private final Shard shard;
  private final Deadline deadline;

  /**
   * The {@code recorded} definition must be {@linkplain SourceDefinition#translateTo over} the
   * schema.
   */
  public MappingChange(SourceDefinition recorded, Schema schema, Shard shard, Deadline deadline) {
    this.recorded = recorded;
    this.schema = schema;
    this.shard = shard;
    this.deadline = deadline;
  }

  /** Returns whether {@code edited} changes the mapping of a source that is already managed. */
  public static boolean exists(SourceDefinition recorded, SourceDefinition edited) {
    return !recorded.source().readOnly()
        && !recorded.getMappingOptions().equals(edited.getMappingOptions());
  }

  /**
   * Throws a ConfigException if the edit changes values, and SOURCE_UNREACHABLE if the database
   * cannot tell.
   */
  public void checkKeepsValues() {
    String difference = findDifference();
    if (difference != null) {
      throw new ConfigException(
          ("the mapping of the managed source %s changes %s in shard %s, because its database was written with another one."
                  + " If the database is from an earlier dump, restore a later one. To accept its values under this mapping,"
                  + " put that into the cluster's federation file, and run `docfed source rebaseline %s`")
              .formatted(shard.source(), difference, shard, shard.source()));
    }
  }

  /** Returns whether only the database's rows can tell if the edit keeps all values. */
  public boolean needsScan() {
    return compareEntries().needsScan();
  }

  public Remapping toRemapping() {
    return new Remapping(readFragments(recorded));
  }

  /** Returns what the edit changes, or null if it keeps all values. */
  public @Nullable String findDifference() {
    EntryComparison entries = compareEntries();
    return entries.difference() == null && entries.needsScan()
        ? compareDatabases()
        : entries.difference();
  }

  /**
   * What the two mappings show without the database.
   *
   * @param difference what the edit converts differently, or null
   * @param needsScan whether a row could have other values
   */
  private record EntryComparison(@Nullable String difference, boolean needsScan) {}

  private EntryComparison compareEntries() {
    List<FragmentMapping> before;
    List<FragmentMapping> after;
    try {
      before = FragmentMapping.readAll(recorded.schema(), recorded.source());
      after = FragmentMapping.readAll(schema, shard.source());
    } catch (DocfedException _) {
      // A store may have its own syntax.
      return new EntryComparison(null, true);
    }
    boolean needsScan = !hasSameOption("types") || (hasTimeZone() && !hasSameOption("time_zone"));
    for (FragmentMapping fragment : before) {
      FragmentMapping edited =
          after.stream()
              .filter(other -> other.getFragment().equals(fragment.getFragment()))
              .collect(MoreCollectors.onlyElement());
      if (!edited.ids().equals(fragment.ids())) {
        return new EntryComparison("the ids", true);
      }
      needsScan |=
          !edited.name().equals(fragment.name())
              || !edited.identity().getName().equals(fragment.identity().getName());
      for (FieldMapping field : fragment.fields()) {
        FieldMapping editedField = edited.getField(field.getField());
        // A column may replace a constant: no stored value was converted by the old entry.
        boolean replacesConstant = field.isConstant() && !editedField.isConstant();
        if (!replacesConstant && !convertsAlike(field, editedField)) {
          return new EntryComparison("the values of " + field.getQualifiedName(), true);
        }
        needsScan |= replacesConstant || !editedField.getName().equals(field.getName());
      }
    }
    return new EntryComparison(null, needsScan);
  }

  /** Returns the fields of a managed source whose constant the edit replaces by a column. */
  public static List<Field> listReplacedConstants(
      SourceDefinition recorded, SourceDefinition edited) {
    if (!exists(recorded, edited)) {
      return List.of();
    }
    List<Field> remaining = listConstantFields(edited);
    return listConstantFields(recorded).stream()
        .filter(field -> !remaining.contains(field))
        .toList();
  }

  private static List<Field> listConstantFields(SourceDefinition definition) {
    return readFragments(definition).stream()
        .flatMap(fragment -> fragment.fields().stream())
        .filter(FieldMapping::isConstant)
        .map(FieldMapping::getField)
        .toList();
  }

  public static List<FragmentMapping> readFragments(SourceDefinition definition) {
    try {
      return FragmentMapping.readAll(definition.schema(), definition.source());
    } catch (DocfedException _) {
      // A store may have its own syntax.
      return List.of();
    }
  }

  /** Allows added codes. */
  private static boolean convertsAlike(FieldMapping before, FieldMapping after) {
    return before.isConstant() == after.isConstant()
        && Objects.equals(before.getConstant(), after.getConstant())
        && before.getUnit().compareTo(after.getUnit()) == 0
        && findPattern(before).equals(findPattern(after))
        && before.hasCodes() == after.hasCodes()
        && after.getCodes().entrySet().containsAll(before.getCodes().entrySet());
  }

  private static Optional<String> findPattern(FieldMapping field) {
    return Optional.ofNullable(field.getDateFormat()).map(DateFormat::getPattern);
  }

  /** Without a zone, no local time could be read or written. */
  private boolean hasTimeZone() {
    return recorded.getMappingOptions().containsKey("time_zone");
  }

  private boolean hasSameOption(String key) {
    return Objects.equals(
        recorded.getMappingOptions().get(key),
        SourceDefinition.of(schema, shard.source()).getMappingOptions().get(key));
  }

  /** Returns the recorded definition's shard, with the edited options for the connection. */
  public Shard createRecordedShard() {
    return createShard(recorded, recorded.getMappingOptions());
  }

  private Shard createShard(SourceDefinition definition, Map<String, Object> mappingOptions) {
    Map<String, Object> options = new HashMap<>(shard.source().store().options());
    options.keySet().removeAll(SourceDefinition.MAPPING_OPTIONS);
    options.putAll(mappingOptions);
    return new Shard(shard.index(), definition.withOptions(options).source(), shard.number());
  }

  /** Reads the recorded views' rows under both mappings. */
  private @Nullable String compareDatabases() {
    Store before = openRecordedStore();
    if (before != null) {
      return compareRows(() -> before);
    }
    // The owner has renamed a column, and the store verifies its fields' checksum after such DDL.
    if (hasTimeZone() && !hasSameOption("time_zone")) {
      return "time_zone together with a name";
    }
    // That checksum has no constants.
    SourceDefinition edited = SourceDefinition.of(schema, shard.source());
    List<Field> fields = listReplacedConstants(recorded, edited);
    return fields.isEmpty() ? null : compareRows(() -> openWithRecordedEntries(edited, fields));
  }

  /** Opens the database with the edited mapping, and the recorded entries of the given fields. */
  private Store openWithRecordedEntries(SourceDefinition edited, List<Field> fields) {
    Map<String, Object> options = edited.getMappingOptions();
    for (Field field : fields) {
      List<String> path =
          List.of(
              "mapping",
              recorded.schema().getFragment(field.fragmentIndex()).name(),
              "fields",
              field.name());
      options = replaceOption(options, path, findOption(recorded.getMappingOptions(), path));
    }
    return StoreProvider.forSource(shard.source())
        .openReadOnly(schema, createShard(edited, options));
  }

  private @Nullable String compareRows(Supplier<Store> recordedStoreOpener) {
    try (Store before = recordedStoreOpener.get();
        Store after = StoreProvider.forSource(shard.source()).openReadOnly(schema, shard)) {
      for (FragmentView view : recorded.source().views()) {
        if (!new RowComparison(deadline).hasSameRows(before, after, view)) {
          return "the rows of " + view.fragment();
        }
      }
      return null;
    } catch (DocfedException e) {
      throwIfUnreachable(e);
      return "rows, which it cannot read; `docfed config check --values` names them";
    }
  }

  /**
   * Opens the database with the recorded mapping, and the edited name of each table that no longer
   * has its recorded name. Returns null if that fails too.
   */
  private @Nullable Store openRecordedStore() {
    Store store = tryOpenRecordedStore(Map.of());
    if (store != null) {
      return store;
    }
    Map<String, String> names = new HashMap<>();
    for (FragmentMapping fragment : readFragments(SourceDefinition.of(schema, shard.source()))) {
      names.put(fragment.getFragment().name(), fragment.name());
    }
    for (FragmentMapping fragment : readFragments(recorded)) {
      Map<String, String> candidate = new HashMap<>(names);
      candidate.put(fragment.getFragment().name(), fragment.name());
      Store probe = candidate.equals(names) ? null : tryOpenRecordedStore(candidate);
      if (probe != null) {
        probe.close();
        names = candidate;
      }
    }
    return tryOpenRecordedStore(names);
  }

  private @Nullable Store tryOpenRecordedStore(Map<String, String> tableNamesByFragment) {
    Map<String, Object> options = recorded.getMappingOptions();
    for (Map.Entry<String, String> entry : tableNamesByFragment.entrySet()) {
      options =
          replaceOption(options, List.of("mapping", entry.getKey(), "name"), entry.getValue());
    }
    try {
      return StoreProvider.forSource(shard.source())
          .openReadOnly(recorded.schema(), createShard(recorded, options));
    } catch (DocfedException e) {
      throwIfUnreachable(e);
      return null;
    }
  }

  /** Returns a copy of the nested maps of options that has value at path. */
  private static Map<String, Object> replaceOption(
      @Nullable Object options, List<String> path, @Nullable Object value) {
    Map<String, Object> copy = new HashMap<>();
    if (options instanceof Map<?, ?> map) {
      map.forEach((key, option) -> copy.put(key.toString(), option));
    }
    List<String> remainingPath = path.subList(1, path.size());
    copy.compute(
        path.getFirst(),
        (_, option) ->
            remainingPath.isEmpty() ? value : replaceOption(option, remainingPath, value));
    return copy;
  }

  private static @Nullable Object findOption(Map<String, Object> options, List<String> path) {
    Object option = options;
    for (String key : path) {
      option = option instanceof Map<?, ?> map ? map.get(key) : null;
    }
    return option;
  }

  private static void throwIfUnreachable(DocfedException failure) {
    if (failure.getCode() != ErrorCode.SOURCE_ERROR) {
      throw failure;
    }
  }
}

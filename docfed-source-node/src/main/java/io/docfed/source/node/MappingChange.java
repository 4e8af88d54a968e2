package io.docfed.source.node;

import com.google.common.collect.MoreCollectors;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Shard;
import io.docfed.model.config.FederationChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.io.Codecs;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Row;
import io.docfed.source.mapping.DateFormat;
import io.docfed.source.mapping.FieldMapping;
import io.docfed.source.mapping.FragmentMapping;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.store.Store;
import io.docfed.source.store.StoreProvider;
import io.docfed.source.wire.SourceDefinition;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether an edited mapping gives a managed shard's rows the values that the commit log,
 * the backups and the materialized views have. It only reads the database, and tolerates concurrent
 * amendments.
 */
public final class MappingChange {
  private static final int PAGE_SIZE = 4096;
  private static final int MAX_FETCH_BYTES = 4 << 20;

  private final SourceDefinition recorded;
  private final Schema schema;
  private final Shard shard;
  private final Deadline deadline;

  /** The {@code shard} and the {@code schema} are those of the edited federation file. */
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
   *
   * @param pending the definition of an unrecorded edit with whose mapping the node has run, or
   *     null. Only that mapping's columns have the amendments since then
   * @param overrideFile the {@code force-adoption} file that the error names
   */
  public void checkKeepsValues(@Nullable SourceDefinition pending, Path overrideFile) {
    String difference = findDifference(pending);
    if (difference != null) {
      throw FederationChange.createError(
          "the mapping of the managed source %s changes %s.%s To adopt the database with this mapping, stop the mediators and the source's nodes, and create the file %s"
              .formatted(
                  shard.source(),
                  difference,
                  pending == null
                      ? ""
                      : " It has applied amendments with the mapping of an unfinished edit, so keep that mapping of the existing fields.",
                  overrideFile));
    }
  }

  /** Returns what the edit changes, or null if it keeps all values. */
  public @Nullable String findDifference() {
    return findDifference(null);
  }

  private @Nullable String findDifference(@Nullable SourceDefinition pending) {
    List<FragmentMapping> before;
    List<FragmentMapping> after;
    try {
      before = FragmentMapping.readAll(recorded.schema(), recorded.source());
      after = FragmentMapping.readAll(schema, shard.source());
    } catch (DocfedException _) {
      // A store may have its own syntax.
      return compareDatabases(pending);
    }
    boolean needsScan = !hasSameOption("types") || (hasTimeZone() && !hasSameOption("time_zone"));
    for (FragmentMapping fragment : before) {
      FragmentMapping edited =
          after.stream()
              .filter(other -> other.getFragment().equals(fragment.getFragment()))
              .collect(MoreCollectors.onlyElement());
      if (!edited.ids().equals(fragment.ids())) {
        return "the ids";
      }
      needsScan |=
          !edited.name().equals(fragment.name())
              || !edited.identity().getName().equals(fragment.identity().getName());
      for (FieldMapping field : fragment.fields()) {
        FieldMapping editedField = edited.getField(field.getField());
        // A column may replace a constant: no stored value was converted by the old entry.
        boolean replacesConstant = field.isConstant() && !editedField.isConstant();
        if (!replacesConstant && !convertsAlike(field, editedField)) {
          return "the values of " + field.getQualifiedName();
        }
        needsScan |= replacesConstant || !editedField.getName().equals(field.getName());
      }
    }
    return needsScan || pending != null ? compareDatabases(pending) : null;
  }

  /** Returns the fields of a managed source whose constant the edit replaces by a column. */
  static List<Field> listReplacedConstants(SourceDefinition recorded, SourceDefinition edited) {
    if (!exists(recorded, edited)) {
      return List.of();
    }
    List<Field> remaining = listConstantFields(edited);
    return listConstantFields(recorded).stream()
        .filter(field -> !remaining.contains(field))
        .toList();
  }

  private static List<Field> listConstantFields(SourceDefinition definition) {
    try {
      return FragmentMapping.readAll(definition.schema(), definition.source()).stream()
          .flatMap(fragment -> fragment.fields().stream())
          .filter(FieldMapping::isConstant)
          .map(FieldMapping::getField)
          .toList();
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
    return createShard(recorded);
  }

  private Shard createShard(SourceDefinition definition) {
    Map<String, Object> options = new HashMap<>(shard.source().store().options());
    options.keySet().removeAll(SourceDefinition.MAPPING_OPTIONS);
    options.putAll(definition.getMappingOptions());
    return new Shard(shard.index(), definition.withOptions(options).source(), shard.number());
  }

  /** Reads the recorded views' rows under the mapping that has written them, and the edited one. */
  private @Nullable String compareDatabases(@Nullable SourceDefinition pending) {
    if (pending != null && !exists(pending, SourceDefinition.of(schema, shard.source()))) {
      return null;
    }
    SourceDefinition writer = pending == null ? recorded : pending;
    StoreProvider provider = StoreProvider.forSource(shard.source());
    Store before;
    try {
      before = provider.openReadOnly(writer.schema(), createShard(writer));
    } catch (DocfedException e) {
      throwIfUnreachable(e);
      // The owner has renamed a table or a column, and the store verifies its rows after such DDL.
      return hasTimeZone() && !hasSameOption("time_zone") ? "time_zone together with a name" : null;
    }
    try (before;
        Store after = provider.openReadOnly(schema, shard)) {
      for (FragmentView view : recorded.source().views()) {
        if (!hasSameRows(before, after, view)) {
          return "the rows of " + view.fragment();
        }
      }
      return null;
    } catch (DocfedException e) {
      throwIfUnreachable(e);
      return "rows, which it cannot read; `docfed config check --values` names them";
    }
  }

  private static void throwIfUnreachable(DocfedException failure) {
    if (failure.getCode() != ErrorCode.SOURCE_ERROR) {
      throw failure;
    }
  }

  private boolean hasSameRows(Store before, Store after, FragmentView view) {
    RowProjection projection =
        new RowProjection(
            new Atom(view.fragment(), view.selection()),
            view.fields().stream().filter(field -> !field.equals(Schema.VERSION_FIELD)).toList(),
            Integer.MAX_VALUE);
    for (IdRange range = IdRange.ALL; ; ) {
      Subquery.Find find =
          new Subquery.Find(
              Selection.of(projection.atom()).withRange(range),
              Order.IDENTITY_ASCENDING,
              PAGE_SIZE,
              List.of());
      ReadOptions latest = ReadOptions.createLatest(deadline);
      IdList union = before.find(find, latest).ids().union(after.find(find, latest).ids());
      if (union.isEmpty()) {
        return true;
      }
      IdList ids = union.limit(PAGE_SIZE, false);
      Map<DocumentId, HashCode> expected = hashRows(before, projection, ids);
      Map<DocumentId, HashCode> actual = hashRows(after, projection, ids);
      IdList suspects =
          ids.select(i -> !Objects.equals(expected.get(ids.get(i)), actual.get(ids.get(i))));
      if (suspects.toList().stream().anyMatch(id -> isDifferent(before, after, projection, id))) {
        return false;
      }
      range = IdRange.above(ids.getLast());
    }
  }

  /** Repeats the comparison while an amendment changes the document between the reads. */
  private boolean isDifferent(Store before, Store after, RowProjection projection, DocumentId id) {
    Map<DocumentId, HashCode> expected = hashRows(before, projection, IdList.of(id));
    while (!expected.equals(hashRows(after, projection, IdList.of(id)))) {
      Map<DocumentId, HashCode> current = hashRows(before, projection, IdList.of(id));
      if (current.equals(expected)) {
        return true;
      }
      expected = current;
    }
    return false;
  }

  /** Returns a hash for each of the documents that has rows. */
  private Map<DocumentId, HashCode> hashRows(Store store, RowProjection projection, IdList ids) {
    Map<DocumentId, HashCode> hashes = new HashMap<>();
    FetchResult page = fetchRows(store, projection, ids, null);
    for (int index = 0; index < page.getIds().size(); index++) {
      DocumentId id = page.getIds().get(index);
      Hasher hasher = Hashing.murmur3_128().newHasher();
      Object lastKey = null;
      FetchResult block = page;
      for (int blockIndex = index; blockIndex < block.getIds().size(); blockIndex = 0) {
        for (Row row : block.readRows(blockIndex, 0, projection)) {
          hasher.putBytes(Codecs.encode(row::write));
          lastKey = projection.getFragment().isHeader() ? null : row.getKey();
        }
        if (block.getRowCount(blockIndex, 0) >= block.getTotalCount(blockIndex, 0)) {
          break;
        }
        block = fetchRows(store, projection, IdList.of(id), lastKey);
      }
      if (page.getTotalCount(index, 0) > 0) {
        hashes.put(id, hasher.hash());
      }
    }
    return hashes;
  }

  private FetchResult fetchRows(
      Store store, RowProjection projection, IdList ids, @Nullable Object afterKey) {
    return store.fetch(
        new Subquery.Fetch(ids, List.of(projection), afterKey, MAX_FETCH_BYTES),
        ReadOptions.createLatest(deadline));
  }
}

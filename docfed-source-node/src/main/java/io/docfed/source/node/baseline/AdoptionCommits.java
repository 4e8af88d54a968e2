package io.docfed.source.node.baseline;

import com.google.common.hash.Hashing;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.IdRange;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import io.docfed.source.node.baseline.ValueChecksum.Scope;
import io.docfed.source.node.lifecycle.NodeState;
import io.docfed.source.node.migration.SourceRecords;
import io.docfed.source.node.storage.ShardData;
import io.docfed.source.node.storage.ShardStorage;
import io.docfed.source.wire.SourceDefinition;
import io.docfed.source.wire.SourceViews;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Records the existing values that an external shard adopts after its first rows: those of an
 * appended field or collection, and those of the rows that a wider selection adds. The log holds
 * only their checksum, in a baseline, and a store passes that commit only if it has them.
 * Thread-safe.
 */
public final class AdoptionCommits {
  private static final String IMPORT_ID_PREFIX = "adopt-";

  /** The name of the commit with the values that a release of format 1 has adopted. */
  public static final String UPGRADE_NAME = "upgrade";

  /** Precedes the id of each import that has committed. */
  private static final String RECORDED_PREFIX = CommitLog.WRITE_ONCE_PREFIX + "adoption-commits/";

  /**
   * The checksum that an open store had for an import. Each retry would otherwise scan it again.
   */
  private record Scan(ShardData data, String importId, long checksum) {}

  /** An edit that selects further rows. No write changes them before they are recorded. */
  private record Widening(SourceViews before, SourceViews after) {
    boolean addsRow(Fragment fragment, Row row) {
      return before.rejectsRow(fragment.index(), row) && !after.rejectsRow(fragment.index(), row);
    }

    /** Returns all fields of the fragments whose selection has become wider. */
    List<Field> listAffectedFields() {
      return listFields(
          after.views().stream()
              .filter(
                  view ->
                      !before.coversRows(view)
                          && before.views().stream()
                              .anyMatch(old -> old.fragment().index() == view.fragment().index()))
              .toList());
    }

    void write(ByteWriter output) {
      output.writeByteArray(before.encode());
      output.writeByteArray(after.encode());
    }
  }

  private final Schema schema;
  private final Shard shard;
  private final CommitLog log;
  private final NodeState state;
  private final ShardStorage storage;
  private final AdoptionPoll poll;
  private volatile @Nullable Scan lastScan;

  public AdoptionCommits(
      Schema schema,
      Shard shard,
      CommitLog log,
      NodeState state,
      ShardStorage storage,
      AdoptionPoll poll) {
    this.schema = schema;
    this.shard = shard;
    this.log = log;
    this.state = state;
    this.storage = storage;
    this.poll = poll;
  }

  public static boolean isAdoption(Commit.Baseline commit) {
    return commit.baselineId().startsWith(IMPORT_ID_PREFIX);
  }

  /** Returns the fields of a managed external source that its registered views lack. */
  public static List<Field> listAppendedFields(Source source, @Nullable SourceViews registered) {
    if (registered == null
        || source.readOnly()
        || !source.store().getProperties().hasExternalDatabase()) {
      return List.of();
    }
    List<Field> fields = new ArrayList<>(listFields(source.views()));
    fields.removeAll(listFields(registered.views()));
    return fields;
  }

  public static List<Field> listFields(List<FragmentView> views) {
    return views.stream()
        .flatMap(view -> view.fields().stream())
        .filter(field -> !field.equals(Schema.VERSION_FIELD))
        .toList();
  }

  /**
   * Returns whether {@code next} may show values of a managed database that {@code recorded} does
   * not.
   */
  public static boolean showsFurtherValues(SourceDefinition recorded, SourceDefinition next) {
    return !SourceViews.of(recorded.source()).coversViews(SourceViews.of(next.source()))
        || !MappingChange.listReplacedConstants(recorded, next).isEmpty();
  }

  /**
   * Records this shard's values of the appended fields, the replaced constants and the newly
   * selected rows, or returns false to be called again. No replica may accept a write until then.
   *
   * @param recorded the definition whose values are recorded, over the current schema
   */
  public boolean tryRecordEdit(SourceDefinition recorded, Deadline deadline) {
    Source source = shard.source();
    SourceViews views = SourceViews.of(recorded.source());
    Widening widening = new Widening(views, SourceViews.of(source));
    return tryRecordValues("", listAppendedFields(source, views), null, deadline)
        && tryRecordValues(
            "constant-",
            MappingChange.listReplacedConstants(recorded, SourceDefinition.of(schema, source)),
            null,
            deadline)
        && (storage.call(data -> data.store.refusesUnselectedRows())
            || tryRecordValues("", widening.listAffectedFields(), widening, deadline));
  }

  private boolean tryRecordValues(
      String namePrefix, List<Field> fields, @Nullable Widening widening, Deadline deadline) {
    if (fields.isEmpty()) {
      return true;
    }
    ByteWriter description = encodeFields(fields);
    if (widening != null) {
      widening.write(description);
    }
    String name = namePrefix + Hashing.farmHashFingerprint64().hashBytes(description.toByteArray());
    if (!isRecorded(shard, name, log.readMetadata(deadline))) {
      if (!state.isReady()) {
        return false;
      }

      state.awaitCommit(log.readSnapshot(deadline).getLastCommit(shard), deadline);
      String importId = formatImportId(shard, name);
      SourceViews views = SourceViews.of(shard.source());
      if (storage.call(data -> scanStore(data, importId, fields, views, widening, deadline)) != 0) {
        storage
            .call(data -> RowCounts.countRows(data.store, shard.source(), deadline))
            .writeTo(log, importId, deadline);
      } else if (poll.findRefusal(importId) != null) {
        return false;
      }
      commitChecksum(name, fields, views, widening, deadline);
    }
    return true;
  }

  /** Returns false once this node's scan for the import has found no value. */
  public boolean mayHaveValues(String importId) {
    Scan scan = lastScan;
    return scan == null || !scan.importId().equals(importId) || scan.checksum() != 0;
  }

  /** Returns the source's earlier views that lack some of its fields. */
  public List<List<FragmentView>> listEarlierViews(Map<String, byte[]> metadata) {
    return Stream.concat(
            SourceRecords.listViews(schema, shard.source(), metadata).stream(),
            state.getHistory().listEarlierViews().stream())
        .filter(views -> !listAppendedFields(shard.source(), views).isEmpty())
        .map(SourceViews::views)
        .toList();
  }

  /** Commits the checksum of the fields in all rows that the views select. */
  public void commitValues(String name, List<Field> fields, SourceViews views, Deadline deadline) {
    commitChecksum(name, fields, views, null, deadline);
  }

  public static boolean isRecorded(Shard recorder, String name, Map<String, byte[]> metadata) {
    return metadata.containsKey(RECORDED_PREFIX + formatImportId(recorder, name));
  }

  public static String formatImportId(Shard recorder, String name) {
    return IMPORT_ID_PREFIX + recorder.getName() + "-" + name;
  }

  /** The manifest ends with the widening, or else with the views that select the summed rows. */
  private void commitChecksum(
      String name,
      List<Field> fields,
      SourceViews views,
      @Nullable Widening widening,
      Deadline deadline) {
    String importId = formatImportId(shard, name);
    ByteWriter manifest = encodeFields(fields);
    manifest.writeSignedVarLong(
        storage.call(data -> scanStore(data, importId, fields, views, widening, deadline)));
    if (widening != null) {
      widening.write(manifest);
    } else {
      manifest.writeByteArray(views.encode());
    }
    // The import adds no id, so no commit can conflict with it.
    var _ =
        log.commitBaseline(
            importId,
            Long.MAX_VALUE,
            shard.getName(),
            manifest.toByteArray(),
            IdRange.empty(schema.identityType()),
            _ -> false,
            deadline);
    log.putMetadata(RECORDED_PREFIX + importId, new byte[1], deadline);
  }

  private static ByteWriter encodeFields(List<Field> fields) {
    ByteWriter output = new ByteWriter();
    output.writeVarLong(fields.size());
    for (Field field : fields) {
      output.writeVarLong(field.fragmentIndex());
      output.writeVarLong(field.index());
    }
    return output;
  }

  private boolean isWithdrawn(Commit.Baseline commit, Deadline deadline) {
    return SourceRecords.isWithdrawn(
        shard.source(), commit.baselineId(), () -> log.readMetadata(deadline));
  }

  /** Returns whether the commit's checksum still applies, and covers any value but NULL. */
  public boolean recordsValues(Commit.Baseline commit, Deadline deadline) {
    return coversValues(commit) && !isWithdrawn(commit, deadline);
  }

  /**
   * Returns whether the checksum of an {@linkplain #isAdoption adoption} covers any value but NULL.
   */
  public static boolean coversValues(Commit.Baseline commit) {
    ByteReader manifest = new ByteReader(commit.manifest());
    for (int indexCount = 2 * manifest.readVarInt(); indexCount > 0; indexCount--) {
      var _ = manifest.readVarInt();
    }
    return manifest.readSignedVarLong() != 0;
  }

  /** Returns the fields that the commit has recorded as NULL in every row. */
  List<Field> listEmptyFields(Commit.Baseline commit, Deadline deadline) {
    ByteReader manifest = new ByteReader(commit.manifest());
    int fieldCount = manifest.readVarInt();
    List<Field> fields = readFields(shard.source(), manifest, fieldCount);
    long checksum = manifest.readSignedVarLong();
    if (manifest.getRemaining() > 0) {
      var _ = manifest.readByteArray();
    }
    boolean isWidening = manifest.getRemaining() > 0;
    return checksum != 0
            || isWidening
            || fields.size() < fieldCount
            || isWithdrawn(commit, deadline)
        ? List.of()
        : fields;
  }

  /** Omits the fields that the source's views lack. */
  public static List<Field> readFields(Source source, ByteReader manifest, int fieldCount) {
    List<Field> fields = new ArrayList<>();
    for (int i = 0; i < fieldCount; i++) {
      int fragmentIndex = manifest.readVarInt();
      int fieldIndex = manifest.readVarInt();
      listFields(source.views()).stream()
          .filter(field -> field.fragmentIndex() == fragmentIndex && field.index() == fieldIndex)
          .forEach(fields::add);
    }
    return fields;
  }

  /** Returns whether the store, which has applied every earlier commit, has the recorded values. */
  public boolean hasValues(ShardData data, Commit.Baseline commit, Deadline deadline) {
    ByteReader manifest = new ByteReader(commit.manifest());
    int fieldCount = manifest.readVarInt();
    List<Field> fields = readFields(shard.source(), manifest, fieldCount);
    long checksum = manifest.readSignedVarLong();
    // A field has been dropped since.
    if (fields.size() < fieldCount) {
      return true;
    }
    SourceViews views =
        manifest.getRemaining() > 0 ? SourceViews.decode(schema, manifest.readByteArray()) : null;
    Widening widening = null;
    if (manifest.getRemaining() > 0) {
      SourceViews after = SourceViews.decode(schema, manifest.readByteArray());
      if (views == null || after == null || !SourceViews.of(shard.source()).coversViews(after)) {
        return true;
      }
      widening = new Widening(views, after);
    }
    return scanStore(data, commit.baselineId(), fields, views, widening, deadline) == checksum
        || isWithdrawn(commit, deadline);
  }

  /**
   * Excludes the rows that were selected after {@code views}. The upgrade's import also excludes
   * the rows without a header, which the backups and copies of earlier releases omit, unless they
   * may be visible.
   */
  private Scope createScope(String importId, @Nullable SourceViews views) {
    SourceViews current = SourceViews.of(shard.source());
    boolean isWidened =
        views != null
            && current.coversViews(views)
            && !new Widening(views, current).listAffectedFields().isEmpty();
    return new Scope(
        isWidened ? Objects.requireNonNull(views).views() : List.of(),
        importId.equals(formatImportId(shard, UPGRADE_NAME))
            && views != null
            && views.views().getFirst().listsAllDocuments());
  }

  @SuppressWarnings("ReferenceEquality") // Reopening the store creates another instance.
  private long scanStore(
      ShardData data,
      String importId,
      List<Field> fields,
      @Nullable SourceViews views,
      @Nullable Widening widening,
      Deadline deadline) {
    Scan scan = lastScan;
    if (scan == null || scan.data() != data || !scan.importId().equals(importId)) {
      scan =
          new Scan(
              data,
              importId,
              ValueChecksum.compute(
                  data.store,
                  shard.source(),
                  fields,
                  widening == null ? createScope(importId, views) : Scope.ALL,
                  widening == null ? (_, _) -> true : widening::addsRow,
                  deadline));
      lastScan = scan;
    }
    return scan.checksum();
  }
}

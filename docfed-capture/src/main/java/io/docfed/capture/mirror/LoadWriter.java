package io.docfed.capture.mirror;

import static java.util.Objects.requireNonNull;

import io.docfed.capture.CaptureEnvironment;
import io.docfed.capture.batch.Batch;
import io.docfed.commitlog.protocol.CommitRecord;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Shard;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.Codecs;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.source.capture.LoadTasks;
import io.docfed.source.client.ShardImport;
import io.docfed.source.store.BulkLoad;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stages the first rows of an empty mirror as an import, which builds its segments directly. The
 * log gets no copy of them, because the database has one.
 */
public final class LoadWriter {
  private static final Logger LOG = LoggerFactory.getLogger(LoadWriter.class);

  private final CaptureEnvironment environment;
  private final String importId =
      "load-" + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
  private final Map<Shard, ShardImport> loads = new ConcurrentHashMap<>();
  private final List<RangeWriter> writers = new ArrayList<>();
  private final Thread renewer = Thread.ofVirtual().name("load-lease").start(this::renewLeases);

  public LoadWriter(CaptureEnvironment environment) {
    this.environment = environment;
  }

  /** Stages a full scan, with one thread for each of several id ranges. */
  public BatchComparison.Result stageBatch(Batch batch, BatchComparison.State state) {
    List<Supplier<BatchComparison.Result>> tasks = new ArrayList<>();
    for (IdRange range : batch.splitIds(environment.limits().loadThreadCount())) {
      RangeWriter writer = new RangeWriter();
      writers.add(writer);
      tasks.add(
          () -> {
            BatchComparison.Result result =
                new BatchComparison(
                        environment,
                        batch,
                        range,
                        new MirrorReader(environment),
                        writer,
                        state,
                        false,
                        IdList.EMPTY)
                    .compareRows();
            if (result.incompleteIds().isEmpty()) {
              writer.finishLoads();
            }
            return result;
          });
    }
    return LoadTasks.callAll(environment.limits().loadExecutor(), tasks).stream()
        .reduce(BatchComparison.Result::merge)
        .orElseThrow();
  }

  /** Assembles the documents of one range, and streams them to their shards. */
  private final class RangeWriter implements ChangeSink {
    private final Map<Shard, BulkLoad> loadsByShard = new HashMap<>();
    private List<List<Row>> rowsByFragment = List.of();
    private @Nullable DocumentId firstId;
    private @Nullable DocumentId currentId;

    @Override
    public void addChange(DocumentId id, RowChange change, long checkedSnapshot) {
      if (change.before() != null) {
        throw new DocfedException(
            ErrorCode.VERSION_CONFLICT, "another node has loaded " + environment.source());
      }
      if (!id.equals(currentId)) {
        finishDocument();
        firstId = firstId == null ? id : firstId;
        currentId = id;
        rowsByFragment =
            new ArrayList<>(
                Collections.nCopies(
                    environment.federation().getSchema().fragmentIndexCount(), List.of()));
      }
      if (rowsByFragment.get(change.fragmentIndex()).isEmpty()) {
        rowsByFragment.set(change.fragmentIndex(), new CompactRows());
      }
      Row row = requireNonNull(change.after());
      // The import's commit assigns the version.
      rowsByFragment
          .get(change.fragmentIndex())
          .add(
              change.fragmentIndex() == Schema.HEADER_INDEX && row.get(Schema.VERSION_FIELD) != null
                  ? row.with(Schema.VERSION_FIELD, 0L)
                  : row);
    }

    private void finishDocument() {
      if (currentId != null) {
        loadsByShard
            .computeIfAbsent(
                environment.federation().getShard(environment.source(), currentId),
                LoadWriter.this::beginLoad)
            .add(new Document(currentId, rowsByFragment));
      }
    }

    void finishLoads() {
      finishDocument();
      loadsByShard.values().forEach(BulkLoad::finish);
    }
  }

  private BulkLoad beginLoad(Shard shard) {
    return loads
        .computeIfAbsent(
            shard,
            _ -> environment.importTarget().beginImport(shard, importId, environment.lifetime()))
        .beginLoad();
  }

  private void renewLeases() {
    try {
      while (true) {
        Thread.sleep(ShardImport.RENEWAL_INTERVAL);
        loads.values().forEach(ShardImport::renewLease);
      }
    } catch (InterruptedException _) {
      // The load has ended.
    }
  }

  /**
   * Makes the staged data durable, and returns the record of its commit, or null if it is empty.
   */
  public CommitRecord.@Nullable Body finish() {
    IdRange idBounds =
        writers.stream()
            .filter(writer -> writer.firstId != null)
            .map(
                writer ->
                    IdRange.closed(
                        requireNonNull(writer.firstId), requireNonNull(writer.currentId)))
            .reduce(IdRange::span)
            .orElse(null);
    Map<String, byte[]> manifests = new TreeMap<>();
    loads.forEach((shard, load) -> manifests.put(shard.getName(), load.finish()));
    return idBounds == null ? null : new CommitRecord.Import(importId, manifests, idBounds);
  }

  /** Releases resources, and deletes the staged data unless it has been committed. */
  public void close(boolean isCommitted) {
    renewer.interrupt();
    try {
      writers.forEach(writer -> writer.loadsByShard.values().forEach(BulkLoad::close));
      if (!isCommitted
          && !loads.isEmpty()
          && environment.log().abandonImport(importId, environment.lifetime()) == 0) {
        loads.values().forEach(ShardImport::discard);
      }
    } catch (DocfedException e) {
      LOG.debug(
          "The nodes will discard import {} when its lease ends: {}", importId, e.getMessage());
    }
  }

  /**
   * The items of a document. Those after the first few are kept encoded, at a sixth of the size.
   */
  private static final class CompactRows extends AbstractList<Row> {
    private static final int MAX_DECODED_COUNT = 1024;

    private final List<Row> decoded = new ArrayList<>();
    private final List<byte[]> encoded = new ArrayList<>();

    @Override
    public boolean add(Row row) {
      return decoded.size() < MAX_DECODED_COUNT
          ? decoded.add(row)
          : encoded.add(Codecs.encode(row::write));
    }

    @Override
    public Row get(int index) {
      return index < MAX_DECODED_COUNT
          ? decoded.get(index)
          : Row.read(new ByteReader(encoded.get(index - MAX_DECODED_COUNT)));
    }

    @Override
    public int size() {
      return decoded.size() + encoded.size();
    }
  }
}

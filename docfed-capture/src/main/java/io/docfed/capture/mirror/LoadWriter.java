package io.docfed.capture.mirror;

import static java.util.Objects.requireNonNull;

import io.docfed.capture.CaptureEnvironment;
import io.docfed.commitlog.protocol.CommitRecord;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Shard;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdRange;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.Codecs;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.source.client.LoggedLoad;
import io.docfed.source.client.ShardImport;
import io.docfed.source.store.BulkLoad;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stages the first rows of an empty mirror as an import, which builds its segments directly. */
public final class LoadWriter implements ChangeSink {
  private static final Logger LOG = LoggerFactory.getLogger(LoadWriter.class);

  private record ShardLoad(ShardImport part, BulkLoad load) {}

  private final CaptureEnvironment environment;
  private final String importId =
      "load-" + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
  private final Map<Shard, ShardLoad> loads = new ConcurrentHashMap<>();
  private final Thread renewer = Thread.ofVirtual().name("load-lease").start(this::renewLeases);
  private List<List<Row>> rowsByFragment = List.of();
  private @Nullable DocumentId firstId;
  private @Nullable DocumentId currentId;

  public LoadWriter(CaptureEnvironment environment) {
    this.environment = environment;
  }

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
      Shard shard = environment.federation().getShard(environment.source(), currentId);
      ShardLoad load = loads.get(shard);
      if (load == null) {
        load = beginLoad(shard);
        loads.put(shard, load);
      }
      load.load().add(new Document(currentId, rowsByFragment));
    }
  }

  private ShardLoad beginLoad(Shard shard) {
    ShardImport part =
        environment.importTarget().beginImport(shard, importId, environment.lifetime());
    BulkLoad load = part.beginLoad();
    return new ShardLoad(
        part,
        LoggedLoad.isNeeded(shard, part.getReplicaCount())
            ? new LoggedLoad(load, environment.log(), importId, shard, environment.lifetime())
            : load);
  }

  private void renewLeases() {
    try {
      while (true) {
        Thread.sleep(ShardImport.RENEWAL_INTERVAL);
        loads.values().forEach(load -> load.part().renewLease());
        renewLogLease();
      }
    } catch (InterruptedException _) {
      // The load has ended.
    }
  }

  private void renewLogLease() {
    try {
      if (loads.values().stream().anyMatch(load -> load.load() instanceof LoggedLoad)) {
        environment.log().renewImportLease(importId, Deadline.after(ShardImport.RENEWAL_INTERVAL));
      }
    } catch (DocfedException _) {
      // If the log has abandoned the import, its next chunk or its commit fails.
    }
  }

  @Override
  public CommitRecord.@Nullable Body finish() {
    finishDocument();
    if (firstId == null) {
      return null;
    }
    IdRange idBounds = IdRange.closed(firstId, requireNonNull(currentId));
    Map<String, byte[]> manifests = new TreeMap<>();
    loads.forEach(
        (shard, load) -> {
          load.load().finish();
          byte[] manifest = load.part().finish();
          manifests.put(
              shard.getName(),
              load.load() instanceof LoggedLoad logged ? logged.getManifest() : manifest);
        });
    return new CommitRecord.Import(importId, manifests, idBounds);
  }

  @Override
  public void close(boolean isCommitted) {
    renewer.interrupt();
    try {
      loads.values().forEach(load -> load.load().close());
      if (!isCommitted
          && !loads.isEmpty()
          && environment.log().abandonImport(importId, environment.lifetime()) == 0) {
        loads.values().forEach(load -> load.part().discard());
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

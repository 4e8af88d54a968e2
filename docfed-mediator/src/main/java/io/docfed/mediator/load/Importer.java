package io.docfed.mediator.load;

import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.ImportedIds;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.json.DocumentParser;
import io.docfed.model.json.DocumentValidator;
import io.docfed.model.load.DocumentGenerator;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Document;
import io.docfed.source.client.ResumableImports;
import io.docfed.source.client.ShardWriter;
import io.docfed.source.client.SourceClient;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Imports documents into a running cluster, all or nothing. Documents are staged invisibly at their
 * shards and made durable there, and one entry in the commit log then makes them all visible. An
 * import that fails with a DefinitionChangedException has had no effect.
 */
public final class Importer {
  private static final int ID_BATCH_SIZE = 1 << 16;
  private static final int MAX_PARSER_THREADS = 16;
  private static final long MAX_PENDING_BYTES = 48 << 20;
  private static final int MAX_GENERATION_ATTEMPTS = 12;
  private static final Logger LOG = LoggerFactory.getLogger(Importer.class);

  private final Federation federation;
  private final ShardWriter writer;
  private final CommitLog log;
  private final Path temporaryDirectory;
  private final Deadline deadline;
  private final StoredIds storedIds;
  private final Consumer<String> progress;
  private Consumer<String> importIdListener = _ -> {};
  private ViewImport.Factory views = (_, _) -> ViewImport.NONE;

  /**
   * A committed import.
   *
   * @param snapshot the first snapshot that shows the documents
   * @param shards the shards that received any
   */
  public record Result(long documentCount, long snapshot, List<Shard> shards) {}

  /**
   * Creates an importer that sorts in {@code temporaryDirectory} and describes its work to {@code
   * progress}, from any thread.
   */
  public Importer(
      Federation federation,
      SourceClient sources,
      ShardWriter writer,
      CommitLog log,
      Path temporaryDirectory,
      Deadline deadline,
      Consumer<String> progress) {
    this.federation = federation;
    this.writer = writer;
    this.log = log;
    this.temporaryDirectory = temporaryDirectory;
    this.deadline = deadline;
    this.progress = progress;
    storedIds = new StoredIds(federation, sources, log, deadline);
  }

  /** The listener gets each import's id before anything is staged under it. */
  public void setImportIdListener(Consumer<String> listener) {
    importIdListener = listener;
  }

  /** Makes the imports of files stage their documents at the materialized views too. */
  public void setViews(ViewImport.Factory factory) {
    views = factory;
  }

  /**
   * Imports JSON Lines, which may be gzipped, and closes the stream. Errors name {@code fileName}
   * and the line.
   */
  public Result importJsonLines(String fileName, InputStream stream) throws IOException {
    try (DocumentInput input =
        new JsonLinesInput(fileName, stream, new DocumentParser(federation))) {
      return importDocuments(input);
    }
  }

  /** Imports one CSV file for the header and one for each collection that has items. */
  public Result importCsv(List<Path> files, CsvOptions options) throws IOException {
    try (CsvInput input = new CsvInput(federation, temporaryDirectory)) {
      input.readFiles(files, options, progress);
      return importDocuments(input);
    }
  }

  /**
   * Has every node compute its own shard of a data set. After a failure, another call with the same
   * arguments keeps the shards that were complete.
   */
  public Result importGenerated(String generatorName, Map<String, String> parameters) {
    DocumentGenerator generator = DocumentGenerator.getByName(generatorName);
    long documentCount = generator.countDocuments(parameters);
    generator
        .sampleDocuments(federation.getSchema(), parameters, 100)
        .forEach(new DocumentValidator(federation)::checkDocument);
    IdRange range = IdRange.closed(DocumentId.of(1), DocumentId.of(documentCount));
    long checkedSnapshot = log.readSnapshot(deadline).number();
    StoredIds.Match stored = storedIds.findAny(range);
    if (stored != null) {
      throw new DocfedException(
          ErrorCode.ALREADY_EXISTS, describeId(stored.id()) + " " + describeMatch(stored));
    }
    // A part that was staged under another layout has other rows.
    String importId =
        ResumableImports.resolveId(
            log, generatorName + new TreeMap<>(parameters) + describeLayout(), deadline);
    List<Shard> shards =
        federation.getShards().stream().filter(shard -> shard.source().isManaged()).toList();
    long number;
    StagedImport staged = beginImport(importId, ViewImport.NONE);
    try (staged) {
      generateShards(staged, shards, generatorName, parameters);
      number = staged.commit(checkedSnapshot, range, range::contains);
    } catch (DocfedException e) {
      throw staged.explainFailure(e);
    }
    try {
      ResumableImports.removeId(log, importId);
    } catch (DocfedException e) {
      LOG.warn(
          "import {} has committed, but stays listed as resumable: {}", importId, e.getMessage());
    }
    if (number <= checkedSnapshot) {
      throw new DocfedException(
          ErrorCode.VERSION_CONFLICT,
          "the import had committed earlier, as snapshot " + number + ": run it again");
    }
    return new Result(documentCount, number, shards);
  }

  private StagedImport beginImport(String importId, ViewImport viewImport) {
    importIdListener.accept(importId);
    return new StagedImport(federation, writer, log, importId, viewImport, deadline);
  }

  private void generateShards(
      StagedImport staged,
      List<Shard> shards,
      String generatorName,
      Map<String, String> parameters) {
    Map<Shard, Long> stagedCounts = new ConcurrentHashMap<>();
    AtomicInteger finishedCount = new AtomicInteger();
    runForEach(
        shards,
        shard -> {
          for (int attempt = 1; ; attempt++) {
            try {
              staged
                  .restartPart(shard)
                  .generate(
                      generatorName,
                      parameters,
                      count -> {
                        stagedCounts.put(shard, count);
                        long total =
                            stagedCounts.values().stream().mapToLong(Long::longValue).sum();
                        progress.accept(
                            String.format(
                                Locale.ROOT,
                                "%,d fragments staged, %d of %d shards complete",
                                total,
                                finishedCount.get(),
                                shards.size()));
                      });
              staged.finishShard(shard);
              finishedCount.incrementAndGet();
              return;
            } catch (DocfedException e) {
              if (staged.explainFailure(e).getCode() != ErrorCode.SOURCE_UNREACHABLE
                  || attempt == MAX_GENERATION_ATTEMPTS) {
                throw e;
              }
              LOG.warn("generating shard {} again: {}", shard, e.getMessage());
              Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(2L * attempt));
            }
          }
        });
  }

  private List<String> describeLayout() {
    return federation.getShards().stream()
        .map(shard -> shard + " " + shard.getIdRange() + " " + shard.source().views())
        .toList();
  }

  private Result importDocuments(DocumentInput input) throws IOException {
    String importId = ImportedIds.createImportId();
    StagedImport staged = beginImport(importId, views.beginImport(importId, deadline));
    try (staged;
        ImportEntries entries = new ImportEntries(temporaryDirectory);
        IdIndex ids = new IdIndex(temporaryDirectory)) {
      long documentCount = stageDocuments(input, staged, entries);
      long checkedSnapshot = log.readSnapshot(deadline).number();
      if (documentCount == 0) {
        return new Result(0, checkedSnapshot, List.of());
      }
      IdRange idBounds = checkIdsAreNew(entries.sortEntries(), ids, input.getFileName());
      progress.accept(
          String.format(Locale.ROOT, "%,d documents read, building indexes", documentCount));
      List<Runnable> tasks = new ArrayList<>();
      staged.listShards().forEach(shard -> tasks.add(() -> staged.finishShard(shard)));
      tasks.add(() -> staged.uploadIds(ids.iterateIds(), documentCount));
      tasks.add(staged::finishViews);
      runForEach(tasks, Runnable::run);
      return new Result(
          documentCount,
          staged.commit(checkedSnapshot, idBounds, ids::contains),
          staged.listShards());
    } catch (DocfedException e) {
      throw staged.explainFailure(e);
    } finally {
      staged.discardUnlessCommitted();
    }
  }

  /** Batches are awaited in input order, so the error that is reported is the first in the file. */
  private long stageDocuments(DocumentInput input, StagedImport staged, ImportEntries entries)
      throws IOException {
    record PendingBatch(Future<?> task, int byteCount) {}
    AtomicLong documentCount = new AtomicLong();
    Deque<PendingBatch> pending = new ArrayDeque<>();
    long pendingBytes = 0;
    try (ExecutorService parsers =
        Executors.newFixedThreadPool(
            Math.min(MAX_PARSER_THREADS, Runtime.getRuntime().availableProcessors()))) {
      try {
        for (DocumentInput.Batch next = input.readBatch(); next != null; next = input.readBatch()) {
          DocumentInput.Batch batch = next;
          Runnable task =
              () ->
                  batch.parseDocuments(
                      (document, line) -> {
                        staged.addDocument(document, new Location(input.getFileName(), line));
                        entries.add(
                            new ImportEntries.Entry(
                                document.id(),
                                Schema.HEADER_INDEX,
                                line,
                                encodeFragments(document)));
                        documentCount.incrementAndGet();
                      });
          pending.add(new PendingBatch(parsers.submit(task), batch.getByteCount()));
          for (pendingBytes += batch.getByteCount();
              pendingBytes > MAX_PENDING_BYTES;
              pendingBytes -= pending.remove().byteCount()) {
            awaitTask(pending.element().task());
          }
          deadline.check();
          progress.accept(String.format(Locale.ROOT, "%,d documents read", documentCount.get()));
        }
        pending.forEach(entry -> awaitTask(entry.task()));
      } finally {
        pending.forEach(entry -> entry.task().cancel(false));
      }
    }
    return documentCount.get();
  }

  /** Adds the ids to the index, and returns their bounds. */
  private IdRange checkIdsAreNew(
      Iterator<ImportEntries.Entry> entries, IdIndex ids, String fileName) throws IOException {
    IdRange idBounds = IdRange.empty(federation.getSchema().identityType());
    ImportEntries.Entry previous = null;
    while (entries.hasNext()) {
      List<ImportEntries.Entry> batchEntries =
          ImmutableList.copyOf(Iterators.limit(entries, ID_BATCH_SIZE));
      Map<BitSet, IdList.Builder> batch = new HashMap<>();
      for (ImportEntries.Entry entry : batchEntries) {
        if (previous != null && previous.id().equals(entry.id())) {
          throw new Location(fileName, entry.line())
              .createError(
                  "duplicate "
                      + describeId(entry.id())
                      + ", which is also on line "
                      + previous.line());
        }
        batch
            .computeIfAbsent(BitSet.valueOf(entry.value()), _ -> new IdList.Builder(1024))
            .add(entry.id());
        previous = entry;
      }
      Map<BitSet, IdList> idsByFragments =
          Map.copyOf(Maps.transformValues(batch, IdList.Builder::build));
      for (IdList batchIds : idsByFragments.values()) {
        idBounds = idBounds.span(batchIds.getRange());
      }
      StoredIds.Match stored = storedIds.findAny(idsByFragments);
      if (stored != null) {
        long line = Iterables.find(batchEntries, entry -> entry.id().equals(stored.id())).line();
        throw new Location(fileName, line)
            .createError(
                ErrorCode.ALREADY_EXISTS,
                "duplicate " + describeId(stored.id()) + ", which " + describeMatch(stored));
      }
      ids.appendIds(Lists.transform(batchEntries, ImportEntries.Entry::id));
    }
    return idBounds;
  }

  /** Returns the {@link BitSet} of the indexes of the fragments that have rows. */
  private static byte[] encodeFragments(Document document) {
    BitSet fragments = new BitSet();
    for (int index = 0; index < document.rowsByFragment().size(); index++) {
      fragments.set(index, !document.rowsByFragment().get(index).isEmpty());
    }
    return fragments.toByteArray();
  }

  private String describeMatch(StoredIds.Match match) {
    return match.source().hasOwnerRows() || !storedIds.isRoot(match.source())
        ? "is already stored: source %s has rows of it, with or without a header"
            .formatted(match.source())
        : "is already stored";
  }

  private String describeId(DocumentId id) {
    return federation.getSchema().identityName() + " " + id;
  }

  private static <T> void runForEach(List<T> inputs, Consumer<T> action) {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      inputs.stream()
          .map(input -> executor.submit(() -> action.accept(input)))
          .toList()
          .forEach(Importer::awaitTask);
    }
  }

  private static void awaitTask(Future<?> task) {
    try {
      Uninterruptibles.getUninterruptibly(task);
    } catch (ExecutionException e) {
      Throwables.throwIfUnchecked(Objects.requireNonNull(e.getCause()));
      throw new IllegalStateException(e);
    }
  }
}

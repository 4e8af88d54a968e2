package io.docfed.view.storage;

import com.google.common.collect.Lists;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.MaterializedView;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.storage.DurableFiles;
import io.docfed.view.PinnedSlice;
import io.docfed.view.ViewRead;
import io.docfed.view.ViewReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The slices of one view in this process, and their directory. Thread-safe. */
public final class StoredView implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StoredView.class);

  private final MaterializedView definition;
  private final Path directory;
  private final ExecutorService deleter =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().daemon().name("view-delete").factory(),
          (task, _) -> task.run());

  /** Disjoint and ascending. A closed slice stays until the next addition. */
  private volatile List<Slice> slices = List.of();

  /** True from when a retired slice gives up a range until its replacement is listed. */
  private volatile boolean isReplacing;

  public StoredView(MaterializedView definition, Path directory) throws IOException {
    this.definition = definition;
    this.directory = directory;
    DurableFiles.createPrivateDirectory(directory);
  }

  public MaterializedView getDefinition() {
    return definition;
  }

  public long getUsableDiskBytes() {
    return directory.toFile().getUsableSpace();
  }

  /** Opens the stored slices in parallel, and deletes those that are incomplete or damaged. */
  public void openSlices() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      paths.toList().parallelStream().forEach(this::openSlice);
    }
  }

  private void openSlice(Path path) {
    try {
      addSlice(Slice.open(definition, path, deleter));
    } catch (IOException | RuntimeException e) {
      LOG.info("Deleting the unusable slice {}: {}", path, e.toString());
      try {
        DurableFiles.deleteDirectory(path);
      } catch (IOException deleteFailure) {
        LOG.warn("Cannot delete {}", path, deleteFailure);
      }
    }
  }

  /** Returns a new, empty slice, which is not read until it is {@linkplain #addSlice added}. */
  public Slice createSlice(SliceDescriptor descriptor) {
    return new Slice(definition, createSlicePath(), descriptor, deleter);
  }

  /** Returns an unused path. Unless it becomes a slice, the next start deletes it. */
  public Path createSlicePath() {
    return directory.resolve(UUID.randomUUID().toString());
  }

  /** Opens the files of a peer's slice, like {@link #createSlice}. */
  public Slice openCopy(Path path, SliceDescriptor descriptor) throws IOException {
    descriptor.save(path);
    return Slice.open(definition, path, deleter);
  }

  /** Takes ownership of the slice, which replaces retired ones in its range. */
  public synchronized void addSlice(Slice slice) {
    for (Slice other : listSlices()) {
      if (other.isRetired()
          && !slice.isClosed()
          && IdRanges.overlap(other.getRange(), slice.getRange())) {
        isReplacing = true;
        other.runOrDiscard(() -> other.dropRange(slice.getRange(), "a new slice replaces it"));
      }
    }
    List<Slice> all = new ArrayList<>(listSlices());
    if (all.stream().anyMatch(other -> IdRanges.overlap(other.getRange(), slice.getRange()))) {
      slice.discard("it overlaps another slice");
      isReplacing = false;
      return;
    }
    all.add(slice);
    all.sort(Comparator.comparing(Slice::getRange, IdRanges.BY_START));
    slices = List.copyOf(all);
    isReplacing = false;
  }

  public List<Slice> listSlices() {
    return slices.stream().filter(slice -> !slice.isClosed()).toList();
  }

  /** Returns the slices that are not {@linkplain Slice#isRetired retired}. */
  public List<Slice> listAssignedSlices() {
    return listSlices().stream().filter(slice -> !slice.isRetired()).toList();
  }

  /** Returns whether a slice could answer the request once it has applied more commits. */
  public boolean isLagging(ViewReader.Request request) {
    for (Slice slice : slices) {
      if (slice.getState().position().number() < request.lastCommit()
          && !slice.isClosed()
          && IdRanges.overlap(slice.getRange(), request.range())) {
        return true;
      }
    }
    return false;
  }

  /** As {@link ViewReader#read}, without waiting. */
  @SuppressWarnings("ReferenceEquality") // Each addition creates a list.
  public ViewRead read(ViewReader.Request request) {
    List<Slice> listed = slices;
    ViewRead read = pinSlices(listed, request);
    if (read.uncoveredRanges().isEmpty() || (!isReplacing && listed == slices)) {
      return read;
    }
    read.close();
    synchronized (this) {
      return pinSlices(slices, request);
    }
  }

  private static ViewRead pinSlices(List<Slice> slices, ViewReader.Request request) {
    List<PinnedSlice> pinned = new ArrayList<>();
    IdList unknownIds = IdList.EMPTY;
    for (Slice slice : slices) {
      // A range narrows before the position advances, so it is read afterwards.
      SliceState state = slice.getState();
      IdRange range = slice.getRange().intersect(request.range());
      long version = state.getReadVersion(request.snapshot());
      if (!range.isEmpty()
          && slice.getDescriptor().fingerprint() == request.fingerprint()
          && state.position().number() >= request.lastCommit()
          && version >= slice.getOldestVersion()
          && slice.tryRetain()) {
        pinned.add(new SliceReader(slice, range, version));
        unknownIds = unknownIds.union(state.listUnknownIds(version, range));
      }
    }
    return new ViewRead(
        pinned,
        IdRanges.subtract(request.range(), Lists.transform(pinned, PinnedSlice::getRange)),
        unknownIds);
  }

  /** Closes the slices, and waits until their running reads have released their files. */
  public void closeAndAwaitReads(Deadline deadline) {
    close();
    deadline.pollUntil(() -> slices.stream().allMatch(Slice::isReleased));
  }

  @Override
  public void close() {
    slices.parallelStream().forEach(Slice::close);
    deleter.close();
  }
}

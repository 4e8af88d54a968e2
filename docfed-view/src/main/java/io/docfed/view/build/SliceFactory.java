package io.docfed.view.build;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import io.docfed.commitlog.LogHead;
import io.docfed.model.Deadline;
import io.docfed.model.id.IdRange;
import io.docfed.source.client.SourceClient;
import io.docfed.storage.DurableFiles;
import io.docfed.view.storage.Slice;
import io.docfed.view.storage.SliceDescriptor;
import io.docfed.view.storage.StoredView;
import io.docfed.view.storage.ViewFingerprints;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds a slice to a view, from the sources or from a peer's files. Thread-safe. */
public final class SliceFactory {
  private static final Logger LOG = LoggerFactory.getLogger(SliceFactory.class);

  private final ViewEnvironment environment;
  private final ViewFingerprints fingerprints;
  private final BuildSettings settings;
  private final BuildThrottle throttle;
  private final Consumer<Slice> catchUp;

  /** One copy fills the link. Each further one would only lengthen its queue. */
  private final Semaphore transferPermit = new Semaphore(1, true);

  /** {@code catchUp} replays the log for a new slice, and follows for it from then on. */
  public SliceFactory(
      ViewEnvironment environment,
      ViewFingerprints fingerprints,
      BuildSettings settings,
      BuildThrottle throttle,
      Consumer<Slice> catchUp) {
    this.environment = environment;
    this.fingerprints = fingerprints;
    this.settings = settings;
    this.throttle = throttle;
    this.catchUp = catchUp;
  }

  long getFingerprint(StoredView view) {
    return fingerprints.getFingerprint(view.getDefinition().name());
  }

  /** Builds the range, or a lower part of it. */
  void buildSlice(StoredView view, ReadPlan plan, IdRange range, Deadline deadline)
      throws IOException, InterruptedException {
    LogHead head = environment.log().readHead(deadline);
    Slice slice = view.createSlice(new SliceDescriptor(range, getFingerprint(view)));
    try {
      SourceCalls calls =
          new SourceCalls(
              environment.sources(),
              new SourceClient.CallOptions(head.snapshot(), deadline, true, 0));
      new SliceBuilder(plan, calls, settings, throttle).buildSlice(slice, head.position());
      catchUp.accept(slice);
      view.addSlice(slice);
    } catch (IOException | InterruptedException | RuntimeException e) {
      slice.discard("its build failed");
      throw e;
    }
  }

  /** Copies a peer's slice, which then answers for the descriptor's part of its range. */
  void copySlice(
      StoredView view, SliceTransfer.PeerSlice offer, SliceDescriptor descriptor, Deadline deadline)
      throws IOException, InterruptedException {
    Stopwatch stopwatch = Stopwatch.createUnstarted();
    Path directory = view.createSlicePath();
    Slice slice;
    try {
      transferPermit.acquire();
      try {
        stopwatch.start();
        SliceTransfer.copyFiles(view.getDefinition().name(), offer, directory, deadline);
      } finally {
        transferPermit.release();
      }
      slice = view.openCopy(directory, descriptor);
    } catch (IOException | InterruptedException | RuntimeException e) {
      DurableFiles.deleteDirectory(directory);
      throw e;
    }
    try {
      checkState(
          environment.log().containsPosition(slice.getState().position(), deadline),
          "the commit log does not contain the position of %s",
          slice);
      catchUp.accept(slice);
      view.addSlice(slice);
    } catch (RuntimeException e) {
      slice.discard("its copy cannot catch up");
      throw e;
    }
    LOG.info(
        "Copied {} from {}: {} bytes, {} ms",
        slice,
        offer.peer().getNode().name(),
        slice.getByteCount(),
        stopwatch.elapsed().toMillis());
  }
}

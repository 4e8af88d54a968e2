package io.docfed.mediator.operator;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.mediator.io.ExternalSorter;
import io.docfed.mediator.read.QueryContext;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.expression.UnknownValue;
import io.docfed.model.expression.WorkMeter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The memory, spill files and scheduling of one query's operators. For one thread at a time. */
public final class OperatorContext implements AutoCloseable {
  private static final long RESERVATION_BYTES = 256 << 10;
  private static final int WORK_PER_ROW = 256;

  private final QueryContext query;
  private final SpillSettings settings;
  private final @Nullable OperatorContext parent;
  private final List<Runnable> closeListeners = new ArrayList<>(0);
  private boolean allowPartial;
  private final WorkMeter meter;
  private final Set<SpillFile> openFiles = new HashSet<>();
  private long usedBytes;
  private long reservedBytes;
  private long spilledBytes;

  public OperatorContext(QueryContext query, SpillSettings settings, boolean allowPartial) {
    this(query, settings, allowPartial, null);
  }

  private OperatorContext(
      QueryContext query,
      SpillSettings settings,
      boolean allowPartial,
      @Nullable OperatorContext parent) {
    this.parent = parent;
    this.query = query;
    this.settings = settings;
    this.allowPartial = allowPartial;
    this.meter = query.createMeter(this::changeMemory);
  }

  /** Returns a context of the same query that fails on any unreachable source. */
  public OperatorContext createStrictChild() {
    return new OperatorContext(query, settings, false, this);
  }

  /** Runs a task in a context of its own, which frees whatever its unfinished operators hold. */
  <T> T runInChild(Function<OperatorContext, T> task) {
    OperatorContext child = new OperatorContext(query, settings, allowPartial, this);
    try (child) {
      return child.meter.runMetered(() -> task.apply(child));
    } finally {
      meter.addWork(child.meter.getSliceWork());
    }
  }

  /** From now on any unreachable source is a failure. */
  public void forbidPartial() {
    allowPartial = false;
  }

  public void addCloseListener(Runnable listener) {
    closeListeners.add(listener);
  }

  /** Returns whether whatever the query has read would be the same if it were read again. */
  boolean areReadsRepeatable() {
    return !allowPartial && query.getUnversionedSources().isEmpty();
  }

  public WorkMeter getMeter() {
    return meter;
  }

  public long getOperatorMemoryBytes() {
    return settings.operatorMemoryBytes();
  }

  /** Counts a unit of work, so that a long computation sees its deadline and yields its lane. */
  public void countRow() {
    meter.addWork(WORK_PER_ROW);
  }

  /** Like {@link #countRow}, for a tuple that is compared, hashed or copied. Returns its size. */
  @CanIgnoreReturnValue
  public long countTuple(@Nullable Object[] tuple) {
    long byteCount = SqlValues.estimateTupleBytes(tuple);
    meter.addWork(WORK_PER_ROW + byteCount);
    return byteCount;
  }

  /**
   * Marks the answer as partial, or rethrows the failure if that is not allowed or not its cause.
   */
  @CanIgnoreReturnValue
  public UnknownValue markPartialOrRethrow(DocfedException failure) {
    if (!allowPartial || failure.getCode() != ErrorCode.SOURCE_UNREACHABLE) {
      throw failure;
    }
    query.recordUnreachable(failure.getUnreachableSources());
    return new UnknownValue(failure.getUnreachableSources());
  }

  /** Accounts for a change in heap use. The governor is notified only of large steps. */
  public void changeMemory(long byteCount) {
    usedBytes += byteCount;
    long difference = usedBytes - reservedBytes;
    if (difference > RESERVATION_BYTES) {
      query.getGovernor().reserveMemory(difference);
      reservedBytes = usedBytes;
    } else if (difference < -RESERVATION_BYTES) {
      query.getGovernor().releaseMemory(-difference);
      reservedBytes = usedBytes;
    }
  }

  /** Only the first neededCount tuples of the sorter's result are guaranteed. */
  public ExternalSorter<@Nullable Object[]> createSorter(
      Comparator<@Nullable Object[]> order, long neededCount) {
    return new ExternalSorter<>(new TupleStorage(this), order, neededCount);
  }

  /** The file is deleted with this context at the latest. */
  public SpillFile createSpillFile() {
    SpillFile file = new SpillFile(settings.directory());
    openFiles.add(file);
    return file;
  }

  public void addSpilledBytes(long byteCount) {
    spilledBytes += byteCount;
    if (parent != null) {
      parent.addSpilledBytes(byteCount);
    } else if (byteCount > 0 && spilledBytes > settings.maxSpillBytes()) {
      throw new DocfedException(
          ErrorCode.LIMIT_EXCEEDED,
          "the query's sorts, joins and groupings need more than "
              + settings.maxSpillBytes()
              + " bytes of disk");
    }
  }

  public void delete(SpillFile file) {
    if (openFiles.remove(file)) {
      addSpilledBytes(-file.getByteCount());
      file.close();
    }
  }

  @Override
  public void close() {
    if (reservedBytes > 0) {
      query.getGovernor().releaseMemory(reservedBytes);
      reservedBytes = 0;
    }
    openFiles.forEach(SpillFile::close);
    openFiles.clear();
    addSpilledBytes(-spilledBytes);
    closeListeners.forEach(Runnable::run);
    closeListeners.clear();
  }
}

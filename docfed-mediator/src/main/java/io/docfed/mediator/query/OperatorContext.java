package io.docfed.mediator.query;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.mediator.read.QueryContext;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.expression.UnknownValue;
import io.docfed.model.expression.WorkMeter;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The memory, spill files and scheduling of one query's operators. For one thread at a time. */
final class OperatorContext implements AutoCloseable {
  private static final long RESERVATION_BYTES = 256 << 10;
  private static final int WORK_PER_ROW = 256;

  private final QueryContext query;
  private final SpillSettings settings;
  private final boolean allowPartial;
  private final WorkMeter meter;
  private final Set<SpillFile> openFiles = new HashSet<>();
  private long usedBytes;
  private long reservedBytes;
  private long spilledBytes;

  OperatorContext(QueryContext query, SpillSettings settings, boolean allowPartial) {
    this.query = query;
    this.settings = settings;
    this.allowPartial = allowPartial;
    this.meter = query.createMeter(this::changeMemory);
  }

  /** Returns a context of the same query that fails on any unreachable source. */
  OperatorContext createStrictChild() {
    return new OperatorContext(query, settings, false);
  }

  WorkMeter getMeter() {
    return meter;
  }

  long getOperatorMemoryBytes() {
    return settings.operatorMemoryBytes();
  }

  /** Counts a unit of work, so that a long computation sees its deadline and yields its lane. */
  void countRow() {
    meter.addWork(WORK_PER_ROW);
  }

  /** Like {@link #countRow}, for a tuple that is compared, hashed or copied. Returns its size. */
  @CanIgnoreReturnValue
  long countTuple(@Nullable Object[] tuple) {
    long byteCount = SqlValues.estimateTupleBytes(tuple);
    meter.addWork(WORK_PER_ROW + byteCount);
    return byteCount;
  }

  /**
   * Marks the answer as partial, or rethrows the failure if that is not allowed or not its cause.
   */
  @CanIgnoreReturnValue
  UnknownValue markPartialOrRethrow(DocfedException failure) {
    if (!allowPartial || failure.getCode() != ErrorCode.SOURCE_UNREACHABLE) {
      throw failure;
    }
    query.recordUnreachable(failure.getUnreachableSources());
    return new UnknownValue(failure.getUnreachableSources());
  }

  /** Accounts for a change in heap use. The governor is notified only of large steps. */
  void changeMemory(long byteCount) {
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

  /** Writes the tuples to a temporary file. */
  SpillFile spill(Iterator<@Nullable Object[]> tuples) {
    SpillFile file = createSpillFile();
    while (tuples.hasNext()) {
      @Nullable Object[] tuple = tuples.next();
      countTuple(tuple);
      addSpilledBytes(file.append(tuple));
    }
    file.flush();
    return file;
  }

  /** The file is deleted with this context at the latest. */
  SpillFile createSpillFile() {
    SpillFile file = new SpillFile(settings.directory());
    openFiles.add(file);
    return file;
  }

  void addSpilledBytes(long byteCount) {
    spilledBytes += byteCount;
    if (spilledBytes > settings.maxSpillBytes()) {
      throw new DocfedException(
          ErrorCode.LIMIT_EXCEEDED,
          "the query's sorts and groupings need more than "
              + settings.maxSpillBytes()
              + " bytes of disk");
    }
  }

  void delete(SpillFile file) {
    if (openFiles.remove(file)) {
      spilledBytes -= file.getByteCount();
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
  }
}

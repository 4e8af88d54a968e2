package io.docfed.mediator.amendment;

import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.LogHead;
import io.docfed.commitlog.capture.LeaderTime;
import io.docfed.commitlog.capture.MirrorHead;
import io.docfed.mediator.read.DocumentReader;
import io.docfed.mediator.read.DocumentReaderFactory;
import io.docfed.mediator.read.Projection;
import io.docfed.mediator.read.QueryContext;
import io.docfed.mediator.read.ReaderOptions;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.ViewGroup;
import io.docfed.model.change.Snapshot;
import io.docfed.model.schema.Field;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;

/**
 * Finds the first snapshot at which a row filter can be tested. Before it, an owner's database held
 * values of the filter's fields that no commit has recorded, so every document counts as hidden.
 * Thread-safe.
 */
public final class PastVisibility {
  /** The first snapshot while a live source has yet to load one of the fields. */
  public static final long NOT_YET = Long.MAX_VALUE;

  private final Federation federation;
  private final CommitLog log;
  private final EarlierFederations earlierFederations;
  private final Map<Field, Long> firstSnapshotsByField = new ConcurrentHashMap<>();

  public PastVisibility(
      Federation federation, CommitLog log, EarlierFederations earlierFederations) {
    this.federation = federation;
    this.log = log;
    this.earlierFederations = earlierFederations;
  }

  /** Returns a factory that refuses a snapshot before the first one of the reader's row filter. */
  public DocumentReaderFactory guardReaders(DocumentReaderFactory readers) {
    return new DocumentReaderFactory() {
      @Override
      public DocumentReader open(QueryContext context, Snapshot snapshot, ReaderOptions options) {
        if (options.hasRowFilter()) {
          Set<Field> fields = new HashSet<>();
          Projection.collectFields(options.rowFilter(), fields);
          checkSnapshot(
              fields, snapshot.number(), ErrorCode.SNAPSHOT_EXPIRED, context.getDeadline());
        }
        return readers.open(context, snapshot, options);
      }

      @Override
      public Set<Field> getPartitioningFields() {
        return readers.getPartitioningFields();
      }
    };
  }

  /** Throws an error with the code if the number precedes {@link #getFirstSnapshot}. */
  public void checkSnapshot(
      Collection<Field> filterFields, long number, ErrorCode code, Deadline deadline) {
    long firstNumber = getFirstSnapshot(filterFields, deadline);
    if (number < firstNumber) {
      throw new DocfedException(
          code,
          "snapshot %d cannot be read: your row filter tests a field whose values are unknown before snapshot %d"
              .formatted(number, firstNumber));
    }
  }

  /** Like {@link #findFirstSnapshot}, but throws SOURCE_STALE instead of returning NOT_YET. */
  public long getFirstSnapshot(Collection<Field> filterFields, Deadline deadline) {
    long firstNumber = 0;
    for (Field field : filterFields) {
      firstNumber = Math.max(firstNumber, findFirstSnapshot(List.of(field), deadline));
      if (firstNumber == NOT_YET) {
        List<String> names = listLiveSourceNames(field);
        throw new DocfedException(
            ErrorCode.SOURCE_STALE,
            "the live sources %s have not all loaded the field %s, which your row filter tests"
                .formatted(names, field),
            names,
            null);
      }
    }
    return firstNumber;
  }

  public long findFirstSnapshot(Collection<Field> filterFields, Deadline deadline) {
    long firstNumber = 0;
    for (Field field : filterFields) {
      Long number = firstSnapshotsByField.get(field);
      if (number == null) {
        number = searchFirstSnapshot(field, deadline);
        if (number != NOT_YET) {
          firstSnapshotsByField.put(field, number);
        }
      }
      firstNumber = Math.max(firstNumber, number);
    }
    return firstNumber;
  }

  private long searchFirstSnapshot(Field field, Deadline deadline) {
    ViewGroup group = federation.getGroup(field);
    if (group.sources().stream().noneMatch(Source::hasOwnerRows)) {
      return 0;
    }
    LogHead head = log.readHead(deadline);
    long version =
        findFirstMatch(
            CommitLog.INITIAL_DEFINITION_VERSION,
            head.definitionVersion(),
            candidate ->
                candidate == head.definitionVersion()
                    || isRecorded(field, earlierFederations.getVersion(candidate)));
    if (version == CommitLog.INITIAL_DEFINITION_VERSION) {
      return 0;
    }
    long firstNumber = earlierFederations.getStart(version);
    long lastNumber = firstNumber;
    // A definition makes every mirror stale until it has loaded that definition's fields.
    for (String name : listLiveSourceNames(field)) {
      lastNumber =
          Math.max(
              lastNumber,
              findFirstMatch(
                  firstNumber,
                  head.snapshot().number(),
                  number ->
                      !log.getCaptureLog()
                          .readHeads(number, deadline)
                          .getOrDefault(name, MirrorHead.NOT_LOADED)
                          .freshAsOf()
                          .equals(LeaderTime.UNKNOWN)));
    }
    return lastNumber;
  }

  private List<String> listLiveSourceNames(Field field) {
    return federation.getGroup(field).sources().stream()
        .filter(Source::isLive)
        .map(Source::name)
        .toList();
  }

  /**
   * Returns whether every later change of the field is a commit. A root needs only the field: its
   * version shows, for each document, whether it has been adopted since.
   */
  private boolean isRecorded(Field field, Federation earlier) {
    if (earlier.getSchema().getHeader().findField(field.index()) == null) {
      return false;
    }
    ViewGroup group = federation.getGroup(field);
    return group.isRoot()
        || group.sources().stream()
            .filter(source -> source.hasOwnerRows() && !source.readOnly())
            .map(source -> Optional.ofNullable(earlier.findSource(source.name())))
            .allMatch(same -> same.isPresent() && !same.orElseThrow().readOnly());
  }

  /** Returns NOT_YET if lastNumber does not match. It tries numbers near firstNumber first. */
  private static long findFirstMatch(long firstNumber, long lastNumber, LongPredicate isMatch) {
    long low = firstNumber;
    long high = firstNumber;
    while (!isMatch.test(high)) {
      if (high >= lastNumber) {
        return NOT_YET;
      }
      low = high + 1;
      high = Math.min(lastNumber, 2 * high - firstNumber + 1);
    }
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (isMatch.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return high;
  }
}

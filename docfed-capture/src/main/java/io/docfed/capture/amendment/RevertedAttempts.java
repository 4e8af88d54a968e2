package io.docfed.capture.amendment;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.docfed.capture.CaptureEnvironment;
import io.docfed.capture.mirror.MirrorReader;
import io.docfed.commitlog.capture.CommittedAttempt;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.change.RowKey;
import io.docfed.model.change.RowSelection;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.value.Row;
import io.docfed.source.capture.CapturedRow;
import io.docfed.source.capture.LedgerEntry;
import io.docfed.source.capture.OwnerWriter;
import io.docfed.source.capture.TablesIdentity;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the recent attempts that the ledger has, but whose rows a replaced or truncated table
 * lacks. A dump is restored one table after another, so the ledger proves nothing about such a
 * table. Values only stop capture: the owner may have made the same change on purpose.
 */
final class RevertedAttempts {
  /** Sorts among the ledger's entries, and is the name of no attempt. */
  private static final String MARKER_PREFIX = "0_tables_";

  /** Every {@link TablesIdentity} replaces it. */
  private static final String TRUNCATED_TABLES = "truncated";

  private static final int ATTEMPTS_PER_READ = 64;

  /**
   * The ledger's entry about the mapped tables.
   *
   * @param stored empty if the ledger has none
   * @param tablesId identifies the tables that lose their commits together with the ledger
   * @param decidedNumbers the first commit numbers of the attempts that an operator has decided
   *     since those tables were checked
   */
  private record Marker(List<LedgerEntry> stored, String tablesId, List<Long> decidedNumbers) {}

  private final CaptureEnvironment environment;
  private final OwnerWriter writer;
  private final AttemptHistory history;
  private final String markerName;

  RevertedAttempts(CaptureEnvironment environment, OwnerWriter writer, AttemptResolver names) {
    this.environment = environment;
    this.writer = writer;
    history = new AttemptHistory(environment);
    markerName = MARKER_PREFIX + names.formatName("");
  }

  private Marker readMarker(String currentTablesId) {
    List<LedgerEntry> stored =
        writer.readLedger().stream().filter(entry -> entry.name().equals(markerName)).toList();
    List<String> parts =
        Splitter.on(' ')
            .splitToList(stored.isEmpty() ? currentTablesId : stored.getFirst().detail());
    return new Marker(
        stored,
        parts.getFirst(),
        parts.stream().skip(1).map(Longs::tryParse).filter(Objects::nonNull).toList());
  }

  private void writeMarker(Marker old, String tablesId, List<Long> decidedNumbers) {
    List<LedgerEntry> next =
        List.of(
            new LedgerEntry(
                markerName,
                Joiner.on(' ').join(Iterables.concat(List.of(tablesId), decidedNumbers))));
    if (!next.equals(old.stored()) && !writer.tryUpdateLedger(old.stored(), next)) {
      throw new DocfedException(
          ErrorCode.OVERLOADED,
          "another node has changed the ledger of source " + environment.source());
    }
  }

  /** Records the present tables in a ledger that names none. */
  void initializeMarker() {
    Marker marker = readMarker(writer.identifyTables().format());
    writeMarker(marker, marker.tablesId(), marker.decidedNumbers());
  }

  /**
   * Returns whether {@link #listAttempts} is empty, and then records the present tables. No attempt
   * may be in progress.
   *
   * @param isTruncated whether the stream has had a truncation, which need not replace its table
   */
  boolean tryAcceptTables(boolean isTruncated) {
    TablesIdentity tables = writer.identifyTables();
    Marker marker = readMarker(tables.format());
    boolean isAccepted =
        (!isTruncated && !tables.replaces(marker.tablesId())) || compareRows(marker).isEmpty();
    writeMarker(
        marker,
        isAccepted ? tables.format() : TRUNCATED_TABLES,
        isAccepted ? List.of() : marker.decidedNumbers());
    return isAccepted;
  }

  /** Outlasts the session, which later DDL of the same restore may end before its check. */
  void recordTruncation() {
    Marker marker = readMarker(TRUNCATED_TABLES);
    if (!marker.stored().isEmpty()) {
      writeMarker(marker, TRUNCATED_TABLES, marker.decidedNumbers());
    }
  }

  /** Records tables up to which a stream has had no discontinuity, as after VACUUM FULL. */
  void renewMarker(TablesIdentity tables) {
    Marker marker = readMarker(tables.format());
    if (!marker.stored().isEmpty() && !marker.tablesId().equals(TRUNCATED_TABLES)) {
      writeMarker(marker, tables.format(), marker.decidedNumbers());
    }
  }

  /** Returns them in commit order, with the later attempts of their documents. */
  List<CommittedAttempt> listAttempts() {
    TablesIdentity tables = writer.identifyTables();
    Marker marker = readMarker(tables.format());
    return tables.replaces(marker.tablesId()) ? compareRows(marker) : List.of();
  }

  /** Keeps the attempts out of {@link #listAttempts}. */
  void recordDecision(List<CommittedAttempt> attempts) {
    Marker marker = readMarker(writer.identifyTables().format());
    writeMarker(
        marker,
        marker.tablesId(),
        Stream.concat(
                marker.decidedNumbers().stream(),
                attempts.stream().map(CommittedAttempt::firstNumber))
            .distinct()
            .sorted(Comparator.reverseOrder())
            .limit(environment.limits().maxLostAttemptCount())
            .toList());
  }

  private List<CommittedAttempt> compareRows(Marker marker) {
    List<CommittedAttempt> reverted = new ArrayList<>();
    if (!environment.source().hasPreparedWrites() || !isMirrorAvailable()) {
      return reverted;
    }
    Set<Long> decidedNumbers = Set.copyOf(marker.decidedNumbers());
    Set<DocumentId> revertedIds = new HashSet<>();
    MirrorReader mirror = new MirrorReader(environment);
    for (List<CommittedAttempt> attempts :
        Iterables.partition(
            Iterables.filter(
                history.readLastAttempts(environment.limits().maxLostAttemptCount()),
                attempt -> !decidedNumbers.contains(attempt.firstNumber())),
            ATTEMPTS_PER_READ)) {
      List<List<LostChange>> changes = attempts.stream().map(this::readChanges).toList();
      Map<RowKey, CapturedRow> databaseRows = readDatabaseRows(Iterables.concat(changes));
      for (int index = 0; index < attempts.size(); index++) {
        for (LostChange change : changes.get(index)) {
          RowSelection selection = change.selectRows();
          if (!revertedIds.contains(selection.id())) {
            Map<RowKey, Row> mirrorRows = mirror.readRows(selection);
            if (change.isReverted(mirrorRows, databaseRows)) {
              revertedIds.add(selection.id());
            }
          }
        }
        if (revertedIds.contains(changes.get(index).getFirst().selectRows().id())) {
          reverted.add(attempts.get(index));
        }
      }
    }
    return reverted;
  }

  private boolean isMirrorAvailable() {
    String name = environment.source().name();
    return environment
        .log()
        .getCaptureLog()
        .readCondition(
            name,
            environment.log().readHead(environment.lifetime()).mirrors().getHead(name),
            environment.lifetime())
        .isAvailable();
  }

  private List<LostChange> readChanges(CommittedAttempt attempt) {
    return List.copyOf(
        Lists.transform(
            history.readAmendments(attempt),
            amendment -> new LostChange(environment, amendment, Set.of())));
  }

  private Map<RowKey, CapturedRow> readDatabaseRows(Iterable<LostChange> changes) {
    Set<DocumentId> ids = new HashSet<>();
    Set<RowKey> keys = new HashSet<>();
    for (LostChange change : changes) {
      RowSelection selection = change.selectRows();
      ids.add(selection.id());
      keys.addAll(selection.keys());
    }
    Map<RowKey, CapturedRow> rows = new HashMap<>();
    writer.readDocuments(
        IdList.copyOf(ids),
        (key, row) -> {
          if (keys.contains(key)) {
            rows.put(key, row);
          }
        });
    return rows;
  }
}

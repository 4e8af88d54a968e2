package io.docfed.store.mysql.capture;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import io.docfed.model.Deadline;
import io.docfed.source.capture.ChangeStream;
import io.docfed.source.capture.ContinuityException;
import io.docfed.source.capture.LiveSources;
import io.docfed.source.capture.OwnerDatabase;
import io.docfed.source.capture.PrimaryCheck;
import io.docfed.source.capture.TableReader;
import io.docfed.store.mysql.ControlConnection;
import io.docfed.store.mysql.MysqlDatabase;
import io.docfed.store.mysql.amendment.LedgerTable;
import io.docfed.store.mysql.amendment.LoggedPrepares;
import io.docfed.store.mysql.amendment.MysqlOwnerWriter;
import io.docfed.store.mysql.amendment.SessionLock;
import io.docfed.store.mysql.amendment.WrittenTable;
import io.docfed.store.mysql.binlog.BinlogOffset;
import io.docfed.store.mysql.binlog.XaId;
import io.docfed.store.mysql.protocol.MysqlConnection;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Creates and resumes the streams of one source. */
final class MysqlOwnerDatabase implements OwnerDatabase {
  /**
   * The commit of an XA transaction that stays prepared for longer causes another
   * resynchronization.
   */
  private static final Duration PREPARED_DRAIN_TIMEOUT = Duration.ofSeconds(3);

  private record Start(
      WatchedTables tables,
      StreamPosition position,
      ChangeDecoder.ScanHorizon horizon,
      String replicatedPosition) {}

  private final MysqlDatabase database;
  private final boolean allowsAmendments;
  private final LoggedPrepares loggedPrepares;

  MysqlOwnerDatabase(
      MysqlDatabase database, boolean allowsAmendments, LoggedPrepares loggedPrepares) {
    this.loggedPrepares = loggedPrepares;
    this.database = database;
    this.allowsAmendments = allowsAmendments;
  }

  @Override
  public List<String> checkPrerequisites(boolean scansValues) {
    try (ControlConnection control = new ControlConnection(database, Deadline.createUnlimited())) {
      List<String> warnings = new ArrayList<>();
      WatchedTables tables =
          control.call(
              connection -> {
                Prerequisites prerequisites = new Prerequisites(control, connection);
                prerequisites.checkServer();
                warnings.addAll(prerequisites.listRoleWarnings());
                WatchedTables bound = prerequisites.bindTables();
                if (allowsAmendments) {
                  prerequisites.checkWrites(bound);
                  warnings.addAll(prerequisites.listWriteWarnings());
                }
                prerequisites.checkNoProblems();
                return bound;
              });
      try (BinlogReader reader = new BinlogReader(database, Deadline.createUnlimited())) {
        var _ = reader.verifyPrimary();
      }
      tables.listTables().forEach(table -> warnings.addAll(table.listWarnings()));
      if (scansValues) {
        warnings.addAll(
            ScannedTable.createScan(control, control::openSibling, tables.listMappedTables())
                .listInvalidRows());
      }
      return warnings;
    }
  }

  @Override
  public ChangeStream createStream(long clusterId, Deadline lifetime) {
    return openStream(clusterId, null, lifetime);
  }

  @Override
  public ChangeStream resumeStream(long clusterId, byte[] position, Deadline lifetime) {
    return openStream(clusterId, StreamPosition.decode(position), lifetime);
  }

  private ChangeStream openStream(
      long clusterId, @Nullable StreamPosition position, Deadline lifetime) {
    ControlConnection control = new ControlConnection(database, lifetime);
    BinlogReader reader = null;
    try {
      Start start =
          control.call(
              connection -> {
                Prerequisites prerequisites = new Prerequisites(control, connection);
                prerequisites.checkServer();
                prerequisites.checkNoProblems();
                return position == null
                    ? prepareLoad(connection, prerequisites)
                    : prepareResumption(connection, prerequisites, position);
              });
      reader = new BinlogReader(database, lifetime);
      reader.checkSameServer(control);
      PrimaryCheck primaryCheck = reader.verifyPrimary();
      reader.startStream(start.position().replayStart(), computeServerId(clusterId));
      return new MysqlChangeStream(
          control,
          reader,
          primaryCheck,
          start.replicatedPosition(),
          start.tables(),
          new ChangeDecoder(
              start.tables(),
              start.position(),
              start.horizon(),
              database.getObjectName(),
              loggedPrepares));
    } catch (RuntimeException e) {
      if (reader != null) {
        reader.close();
      }
      control.close();
      throw e;
    }
  }

  /** The tables are bound after the offset, so any later DDL is in the stream. */
  private Start prepareLoad(MysqlConnection connection, Prerequisites prerequisites)
      throws IOException {
    String replicatedPosition = ReplicatedPosition.read(connection);
    Set<XaId> earlierIds = new HashSet<>(XaId.listPrepared(connection));
    BinlogOffset offset = CommitProgress.readVisibleEnd(connection);
    earlierIds.addAll(XaId.listPrepared(connection));
    WatchedTables tables = prerequisites.bindTables();
    prerequisites.checkNoProblems();
    Set<XaId> unfinishedIds =
        CommitProgress.drainPrepared(connection, earlierIds, PREPARED_DRAIN_TIMEOUT);
    BinlogOffset horizon = CommitProgress.readVisibleEnd(connection);
    // An id that has been absent since belongs to a later transaction, whose rows are in the
    // stream.
    unfinishedIds.addAll(Sets.difference(XaId.listPrepared(connection), earlierIds));
    return new Start(
        tables,
        new StreamPosition(
            tables.computeFingerprint(database, replicatedPosition), offset, offset, 0, 0),
        new ChangeDecoder.ScanHorizon(horizon, unfinishedIds),
        replicatedPosition);
  }

  private Start prepareResumption(
      MysqlConnection connection, Prerequisites prerequisites, StreamPosition position)
      throws IOException {
    WatchedTables tables = prerequisites.bindTables();
    prerequisites.checkNoProblems();
    String replicatedPosition = ReplicatedPosition.read(connection);
    if (!tables.computeFingerprint(database, replicatedPosition).equals(position.fingerprint())) {
      throw new ContinuityException(
          "the source's mapping, or a table's definition has changed"
              + (replicatedPosition.isEmpty()
                  ? ""
                  : ", or the server has replicated without logging"));
    }
    BinlogOffset end = CommitProgress.readLoggedEnd(connection);
    if (end.isBefore(position.end())) {
      throw MysqlChangeStream.createShortLogError(end);
    }
    return new Start(
        tables,
        position,
        new ChangeDecoder.ScanHorizon(position.end(), Set.of()),
        replicatedPosition);
  }

  /** Returns an id above 2^31, where those of the owner's replicas are unlikely. */
  private long computeServerId(long clusterId) {
    return Integer.toUnsignedLong(
        Hashing.murmur3_32_fixed().hashString(clusterId + database.getObjectName(), UTF_8).asInt()
            | Integer.MIN_VALUE);
  }

  @Override
  public MysqlOwnerWriter openWriter() {
    return new MysqlOwnerWriter(
        database,
        this::bindWrittenTables,
        () -> openTableReader(Deadline.createUnlimited()),
        loggedPrepares);
  }

  private List<WrittenTable> bindWrittenTables() {
    try (ControlConnection control = new ControlConnection(database, Deadline.createUnlimited())) {
      return bindTables(control).listWrittenTables();
    }
  }

  private static WatchedTables bindTables(ControlConnection control) {
    return control.call(
        connection -> {
          Prerequisites prerequisites = new Prerequisites(control, connection);
          WatchedTables tables = prerequisites.bindTables();
          prerequisites.checkNoProblems();
          return tables;
        });
  }

  /** A session can turn the binary log off, and the server logs some failed statements wrongly. */
  @Override
  public Optional<TableReader> openVerificationReader(Deadline lifetime) {
    return Optional.of(openTableReader(lifetime));
  }

  private TableReader openTableReader(Deadline lifetime) {
    ControlConnection control = new ControlConnection(database, lifetime);
    try {
      return new MysqlTableReader(
          control, control::openSibling, bindTables(control).listMappedTables());
    } catch (RuntimeException e) {
      control.close();
      throw e;
    }
  }

  @Override
  public List<String> releaseResources() {
    try (MysqlOwnerWriter writer = openWriter();
        ControlConnection control = new ControlConnection(database, Deadline.createUnlimited())) {
      LiveSources.checkNothingPrepared(
          database.source(),
          "XA COMMIT or XA ROLLBACK",
          writer.listPreparedNames().stream()
              .map(name -> writer.getXaId(name).toString())
              .toList());
      LiveSources.checkNotInUse(
          database.source(), () -> control.call(SessionLock.forSource(database)::isHeld));
      return control.call(LedgerTable.forDatabase(database)::drop).stream().toList();
    }
  }
}

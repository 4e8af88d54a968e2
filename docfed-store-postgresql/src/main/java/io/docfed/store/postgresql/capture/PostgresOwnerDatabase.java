package io.docfed.store.postgresql.capture;

import com.google.common.collect.Lists;
import io.docfed.model.Deadline;
import io.docfed.source.capture.ChangeStream;
import io.docfed.source.capture.LiveSources;
import io.docfed.source.capture.OwnerDatabase;
import io.docfed.source.capture.OwnerWriter;
import io.docfed.source.capture.PrimaryCheck;
import io.docfed.store.postgresql.LiveWriteCheck;
import io.docfed.store.postgresql.MappedDatabase;
import io.docfed.store.postgresql.RoleQuery;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Creates, resumes and removes the streams of one source. */
final class PostgresOwnerDatabase implements OwnerDatabase {

  private final MappedDatabase database;
  private final ReplicationSlots slots;
  private final Publication publication;
  private final boolean allowsAmendments;

  PostgresOwnerDatabase(MappedDatabase database, boolean allowsAmendments) {
    this.allowsAmendments = allowsAmendments;
    this.database = database;
    String name = LiveSources.formatObjectName(database.getSource().name());
    slots = new ReplicationSlots(name);
    publication = new Publication(name);
  }

  @Override
  public List<String> checkPrerequisites(boolean scansValues) {
    try (ControlConnection control = new ControlConnection(database, Deadline.createUnlimited())) {
      List<CapturedTable> tables =
          control.call(
              connection ->
                  new Prerequisites(database, connection, slots, publication)
                      .bindCheckedTables(allowsAmendments));
      var _ = verifyPrimary(control);
      control.call(new CatalogFingerprint(database, publication)::read);
      List<String> warnings = new ArrayList<>(control.call(slots::describeIdleSlots));
      if (allowsAmendments) {
        warnings.addAll(
            control.call(
                connection ->
                    LiveWriteCheck.listWarnings(connection, database.bindTables(connection))));
      }
      if (scansValues) {
        warnings.addAll(
            ScannedTable.createScan(control, control::createSibling, tables).listInvalidRows());
      }
      return warnings;
    }
  }

  /** Capture continues if only amendments lack something. */
  private List<CapturedTable> bindCheckedTables(Connection connection) throws SQLException {
    return new Prerequisites(database, connection, slots, publication).bindCheckedTables(false);
  }

  @Override
  public ChangeStream createStream(long clusterId, Deadline lifetime) {
    return openStream(
        clusterId,
        lifetime,
        (connection, reader) -> {
          slots.dropIdleSlots(connection, clusterId, "");
          publication.createIfDifferent(connection, bindCheckedTables(connection));
          // A later change of the catalog, also one before the binding, changes the fingerprint.
          CatalogFingerprint.Reading fingerprint =
              new CatalogFingerprint(database, publication).read(connection);
          List<CapturedTable> tables = bindCheckedTables(connection);
          String slotName = slots.generateName(clusterId);
          reader.createSlot(slotName);
          return new PostgresChangeStream.Start(
              tables,
              fingerprint.tableIds(),
              new WalPosition(slotName, fingerprint.hash(), 0, 0, 0));
        });
  }

  @Override
  public ChangeStream resumeStream(long clusterId, byte[] encodedPosition, Deadline lifetime) {
    WalPosition position = WalPosition.decode(encodedPosition);
    return openStream(
        clusterId,
        lifetime,
        (connection, _) -> {
          List<CapturedTable> tables = bindCheckedTables(connection);
          CatalogFingerprint.Reading fingerprint =
              new CatalogFingerprint(database, publication)
                  .verify(connection, position.fingerprint());
          slots.takeSlot(connection, position);
          return new PostgresChangeStream.Start(tables, fingerprint.tableIds(), position);
        });
  }

  private interface Preparation {
    PostgresChangeStream.Start prepare(Connection connection, ReplicationReader reader)
        throws SQLException;
  }

  private ChangeStream openStream(long clusterId, Deadline lifetime, Preparation preparation) {
    ControlConnection control = new ControlConnection(database, lifetime);
    ReplicationReader reader = new ReplicationReader(database, lifetime);
    try {
      PrimaryCheck primaryCheck = verifyPrimary(control);
      PostgresChangeStream.Start start =
          control.call(
              connection -> {
                publication.dropIfBlockingUpdates(connection, database);
                return preparation.prepare(connection, reader);
              });
      PostgresChangeStream stream =
          new PostgresChangeStream(
              control,
              reader,
              new CatalogFingerprint(database, publication),
              slots,
              publication,
              primaryCheck,
              clusterId,
              start);
      reader.startStream(start.position(), publication.name());
      if (start.position().isInitial()) {
        stream.awaitEarlierTransactions(lifetime);
      }
      return stream;
    } catch (RuntimeException e) {
      reader.close();
      control.close();
      throw e;
    }
  }

  @Override
  public OwnerWriter openWriter() {
    return new PostgresOwnerWriter(database, publication);
  }

  @Override
  public void dropIdleStreams(long clusterId, byte[] retainedPosition) {
    try (ControlConnection control = new ControlConnection(database, Deadline.createUnlimited())) {
      control.call(
          connection -> {
            slots.dropIdleSlots(
                connection, clusterId, WalPosition.decode(retainedPosition).slotName());
            return true;
          });
    }
  }

  private void checkNothingPrepared() {
    try (PostgresOwnerWriter writer = new PostgresOwnerWriter(database, publication)) {
      LiveSources.checkNothingPrepared(
          database.getSource(),
          "COMMIT PREPARED or ROLLBACK PREPARED",
          Lists.transform(writer.listPreparedNames(), writer::quoteName));
    }
  }

  @Override
  public List<String> releaseResources() {
    checkNothingPrepared();
    try (ControlConnection control = new ControlConnection(database, Deadline.createUnlimited())) {
      LedgerTable ledger = LedgerTable.forPublication(publication);
      LiveSources.checkNotInUse(database.getSource(), () -> control.call(ledger::isInUse));
      return control.call(
          connection -> {
            List<String> steps = new ArrayList<>(slots.dropAllSlots(connection, database));
            publication.drop(connection).ifPresent(steps::add);
            ledger.drop(connection).ifPresent(steps::add);
            return steps;
          });
    }
  }

  /** Throws SOURCE_UNREACHABLE unless the server is the only primary, or a standby. */
  private static PrimaryCheck verifyPrimary(ControlConnection control) {
    MappedDatabase mapped = control.getDatabase();
    Optional<String> serverId =
        control.call(connection -> Optional.ofNullable(RoleQuery.readServerId(connection)));
    return PrimaryCheck.createVerified(
        mapped.getSource(),
        mapped.createPrimaryProbe(),
        serverId.orElse(null),
        mapped::createUnreachable);
  }
}

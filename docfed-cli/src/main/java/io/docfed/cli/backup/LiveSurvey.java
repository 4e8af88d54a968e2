package io.docfed.cli.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.docfed.capture.amendment.AttemptResolver;
import io.docfed.capture.amendment.RecordRetention;
import io.docfed.capture.amendment.RecoveryRecords;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.source.capture.CaptureProvider;
import io.docfed.source.capture.OwnerWriter;
import io.docfed.source.node.recovery.LiveAgreementCheck;
import io.docfed.source.node.recovery.SurvivingDatabase;
import io.docfed.source.node.recovery.SurvivingLog;
import io.docfed.source.wire.AmendmentRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The part of a {@link DatabaseSurvey} that concerns the live sources with amendments. */
final class LiveSurvey implements AutoCloseable {
  /** What becomes of a prepared transaction whose outcome only the lost log knew. */
  enum Decision {
    COMMIT,
    ROLLBACK
  }

  /**
   * How the survey may end prepared transactions.
   *
   * @param decision null to leave the undecided ones
   */
  record Options(boolean isDryRun, boolean acceptsDoubts, @Nullable Decision decision) {}

  /** The sources that a database knows, and the last commit whose record it has deleted. */
  record LedgerSummary(List<String> knownSources, long expiredNumber) {}

  private final Federation federation;
  private final Options options;
  private final LiveAgreementCheck check;
  private final Map<String, OwnerWriter> writersBySource = new LinkedHashMap<>();
  private final Map<String, List<String>> undecidedBySource = new LinkedHashMap<>();
  private final List<String> findings = new ArrayList<>();
  private final List<String> undecidedLines = new ArrayList<>();

  LiveSurvey(Federation federation, SurvivingLog log, Options options) {
    this.federation = federation;
    this.options = options;
    check =
        new LiveAgreementCheck(
            log, Set.copyOf(Lists.transform(federation.listLiveSources(), Source::name)));
  }

  /** Throws if the database cannot be read. */
  LedgerSummary addLiveSource(Source source) {
    OwnerWriter writer = CaptureProvider.forSource(federation.getSchema(), source).openWriter();
    try {
      List<String> knownSources = RecoveryRecords.readKnownSources(writer);
      readRecords(source.name(), writer);
      long expiredNumber = RecordRetention.readExpiredNumber(writer);
      check.setExpiredNumber(source.name(), expiredNumber);
      writersBySource.put(source.name(), writer);
      return new LedgerSummary(knownSources, expiredNumber);
    } catch (RuntimeException e) {
      writer.close();
      throw e;
    }
  }

  private void readRecords(String sourceName, OwnerWriter writer) {
    AmendmentRecord.scanLedger(
        writer,
        check.getFirstNumber(),
        amendment -> {
          check.addRecord(sourceName, amendment);
          return true;
        });
  }

  void addManagedDatabase(Shard shard, SurvivingDatabase database) {
    if (!federation.listLiveSources().isEmpty()) {
      database.scanAmendments(
          federation, amendment -> check.addRecord(shard.source().name(), amendment));
    }
  }

  /** Call it once, after all databases have been added. */
  List<LiveAgreementCheck.MissingParts> compareDatabases() {

    writersBySource.forEach(
        (name, writer) -> undecidedBySource.put(name, commitProven(name, writer)));
    undecidedBySource.forEach(this::applyDecision);
    for (String name : writersBySource.keySet()) {
      findings.add(
          "%s: its database holds %d amendments that the commit log lacks"
              .formatted(name, check.listAmendments(name).size()));
    }
    return check.listMissingParts();
  }

  /** Returns the names of the other prepared transactions. */
  private List<String> commitProven(String sourceName, OwnerWriter writer) {
    Map<String, String> attemptIdsByName =
        Maps.toMap(writer.listPreparedNames(), AttemptResolver::parseForeignAttemptId);
    Set<String> committedIds = check.addCommittedAttempts(sourceName, attemptIdsByName.values());
    Set<String> committedNames =
        Maps.filterValues(attemptIdsByName, committedIds::contains).keySet();
    finishTransactions(sourceName, committedNames, true, "whose amendments another source holds");
    return List.copyOf(Sets.difference(attemptIdsByName.keySet(), committedNames));
  }

  private void applyDecision(String sourceName, List<String> names) {
    if (options.decision() == Decision.COMMIT) {
      // Only the committed rows show which documents they belong to.
      finishTransactions(sourceName, names, true, "as --undecided asks");
    } else if (options.decision() == null && !names.isEmpty()) {
      undecidedLines.add(
          "%s: its prepared transactions %s are amendments that were either acknowledged or aborted"
              .formatted(sourceName, names));
    }
  }

  /** A doubt may be resolved by a later copy of a database, which may prove such a transaction. */
  void rollBackUndecided(boolean isFreeOfDoubts) {
    if (options.decision() == Decision.ROLLBACK && (isFreeOfDoubts || options.acceptsDoubts())) {
      undecidedBySource.forEach(
          (sourceName, names) ->
              finishTransactions(sourceName, names, false, "as --undecided asks"));
    }
  }

  private void finishTransactions(
      String sourceName, Collection<String> names, boolean commits, String reason) {
    if (names.isEmpty()) {
      return;
    }
    if (!options.isDryRun()) {
      OwnerWriter writer = requireNonNull(writersBySource.get(sourceName));
      names.forEach(name -> writer.finishPrepared(name, commits));
      readRecords(sourceName, writer);
    }
    findings.add(
        "%s: %d prepared transactions %s %s, %s"
            .formatted(
                sourceName,
                names.size(),
                options.isDryRun() ? "would be" : "were",
                commits ? "committed" : "rolled back",
                reason));
  }

  List<String> getFindings() {
    return findings;
  }

  /** Describes the prepared transactions that remain. */
  List<String> getUndecidedLines() {
    return undecidedLines;
  }

  /** Returns the amendments that a live database holds, and the log lacks. */
  List<AmendmentRecord> listKeptAmendments() {
    return writersBySource.keySet().stream()
        .flatMap(name -> check.listAmendments(name).stream())
        .distinct()
        .toList();
  }

  @Override
  public void close() {
    writersBySource.values().forEach(OwnerWriter::close);
  }
}

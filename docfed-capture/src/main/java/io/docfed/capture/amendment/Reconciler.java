package io.docfed.capture.amendment;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.capture.CaptureEnvironment;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.capture.CommittedAttempt;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Field;
import io.docfed.source.capture.LedgerEntry;
import io.docfed.source.capture.OwnerWriter;
import io.docfed.source.wire.OwnerCall.Reconcile;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares a database's amendments with the log's, and applies an operator's decision about a
 * difference. It keeps no state, and each of its writes is conditional on the {@link Ledger}, so
 * any node may run it at any time.
 */
public final class Reconciler {
  private static final Logger LOG = LoggerFactory.getLogger(Reconciler.class);

  /** The failures of a write that repeating it does not end. */
  private static final Set<ErrorCode> REFUSAL_CODES =
      Set.of(
          ErrorCode.VERSION_CONFLICT,
          ErrorCode.ALREADY_EXISTS,
          ErrorCode.INVALID_REQUEST,
          ErrorCode.LIMIT_EXCEEDED,
          ErrorCode.SOURCE_ERROR);

  private static final String REVERTED_PROBLEM =
      "has truncated or replaced tables that lack the changes of acknowledged amendments, as during a restore";

  private final CaptureEnvironment environment;
  private final Supplier<OwnerWriter> writer;
  private final AttemptResolver names;
  private final AttemptHistory history;

  Reconciler(CaptureEnvironment environment, Supplier<OwnerWriter> writer, AttemptResolver names) {
    this.environment = environment;
    this.writer = writer;
    this.names = names;
    history = new AttemptHistory(environment);
  }

  RevertedAttempts getRevertedAttempts() {
    return new RevertedAttempts(environment, writer.get(), names);
  }

  private RecoveryRecords getRecords() {
    return new RecoveryRecords(environment, writer.get(), names);
  }

  private Ledger compareEntries(List<LedgerEntry> entries) {
    return new Ledger(
        names,
        entries,
        history::readAttempts,
        () -> getRecords().hasUnloggedAmendment(),
        environment.limits().maxLostAttemptCount());
  }

  /** Returns the ledger after a compaction, which gives it a watermark. */
  private Ledger readCompactedLedger() {
    Ledger ledger = compareEntries(writer.get().readLedger());
    Ledger.Update compaction = ledger.findCompaction();
    if (compaction == null) {
      return ledger;
    }
    tryUpdate(compaction);
    return compareEntries(writer.get().readLedger());
  }

  @CanIgnoreReturnValue
  private boolean tryUpdate(Ledger.Update update) {
    return writer.get().tryUpdateLedger(update.removed(), update.added());
  }

  /**
   * Compares the ledger with the log, and writes nothing: the database may be a restore in
   * progress. Every attempt of the earlier sessions must have been resolved.
   *
   * @param isScanning whether the session will replace the mirror by a scan
   * @throws DivergenceException if an operator must decide
   */
  public LedgerWatch checkAgreement(boolean isScanning) {
    boolean hasLedger = environment.source().hasPreparedWrites() || isAmended();
    if (hasLedger) {
      hasLedger = tryUseLedger(this::checkLedger);
    }
    if (isScanning && isAmended() && !getRevertedAttempts().listAttempts().isEmpty()) {
      throw createDivergence(REVERTED_PROBLEM);
    }
    return new LedgerWatch(names, this::compareEntries, hasLedger);
  }

  /**
   * Precedes the commit of a scan or a truncation, which must also pass a barrier after this call.
   *
   * @throws DivergenceException if the tables lack rows of recent amendments
   */
  public void checkReplacedTables(boolean isTruncated) {
    tryUseLedger(
        () -> {
          if (!getRevertedAttempts().tryAcceptTables(isTruncated)) {
            throw createDivergence(REVERTED_PROBLEM);
          }
        });
  }

  public void recordTruncation() {
    tryUseLedger(getRevertedAttempts()::recordTruncation);
  }

  private boolean isAmended() {
    return !history.readAttempts(0).isEmpty();
  }

  /** Capture continues if only amendments lack a privilege. */
  @CanIgnoreReturnValue
  private boolean tryUseLedger(Runnable work) {
    try {
      work.run();
      return true;
    } catch (DocfedException e) {
      if (e.getCode() != ErrorCode.SOURCE_ERROR || isAmended()) {
        throw e;
      }
      return false;
    }
  }

  private void checkLedger() {
    Ledger ledger = compareEntries(writer.get().readLedger());
    if (!names.listInheritedNames().isEmpty()) {
      throw createDivergence(
          "has prepared transactions from before a restore of the cluster, or of a copy of it");
    }
    if (!ledger.agreesWithLog()) {
      throw createDivergence(
          ledger.getLostAttempts().isEmpty()
              ? "has amendments that the commit log lacks"
              : ledger.isProven()
                  ? "has lost acknowledged amendments"
                  : "has no record of acknowledged amendments");
    }
  }

  private DivergenceException createDivergence(String problem) {
    return new DivergenceException(
        "its database %s; run `docfed source reconcile %s`"
            .formatted(problem, environment.source()));
  }

  /**
   * Creates the ledger if it is absent. Follows {@link #checkAgreement} and the opening of a
   * stream, which checks the server and the mapped tables.
   */
  public void initializeLedger() {
    tryUseLedger(
        () -> {
          compactLedger();
          if (environment.source().hasPreparedWrites()) {
            getRecords().writeKnownSources();
            getRevertedAttempts().initializeMarker();
          }
        });
  }

  /** Leaves a missing or foreign ledger that differs from the log to {@link LedgerWatch}. */
  void compactLedger() {
    Ledger ledger = compareEntries(writer.get().readLedger());
    Ledger.Update compaction = ledger.findCompaction();
    if (compaction != null && (ledger.isProven() || ledger.agreesWithLog())) {
      tryUpdate(compaction);
    }
  }

  /** Applies an operator's decision, and describes what remains. */
  Reconcile.Report applyDecision(Reconcile decision) {
    writer.get().reset();
    // The database may be a replica, or a restore in progress.
    var _ = environment.database().checkPrerequisites(false);
    List<String> refusals = List.of();
    Ledger ledger = readCompactedLedger();
    if (ledger.agreesWithLog() && names.listInheritedNames().isEmpty()) {
      return new Reconcile.Report(decideRevertedAttempts(ledger, decision), false, List.of());
    }
    Predicate<CommittedAttempt> isSelected =
        decision.includesUnlisted()
            ? _ -> true
            : selectAttempts(ledger.getLostAttempts(), decision.versions())::contains;
    for (boolean hasChanged = true; hasChanged; ledger = readCompactedLedger()) {
      List<CommittedAttempt> selected =
          ledger.getLostAttempts().stream().filter(isSelected).toList();
      if (decision.keepsNewer() && !ledger.describeNewerAttempts().isEmpty()) {
        // First, because nothing reveals a missing id once the ledger agrees with the log.
        getRecords().commitMissingIds();
        tryUpdate(
            ledger.removeNewerAttempts(
                () -> getRecords().findSharedAttempts(history::readAttempts)));
      } else if (decision.action() == Reconcile.Action.DISCARD && !selected.isEmpty()) {
        getRevertedAttempts().recordDecision(selected);
        if (tryUpdate(ledger.addAttempts(selected))) {
          logDiscard(selected);
        }
      } else if (decision.action() == Reconcile.Action.REAPPLY) {
        refusals = writeAttempts(ledger, ledger.getLostAttempts(), isSelected);
        hasChanged = refusals.size() < ledger.getLostAttempts().size();
      } else {
        refusals = writeAttempts(ledger, ledger.getLostAttempts(), _ -> false);
        hasChanged = false;
      }
    }
    if (ledger.agreesWithLog()) {
      // The decision did not cover these, which may be changes that the owner has made on purpose.
      refusals = describeRevertedAttempts(ledger);
    }
    List<String> newerLines = new ArrayList<>(ledger.describeNewerAttempts());
    if (!newerLines.isEmpty()) {
      newerLines.addAll(getRecords().describeUnloggedAmendments());
    }
    for (String name : names.listInheritedNames()) {
      newerLines.add(
          "the prepared transaction whose name ends in %s, which may have been acknowledged: unless a copy of this cluster is running, commit it or roll it back in the database"
              .formatted(name));
    }
    return new Reconcile.Report(refusals, ledger.isTruncated(), newerLines);
  }

  private void logDiscard(List<CommittedAttempt> attempts) {
    LOG.warn(
        "An operator has discarded the part at source {} of the versions {}",
        environment.source(),
        Lists.transform(attempts, CommittedAttempt::firstNumber));
  }

  /** Returns a description of each attempt that remains. */
  private List<String> decideRevertedAttempts(Ledger ledger, Reconcile decision) {
    if (decision.action() == Reconcile.Action.NONE) {
      return describeRevertedAttempts(ledger);
    }
    RevertedAttempts reverted = getRevertedAttempts();
    List<CommittedAttempt> listed = reverted.listAttempts();
    Set<CommittedAttempt> selected = selectAttempts(listed, decision.versions());
    if (decision.action() == Reconcile.Action.REAPPLY) {
      return writeAttempts(ledger, listed, selected::contains);
    }
    if (!selected.isEmpty()) {
      List<CommittedAttempt> discarded = listed.stream().filter(selected::contains).toList();
      reverted.recordDecision(discarded);
      logDiscard(discarded);
    }
    return describeRevertedAttempts(ledger);
  }

  private List<String> describeRevertedAttempts(Ledger ledger) {
    return writeAttempts(ledger, getRevertedAttempts().listAttempts(), _ -> false);
  }

  /** Returns the listed attempts with one of the versions, or all listed ones for no version. */
  private static Set<CommittedAttempt> selectAttempts(
      List<CommittedAttempt> listed, List<Long> versions) {
    Set<CommittedAttempt> selected = new HashSet<>(versions.isEmpty() ? listed : List.of());
    for (long version : versions) {
      selected.add(
          listed.stream()
              .filter(
                  attempt ->
                      version >= attempt.firstNumber()
                          && version < attempt.firstNumber() + attempt.amendmentCount())
              .findFirst()
              .orElseThrow(
                  () ->
                      new DocfedException(
                          ErrorCode.INVALID_REQUEST,
                          "version %d is not among the listed amendments".formatted(version))));
    }
    return selected;
  }

  /**
   * Writes the selected ones of the lost or the reverted attempts in commit order, a lost one in
   * one transaction with its entry. Returns a description of each that remains.
   */
  private List<String> writeAttempts(
      Ledger ledger, List<CommittedAttempt> attempts, Predicate<CommittedAttempt> isSelected) {
    List<String> remaining = new ArrayList<>();
    Set<DocumentId> blockedIds = new HashSet<>();
    for (CommittedAttempt attempt : attempts) {
      List<Commit.Amendment> amendments = history.readAmendments(attempt);
      DocumentId id = amendments.getFirst().documentId();
      String refusal =
          blockedIds.contains(id)
              ? "it follows an undecided amendment of its document"
              : tryWriteAttempt(ledger, attempt, amendments, !isSelected.test(attempt));
      if (refusal != null) {
        blockedIds.add(id);
        remaining.add(
            describeAmendments(amendments)
                + (ledger.agreesWithLog()
                    ? ", which the ledger has, so the owner may have undone it on purpose: "
                    : ": ")
                + refusal);
      }
    }
    return remaining;
  }

  /** Returns why the attempt remains lost, or null if it is settled or the ledger has changed. */
  private @Nullable String tryWriteAttempt(
      Ledger ledger,
      CommittedAttempt attempt,
      List<Commit.Amendment> amendments,
      boolean isDryRun) {
    if (!environment.source().hasPreparedWrites()) {
      return "the source lacks amendments: true";
    }
    String refusal = null;
    for (LostChange.WriteOrder order : LostChange.WriteOrder.values()) {
      try {
        writeAttempt(ledger, attempt, amendments, order, isDryRun);
        return isDryRun ? "the fields that it changed have their earlier values" : null;
      } catch (DocfedException e) {
        if (!REFUSAL_CODES.contains(e.getCode())) {
          throw e;
        }
        if (e.getCode() != ErrorCode.INVALID_REQUEST) {
          return e.getMessage();
        }
        refusal = refusal == null ? e.getMessage() : refusal;
      }
    }
    return refusal;
  }

  private void writeAttempt(
      Ledger ledger,
      CommittedAttempt attempt,
      List<Commit.Amendment> amendments,
      LostChange.WriteOrder order,
      boolean isDryRun) {
    DocumentId id = amendments.getFirst().documentId();
    Set<Field> generatedFields = writer.get().listGeneratedFields();
    try (OwnerWriter.Transaction transaction = writer.get().beginTransaction(id)) {
      LockedDocument document = new LockedDocument(environment, id, transaction);
      for (Commit.Amendment amendment : amendments) {
        new LostChange(environment, amendment, generatedFields)
            .writeRows(document, order, isDryRun);
      }
      boolean isLost = !ledger.agreesWithLog();
      Ledger.Update update = ledger.addAttempts(List.of(attempt));
      List<LedgerEntry> added = new ArrayList<>(update.added());
      added.addAll(getRecords().createEntries(amendments));
      if (!isDryRun && (!isLost || transaction.tryUpdateLedger(update.removed(), added))) {
        transaction.commit();
        if (!isLost) {
          getRevertedAttempts().recordDecision(List.of(attempt));
        }
        LOG.warn(
            "The database of source {} had lost {}, which an operator has written again",
            environment.source(),
            describeAmendments(amendments));
      }
    }
  }

  private static String describeAmendments(List<Commit.Amendment> amendments) {
    return "document %s, %s"
        .formatted(
            amendments.getFirst().documentId(),
            String.join(
                " and ",
                Lists.transform(
                    amendments,
                    amendment ->
                        "version %d (amendment \"%s\" by %s)"
                            .formatted(
                                amendment.getNumber(),
                                amendment.info().amendmentId(),
                                amendment.info().user()))));
  }
}

package io.docfed.source.node.recovery;

import com.google.common.collect.Sets;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import io.docfed.commitlog.AmendmentBatch;
import io.docfed.model.id.DocumentId;
import io.docfed.source.wire.AmendmentRecord;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Finds the amendments of live sources that only some of their sources hold. A live database
 * commits documents in any order and knows no commit numbers, so unlike {@link AgreementCheck} this
 * compares each amendment that the surviving log lacks. See journal/recovery-from-databases.md.
 */
public final class LiveAgreementCheck {
  /** The holder has its part of amendments of the documents, and the other source has not. */
  public record MissingParts(String holderName, String otherName, List<DocumentId> ids) {}

  private record HeldAmendment(AmendmentRecord amendment, Set<String> holderNames) {}

  private final SurvivingLog log;
  private final Set<String> liveSourceNames;
  private final Map<String, HeldAmendment> amendmentsById = new LinkedHashMap<>();

  private final Map<String, Long> expiredNumbersBySource = new HashMap<>();

  public LiveAgreementCheck(SurvivingLog log, Set<String> liveSourceNames) {
    this.log = log;
    this.liveSourceNames = liveSourceNames;
  }

  /** A lower record that the log lacks is from a history that an earlier restore has abandoned. */
  public long getFirstNumber() {
    return Math.max(0, log.getHeadNumber() - AgreementCheck.MAX_COMMITS_WITHOUT_RESTORE);
  }

  /** The source may have deleted its records of the commits up to expiredNumber. */
  public void setExpiredNumber(String sourceName, long expiredNumber) {
    if (expiredNumber > log.getHeadNumber()) {
      expiredNumbersBySource.put(sourceName, expiredNumber);
    }
  }

  /** Returns the amendment's sources that would have a record of it, if they held it. */
  private Set<String> listLackingSources(HeldAmendment held) {
    return Sets.filter(
        Sets.difference(held.amendment().sourceNames(), held.holderNames()),
        name ->
            !expiredNumbersBySource.containsKey(name)
                || held.amendment().number() > expiredNumbersBySource.get(name));
  }

  /** Can be repeated. */
  public void addRecord(String holderName, AmendmentRecord amendment) {
    String amendmentId = amendment.info().amendmentId();
    if (amendment.number() >= getFirstNumber()
        && !Collections.disjoint(amendment.sourceNames(), liveSourceNames)
        && !log.containsAmendment(amendmentId)) {
      amendmentsById
          .computeIfAbsent(amendmentId, _ -> new HeldAmendment(amendment, new TreeSet<>()))
          .holderNames()
          .add(holderName);
    }
  }

  /**
   * Returns those of a live source's prepared attempts that have committed, because another source
   * holds their amendment, and counts that as held. A document has one prepared attempt at most.
   */
  public Set<String> addCommittedAttempts(String sourceName, Collection<String> attemptIds) {
    Set<String> committedIds = new HashSet<>();
    for (HeldAmendment held :
        attemptIds.isEmpty() ? List.<HeldAmendment>of() : amendmentsById.values()) {
      if (listLackingSources(held).contains(sourceName)) {
        String prefix = AmendmentRecord.formatAttemptPrefix(held.amendment().info().amendmentId());
        for (String attemptId : attemptIds) {
          if (attemptId.startsWith(prefix)) {
            committedIds.add(attemptId);
            held.holderNames().add(sourceName);
          }
        }
      }
    }
    attemptIds.stream()
        .filter(attemptId -> log.containsAmendment(AmendmentBatch.formatAttemptKey(attemptId)))
        .forEach(committedIds::add);
    return committedIds;
  }

  /**
   * Returns none only if each of the added amendments is at all of its sources, or has expired
   * there.
   */
  public List<MissingParts> listMissingParts() {
    Table<String, String, SortedSet<DocumentId>> idsBySources = TreeBasedTable.create();
    for (HeldAmendment held : amendmentsById.values()) {
      for (String otherName : listLackingSources(held)) {
        idsBySources
            .row(held.holderNames().iterator().next())
            .computeIfAbsent(otherName, _ -> new TreeSet<>())
            .add(held.amendment().documentId());
      }
    }
    return idsBySources.cellSet().stream()
        .map(
            cell ->
                new MissingParts(
                    cell.getRowKey(), cell.getColumnKey(), List.copyOf(cell.getValue())))
        .toList();
  }

  /** Returns the amendments that the source holds, and the log lacks. */
  public List<AmendmentRecord> listAmendments(String holderName) {
    return amendmentsById.values().stream()
        .filter(held -> held.holderNames().contains(holderName))
        .map(HeldAmendment::amendment)
        .toList();
  }
}

package io.docfed.source.node.baseline;

import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.CommitPage;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Shard;
import io.docfed.model.schema.Field;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Finds the appended fields that {@link AdoptionCommits} ahead of a replay record as NULL in every
 * row. A column may have got a default since, which the replayed rows must not take. Used by one
 * thread.
 */
public final class EmptyFields {
  private final Shard shard;
  private final CommitLog log;
  private final AdoptionCommits adoptionCommits;
  private final NavigableMap<Long, List<Field>> fieldsByCommit = new TreeMap<>();
  private boolean isScanned;

  public EmptyFields(Shard shard, CommitLog log, AdoptionCommits adoptionCommits) {
    this.shard = shard;
    this.log = log;
    this.adoptionCommits = adoptionCommits;
  }

  /** A reopened store may be at an earlier position. */
  public void discardScan() {
    isScanned = false;
    fieldsByCommit.clear();
  }

  /** Reads the log from the page to its head, if the source has an appended field. */
  public void scanLogOnce(CommitPage first, Deadline deadline) {
    if (isScanned || first.commits().isEmpty()) {
      return;
    }
    if (shard.source().store().getProperties().hasExternalDatabase()
        && !adoptionCommits.listEarlierViews(log.readMetadata(deadline)).isEmpty()) {
      CommitPage page = first;
      addCommits(page, deadline);
      while (page.position().number() < first.headNumber()) {
        page = log.readCommits(shard.getName(), page.position(), deadline);
        addCommits(page, deadline);
      }
    }
    isScanned = true;
  }

  private void addCommits(CommitPage page, Deadline deadline) {
    for (Commit commit : page.commits()) {
      if (commit instanceof Commit.Baseline imported && AdoptionCommits.isAdoption(imported)) {
        fieldsByCommit.put(
            imported.getNumber(), adoptionCommits.listEmptyFields(imported, deadline));
      }
    }
  }

  public Set<Field> listFieldsAfter(long commitNumber) {
    return fieldsByCommit.tailMap(commitNumber, false).values().stream()
        .flatMap(List::stream)
        .collect(Collectors.toUnmodifiableSet());
  }

  public boolean isEmpty() {
    return fieldsByCommit.isEmpty();
  }
}

package io.docfed.mediator.amendment;

import static java.util.Objects.requireNonNull;

import io.docfed.commitlog.AmendmentInfo;
import io.docfed.commitlog.Commit;
import io.docfed.model.Deadline;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The amendments before and after which the user could see the document. A commit holds only the
 * header parts that it changed, so the others are restored by undoing all later commits. Pages must
 * be read in descending order.
 */
final class VisibleHistory {
  private static final int MIN_SCANNED_COMMITS = 100;

  private final CoordinatorContext context;
  private final PolicyGuard guard;
  private final ChangeWriter writer;
  private final DocumentId id;

  /** The row filter cannot be tested before the commits up to this one. */
  private final long firstSnapshot;

  private Row header;

  /** The row filter's fields whose values no commit has supplied since {@link #resetHeader}. */
  private final Set<Field> unknownFields = new HashSet<>();

  /** The root's {@code _version} before the commit that was undone last, or 0 if unknown. */
  private long rootVersion;

  /** The commits from this number on have been undone in {@link #header}. */
  private long undoneVersion;

  VisibleHistory(
      CoordinatorContext context, PolicyGuard guard, ChangeWriter writer, DocumentId id) {
    this.context = context;
    this.guard = guard;
    this.writer = writer;
    this.id = id;
    Snapshot snapshot = context.log().readSnapshot(Deadline.createUnlimited());
    DocumentDraft draft = context.readDraft(context.createReader(id, snapshot), guard);
    draft.checkExists(guard);
    header = requireNonNull(draft.getHeader());
    guard.checkHistoryAccess(header);
    firstSnapshot =
        context
            .pastVisibility()
            .getFirstSnapshot(guard.getFilterFields(), Deadline.createUnlimited());
    rootVersion = getVersion(header);
    undoneVersion = snapshot.number() + 1;
  }

  /** Returns at most limit amendments, newest first, and none only at the end. */
  List<Commit.Amendment> readPage(long beforeVersion, int limit) {
    if (beforeVersion < undoneVersion && canSkipCommitsFrom(beforeVersion)) {
      undoneVersion = beforeVersion;
    }
    List<Commit.Amendment> page = new ArrayList<>();
    List<Commit.Amendment> commits;
    do {
      commits =
          writer.readHistory(
              context.log(), id, undoneVersion, Math.max(limit, MIN_SCANNED_COMMITS));
      long expiredVersion = context.readExpiredVersion(id);
      for (Commit.Amendment commit : commits) {
        if (commit.getNumber() <= firstSnapshot) {
          return page;
        }
        if (page.size() < limit && commit.getNumber() < expiredVersion) {
          // An owner's change of the header may be missing above this commit.
          resetHeader();
        }
        if (page.size() < limit && undoCommit(commit) && commit.getNumber() < beforeVersion) {
          page.add(commit);
        }
      }
    } while (page.isEmpty() && !commits.isEmpty());
    return page;
  }

  /** Returns whether the last commit below beforeVersion, if any, holds the whole header. */
  private boolean canSkipCommitsFrom(long beforeVersion) {
    return context.router().getHeaderGroups().size() == 1
        && writer.readHistory(context.log(), id, beforeVersion, 1).stream()
            .allMatch(commit -> hasRoot(writer.readHeaderChange(commit)));
  }

  /** Returns whether the commit is visible. */
  private boolean undoCommit(Commit.Amendment commit) {
    ChangeList.Entry change = writer.readHeaderChange(commit);
    AmendmentInfo.Kind kind = commit.info().kind();

    undoneVersion = commit.getNumber();
    if (kind == AmendmentInfo.Kind.DROP) {
      // A drop holds every part that had a row, so the other fields were null.
      resetHeader();
      unknownFields.clear();
    } else if (!hasRoot(change) && rootVersion > commit.getNumber()) {
      // An import or a rebaseline has replaced the read-only root of that time.
      resetHeader();
    }
    rootVersion = change == null ? 0 : getVersion(change.before);
    if (change == null) {
      return isHeaderVisible();
    }

    boolean isVisible = true;
    if (kind != AmendmentInfo.Kind.DROP) {
      patchHeader(change.knownFields, change.after);
      isVisible = isHeaderVisible();
    }
    if (kind == AmendmentInfo.Kind.CREATE) {
      resetHeader();
      return isVisible;
    }
    patchHeader(change.knownFields, change.before);
    return isVisible && isHeaderVisible();
  }

  /** Discards the header's values, because the earlier commits are another document's. */
  private void resetHeader() {
    patchHeader(guard.getFilterFields(), null);
    unknownFields.addAll(guard.getFilterFields());
  }

  /** The row is null if the sources of the fields had none, so that their values were null. */
  private void patchHeader(Collection<Field> fields, @Nullable Row row) {
    header =
        new AmendmentRequest.Patch(List.copyOf(fields), Objects.requireNonNullElse(row, Row.of()))
            .applyTo(header);
    unknownFields.removeAll(fields);
  }

  private boolean isHeaderVisible() {
    return unknownFields.isEmpty() && guard.permits(id, header);
  }

  /** A commit holds the root, which stores {@code _version}, unless the root was read-only. */
  private static boolean hasRoot(ChangeList.@Nullable Entry headerChange) {
    return headerChange != null
        && (getVersion(headerChange.before) > 0 || getVersion(headerChange.after) > 0);
  }

  /** Returns 0 if the header is null or has no {@code _version}. */
  private static long getVersion(@Nullable Row header) {
    return header != null && header.get(Schema.VERSION_FIELD) instanceof Long version ? version : 0;
  }
}

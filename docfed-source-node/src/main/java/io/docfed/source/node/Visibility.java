package io.docfed.source.node;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.source.wire.SourceViews;
import org.jspecify.annotations.Nullable;

/**
 * What a node may show and accept while some mediator may not know its views.
 *
 * @param needsAttachment whether the shard's rows exist only from its first commit on
 * @param isAttachmentPending whether that commit is still to come
 * @param narrowerViews the registered views, if the node's own are wider
 */
record Visibility(
    Source source,
    boolean needsAttachment,
    boolean isAttachmentPending,
    @Nullable SourceViews narrowerViews) {
  /** Returns whether the shard is empty at a snapshot in which its last commit is lastCommit. */
  boolean hidesRows(long lastCommit) {
    return needsAttachment && lastCommit == 0;
  }

  /**
   * Refuses to read the rows that a wider condition has added to a read-only source: an outdated
   * mediator would assume that they satisfy the narrower one.
   */
  void checkReadable() {
    if (narrowerViews == null || !source.readOnly()) {
      return;
    }
    for (FragmentView view : source.views()) {
      boolean isNewFragment =
          narrowerViews.views().stream().noneMatch(old -> old.fragment().equals(view.fragment()));
      if (isNewFragment ? !view.selection().isEmpty() : !narrowerViews.coversRows(view)) {
        throw createRefusal();
      }
    }
  }

  /** Refuses a change that an outdated mediator would misread, or erase with its next amendment. */
  void checkChange(DocumentChange change) {
    if (narrowerViews == null) {
      return;
    }
    for (RowChange row : change.rows()) {
      if (row.after() != null && !narrowerViews.coversRow(row.fragmentIndex(), row.after())) {
        throw createRefusal();
      }
    }
  }

  void checkAmendable(long lastCommit) {
    if (hidesRows(lastCommit)) {
      throw createRefusal();
    }
  }

  void checkImportable() {
    if (isAttachmentPending || narrowerViews != null) {
      throw createRefusal();
    }
  }

  private DocfedException createRefusal() {
    return new DocfedException(
        ErrorCode.SOURCE_UNREACHABLE,
        "the new view of "
            + source
            + " takes effect once every mediator runs with the current federation file");
  }
}

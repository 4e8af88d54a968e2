package io.docfed.view.follow;

import io.docfed.commitlog.Commit;
import io.docfed.commitlog.ShardChange;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.MaterializedView;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.DocumentId;

/** Builds the {@link DocumentUpdate}s of one federation's commits. */
final class DocumentUpdates {
  private final Federation federation;
  private final boolean hasLiveSource;

  DocumentUpdates(Federation federation) {
    this.federation = federation;
    hasLiveSource = !federation.listLiveSources().isEmpty();
  }

  DocumentUpdate createUpdate(
      MaterializedView view, DocumentId id, Commit commit, DocumentUpdate.Kind kind) {
    return new DocumentUpdate(federation, view, id, commit, kind, hasLiveSource);
  }

  void addChange(DocumentUpdate update, ShardChange change) {
    Source source = federation.findSourceOfShard(change.shardName());
    // A slice that replays the commits of a removed source is about to be discarded.
    if (source != null) {
      update.addChanges(source, change.change().rows());
    }
  }
}

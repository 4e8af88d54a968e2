package io.docfed.view.follow;

import io.docfed.commitlog.LogPosition;
import io.docfed.model.id.IdList;
import io.docfed.view.storage.SliceImports;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** What one commit means for one slice. */
sealed interface SliceUpdate {
  LogPosition position();

  record Documents(LogPosition position, Collection<DocumentUpdate> updates)
      implements SliceUpdate {}

  /**
   * The documents of an import.
   *
   * @param unstagedIds those that the slice must fetch
   */
  record Import(LogPosition position, SliceImports.@Nullable Staged staged, IdList unstagedIds)
      implements SliceUpdate {}
}

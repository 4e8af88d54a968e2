package io.docfed.mediator.amendment;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.ViewGroup;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.model.value.Row;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Predicts which partition holds a part of a header, which an id does not reveal. Thread-safe. */
final class HeaderLocator {
  private static final int MAX_CACHED_HOLDER_COUNT = 100_000;

  private final List<ViewGroup> headerGroups;
  private final LocationHint hint;
  private final Cache<HeaderPart, Source> recentHolders =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_CACHED_HOLDER_COUNT).build();

  private record HeaderPart(DocumentId id, ViewGroup group) {}

  HeaderLocator(List<ViewGroup> headerGroups, LocationHint hint) {
    this.headerGroups = headerGroups;
    this.hint = hint;
  }

  /** Caches where a header is, so that its next amendment asks one source. */
  void recordHolders(DocumentId id, Row header) {
    for (ViewGroup group : headerGroups) {
      Source holder = group.sources().size() > 1 ? findHolder(group, header) : null;
      if (holder != null) {
        recentHolders.put(new HeaderPart(id, group), holder);
      }
    }
  }

  /** Returns the holder as of this mediator's last attempt on the document, or null. */
  @Nullable Source findCachedHolder(DocumentId id, ViewGroup group) {
    return recentHolders.getIfPresent(new HeaderPart(id, group));
  }

  void invalidateHolder(DocumentId id, ViewGroup group) {
    recentHolders.invalidate(new HeaderPart(id, group));
  }

  /** Returns the row of the {@link LocationHint}, or null. May block. */
  @Nullable Row findHintedRow(DocumentId id, ViewGroup group, Snapshot snapshot) {
    return group.isRoot() ? hint.predictLocation(id, snapshot) : null;
  }

  static @Nullable Source findHolder(ViewGroup group, Row header) {
    return group.sources().stream()
        .filter(source -> ChangeRouter.holdsDocument(source, header))
        .findFirst()
        .orElse(null);
  }
}

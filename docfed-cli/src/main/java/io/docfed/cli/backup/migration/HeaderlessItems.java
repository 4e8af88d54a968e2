package io.docfed.cli.backup.migration;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.PeekingIterator;
import com.google.common.io.Closer;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Schema;
import io.docfed.source.backup.ShardBackup;
import io.docfed.storage.StoredObject;
import io.docfed.store.postgresql.PostgresStoreProvider;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds what a backup of format 1 may lack. It omits a PostgreSQL source's items whose document has
 * no row in that source's part of the header. Such items are visible if another source holds the
 * document's first header field.
 *
 * @param federation the cluster's, of which the backup's is an earlier version
 * @param getShardFile returns the backup's file of a shard, which need not exist
 */
public record HeaderlessItems(Federation federation, Function<Shard, StoredObject> getShardFile) {
  /** The last format that omits them. */
  public static final int FORMAT_VERSION = 1;

  private static final int MAX_LISTED_ID_COUNT = 20;

  /** Returns whether the export of this source omitted its items without a header. */
  public static boolean isAffected(Source backedUp) {
    return backedUp.store().type().equals(PostgresStoreProvider.TYPE)
        && backedUp.views().size() > 1
        && backedUp.views().getFirst().fragment().isHeader();
  }

  /**
   * Describes the visible items that the shard's file may lack, or returns null if it lacks none.
   *
   * @param backedUp the shard's source as the backup defines it
   */
  public @Nullable String describeVisibleItems(Shard shard, Source backedUp) throws IOException {
    if (!isAffected(backedUp) || backedUp.views().getFirst().listsAllDocuments()) {
      return null;
    }
    String documents = describeDocumentsWithoutRow(shard);
    return documents == null
        ? null
        : "the backup is from an earlier release, which omitted the %s at %s of each document without a row in that source's part of the header: %s"
            .formatted(
                String.join(
                    " and ",
                    backedUp.views().stream()
                        .skip(1)
                        .map(view -> view.fragment().toString())
                        .toList()),
                shard,
                documents);
  }

  /** Merges the files, which are in identity order. */
  private @Nullable String describeDocumentsWithoutRow(Shard shard) throws IOException {
    List<Shard> rootShards =
        federation.getShards().stream().filter(other -> holdsVersions(other.source())).toList();
    if (rootShards.stream().anyMatch(root -> root.source().readOnly())) {
      return "any document of a read-only source";
    }
    try (Closer closer = Closer.create()) {
      List<Iterator<DocumentId>> rootIds = new ArrayList<>();
      for (Shard root : rootShards) {
        if (getShardFile.apply(root).exists()) {
          rootIds.add(closer.register(ShardBackup.openIds(getShardFile.apply(root), root)));
        }
      }
      PeekingIterator<DocumentId> heldIds =
          Iterators.peekingIterator(
              closer.register(ShardBackup.openIds(getShardFile.apply(shard), shard)));
      Iterator<DocumentId> absentIds =
          Iterators.filter(
              Iterators.mergeSorted(rootIds, Comparator.naturalOrder()),
              id -> shard.covers(id) && !advanceTo(heldIds, id));
      List<DocumentId> listedIds =
          Lists.newArrayList(Iterators.limit(absentIds, MAX_LISTED_ID_COUNT));
      int furtherCount = Iterators.size(absentIds);
      return listedIds.isEmpty()
          ? null
          : federation.getSchema().identityName()
              + " "
              + listedIds
              + (furtherCount == 0 ? "" : " and " + furtherCount + " more");
    }
  }

  private static boolean holdsVersions(Source source) {
    FragmentView first = source.views().getFirst();
    return first.fields().contains(Schema.VERSION_FIELD);
  }

  /** Skips the lower ids, and returns whether the next one is id. */
  private static boolean advanceTo(PeekingIterator<DocumentId> ids, DocumentId id) {
    while (ids.hasNext() && ids.peek().compareTo(id) < 0) {
      ids.next();
    }
    return ids.hasNext() && ids.peek().equals(id);
  }
}

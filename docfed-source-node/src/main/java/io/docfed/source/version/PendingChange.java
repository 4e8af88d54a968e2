package io.docfed.source.version;

import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.schema.Fragment;
import io.docfed.model.value.Row;
import io.docfed.model.value.Values;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The after-images of a committed amendment that the store may not hold yet. Immutable. */
public final class PendingChange {
  /** The deletion of a whole document. It must be the last pending change of that document. */
  public static final PendingChange DROP = new PendingChange(Map.of(), null);

  /** A larger change keeps no before-images, and counts as affecting every selection. */
  private static final int MAX_COMPARED_ROW_COUNT = 256;

  private static final Comparator<AfterImage> KEY_ORDER =
      Comparator.comparing(AfterImage::key, Values::compare);

  /** The row is null after a delete. */
  record AfterImage(Object key, @Nullable Row row) {}

  private final Map<Integer, List<AfterImage>> imagesByFragmentIndex;
  private final @Nullable List<RowChange> rows;

  private PendingChange(
      Map<Integer, List<AfterImage>> imagesByFragmentIndex, @Nullable List<RowChange> rows) {
    this.imagesByFragmentIndex = imagesByFragmentIndex;
    this.rows = rows;
  }

  /** Sorts the rows of one commit's parts by key. The last change of a key takes precedence. */
  public static PendingChange collectParts(Iterable<DocumentChange> parts) {
    Map<Integer, List<AfterImage>> images = new HashMap<>();
    List<RowChange> firstRows = new ArrayList<>();
    for (DocumentChange part : parts) {
      for (RowChange row : part.rows()) {
        images
            .computeIfAbsent(row.fragmentIndex(), _ -> new ArrayList<>())
            .add(new AfterImage(PatchedRows.getKey(row), row.after()));
        if (firstRows.size() <= MAX_COMPARED_ROW_COUNT) {
          firstRows.add(row);
        }
      }
    }
    images.replaceAll((_, unsorted) -> sortDistinct(unsorted));
    return new PendingChange(images, firstRows.size() > MAX_COMPARED_ROW_COUNT ? null : firstRows);
  }

  private static List<AfterImage> sortDistinct(List<AfterImage> images) {
    images.sort(KEY_ORDER);
    List<AfterImage> distinct = new ArrayList<>(images.size());
    for (AfterImage image : images) {
      if (!distinct.isEmpty() && KEY_ORDER.compare(distinct.getLast(), image) == 0) {
        distinct.removeLast();
      }
      distinct.add(image);
    }
    return distinct;
  }

  /** Returns the rows with their before-images, or null for a large change. */
  @Nullable List<RowChange> findRows() {
    return rows;
  }

  boolean containsKey(Fragment fragment, Object key) {
    return searchKey(listImages(fragment, null), key) >= 0;
  }

  /** Returns the fragment's images above {@code afterKey}, or all if that is null, in key order. */
  List<AfterImage> listImages(Fragment fragment, @Nullable Object afterKey) {
    List<AfterImage> images = imagesByFragmentIndex.getOrDefault(fragment.index(), List.of());
    return afterKey == null
        ? images
        : images.subList(Math.abs(searchKey(images, afterKey) + 1), images.size());
  }

  private static int searchKey(List<AfterImage> images, Object key) {
    return Collections.binarySearch(images, new AfterImage(key, null), KEY_ORDER);
  }
}

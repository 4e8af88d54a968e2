package io.docfed.mediator.fetch;

import io.docfed.model.catalog.Source;
import io.docfed.model.id.IdList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Remembers which source holds a candidate document, among sources that partition the header. An id
 * does not reveal that, so without this every id would go to all of them.
 */
public final class DocumentLocator {

  private final Map<Source, IdList> idsBySource = new HashMap<>();

  DocumentLocator() {}

  /** Records that the source returned the ids. */
  public void record(Source source, IdList ids) {
    if (!ids.isEmpty() && !source.headerSelection().isEmpty()) {
      idsBySource.merge(source, ids, IdList::union);
    }
  }

  /** Forgets all other ids, which bounds the memory. */
  public void retain(IdList ids) {
    idsBySource.replaceAll((_, located) -> located.intersect(ids));
    idsBySource.values().removeIf(IdList::isEmpty);
  }

  IdList getIds(Source source) {
    return idsBySource.getOrDefault(source, IdList.EMPTY);
  }

  /**
   * Returns the ids that may be at any of the sources, each document being at one of them at most.
   */
  IdList findUnlocated(IdList ids, List<Source> sources) {
    List<IdList> located = new ArrayList<>();
    idsBySource.forEach(
        (source, own) -> {
          if (sources.contains(source)) {
            located.add(own.intersect(ids));
          }
        });
    return ids.subtract(IdList.unionAll(located));
  }
}

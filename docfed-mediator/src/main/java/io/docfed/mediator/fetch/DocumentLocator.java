package io.docfed.mediator.fetch;

import io.docfed.model.catalog.Source;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Caches which source holds a candidate document, among sources that partition the header. An id
 * does not reveal that, so without this every id would be sent to all of them.
 */
public final class DocumentLocator {

  private final Map<Source, IdList> idsBySource = new HashMap<>();

  DocumentLocator() {}

  /** Records that the source returned the ids. */
  public void record(Source source, IdList ids) {
    if (!ids.isEmpty() && !source.getHeaderSelection().isEmpty()) {
      idsBySource.merge(source, ids, IdList::union);
    }
  }

  /** Evicts all other ids, which bounds the memory. */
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

  public boolean isLocated(DocumentId id) {
    for (IdList located : idsBySource.values()) {
      if (located.contains(id)) {
        return true;
      }
    }
    return false;
  }

  /** Divides the ids into those of each known source, and the rest. */
  public List<IdList> groupBySource(IdList ids) {
    List<IdList> groups = new ArrayList<>();
    for (IdList located : idsBySource.values()) {
      groups.add(located.intersect(ids));
    }
    IdList locatedIds = IdList.unionAll(groups);
    if (locatedIds.size() < groups.stream().mapToInt(IdList::size).sum()) {
      // The header has several partitioned parts.
      return List.of(ids);
    }
    groups.add(ids.subtract(locatedIds));
    return groups;
  }
}

package io.docfed.view.build;

import com.google.common.collect.Maps;
import io.docfed.model.catalog.Shard;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import java.util.Map;

/**
 * Ids whose documents are read together.
 *
 * @param idsByShard for some shards, exactly those of the ids that they hold
 * @param isDense whether these are all documents between the first and the last id
 */
record IdBatch(IdList ids, Map<Shard, IdList> idsByShard, boolean isDense) {
  IdBatch selectRange(IdRange range) {
    return new IdBatch(
        ids.within(range),
        Map.copyOf(Maps.transformValues(idsByShard, held -> held.within(range))),
        isDense);
  }
}

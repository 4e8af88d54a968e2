package io.docfed.mediator.amendment;

import io.docfed.model.catalog.Source;
import io.docfed.model.value.Row;
import java.util.List;
import java.util.Set;

/**
 * A header without the fields of its read-only parts, other than the root.
 *
 * @param sourcesWithoutRow hold a part of the header, but no row of this document yet. That is the
 *     state of a document that its owner created outside the engine
 * @param conflictingRows the headers that other read-only partitions hold with the same id
 */
record StoredHeader(Row row, Set<Source> sourcesWithoutRow, List<Row> conflictingRows) {}

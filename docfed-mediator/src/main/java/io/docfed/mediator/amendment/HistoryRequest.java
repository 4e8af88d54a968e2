package io.docfed.mediator.amendment;

import io.docfed.model.id.DocumentId;

/**
 * A page of one document's history.
 *
 * @param beforeVersion only older amendments are written; Long.MAX_VALUE for the first page
 */
public record HistoryRequest(DocumentId id, long beforeVersion, int limit, ChangeFormat format) {}

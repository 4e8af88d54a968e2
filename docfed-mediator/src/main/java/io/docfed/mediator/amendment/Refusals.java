package io.docfed.mediator.amendment;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.CaptureConfig;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.FieldFilter;

/** The errors with which an amendment is refused. */
final class Refusals {
  private Refusals() {}

  static DocfedException createInvalid(String message) {
    return new DocfedException(ErrorCode.INVALID_REQUEST, message);
  }

  static DocfedException createNotFound(Schema schema, DocumentId id) {
    return new DocfedException(
        ErrorCode.NOT_FOUND, describeDocument(schema, id) + " does not exist");
  }

  static DocfedException createAlreadyExists(Schema schema, DocumentId id) {
    return new DocfedException(
        ErrorCode.ALREADY_EXISTS, describeDocument(schema, id) + " already exists");
  }

  static DocfedException readOnly(Source source) {
    CaptureConfig capture = source.capture();
    if (capture == null) {
      return createInvalid("source " + source + " is read-only, and its data cannot be amended");
    }
    String reason =
        capture.findAmendmentRefusal().map(", and "::concat).orElse(" without amendments: true");
    return createInvalid(
        "source %s is live%s, so only its owner changes its data".formatted(source, reason));
  }

  static String describeDocument(Schema schema, DocumentId id) {
    return "the document with " + schema.identityName() + " " + id;
  }

  static String describeKey(Fragment collection, Object key) {
    return FieldFilter.In.of(collection.getKeyField(), key).toString();
  }

  static DocfedException createBusy(DocumentId id) {
    return new DocfedException(
        ErrorCode.OVERLOADED, "other amendments kept document " + id + " busy");
  }
}

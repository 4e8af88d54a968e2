package io.docfed.mediator.amendment;

import io.docfed.mediator.access.AccessPolicy;
import io.docfed.mediator.read.Projection;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.id.DocumentId;
import io.docfed.model.json.DocumentValidator;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.planner.sql.DocumentAccess;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies a user's {@link AccessPolicy} to amendments and their history. */
final class PolicyGuard {
  private static final Logger LOG = LoggerFactory.getLogger(PolicyGuard.class);

  private final Schema schema;
  private final AccessPolicy policy;
  private final DocumentAccess access;
  private final List<Field> filterFields;

  PolicyGuard(Schema schema, AccessPolicy policy) {
    this.schema = schema;
    this.policy = policy;
    access = policy.compile(schema);
    filterFields = Projection.readBy(schema, List.of(access.getRowFilter())).headerFields();
  }

  /** Returns the header fields that the row filter reads. */
  List<Field> getFilterFields() {
    return filterFields;
  }

  boolean hasRowFilter() {
    return policy.rowFilter() != null;
  }

  boolean hasHiddenFields() {
    return !policy.hiddenFields().isEmpty();
  }

  boolean permits(DocumentId id, Row header) {
    return !hasRowFilter() || access.permits(new Document(id, List.of(List.of(header))));
  }

  boolean isVisible(Field field) {
    return access.isVisible(field);
  }

  boolean isVisible(Fragment fragment) {
    return access.isVisible(fragment);
  }

  boolean hidesPlacement(Federation federation) {
    return access.hidesPlacement(federation.getPartitioningFields());
  }

  /** Returns the error as the user may see it. A source's reason that is omitted is logged. */
  DocfedException redactRefusal(DocumentId id, DocfedException error, Federation federation) {
    if (!(error instanceof RedactableRefusal refusal) || policy.isUnrestricted()) {
      return error;
    }
    if (refusal.disclosure == RedactableRefusal.Disclosure.STORED_VALUES) {
      LOG.info(
          "a source refused changes to document {}: {}",
          id,
          error.getMessage().replaceAll("\\p{Cntrl}", " "));
    } else if (!hidesPlacement(federation)) {
      return error;
    }
    return new DocfedException(error.getCode(), refusal.redactedMessage);
  }

  /** Must precede the check of the whole row's size, whose outcome depends on hidden texts. */
  void checkRowSize(Fragment fragment, @Nullable Row before, @Nullable Row after) {
    if (before != null && after != null && !policy.hiddenFields().isEmpty()) {
      DocumentValidator.checkVisibleRowSize(
          fragment, access.getVisibleFields(fragment), before, after);
    }
  }

  /** A user cannot put a document where they could not see it. */
  void checkResult(DocumentId id, Row header) {
    if (!permits(id, header)) {
      throw new DocfedException(
          ErrorCode.FORBIDDEN,
          "document " + id + " would not satisfy your row filter after the amendment");
    }
  }

  /** A user cannot write or delete data that is hidden from them. */
  void checkOperation(AmendmentRequest.Operation operation) {
    if (policy.hiddenFields().isEmpty()) {
      return;
    }
    switch (operation) {
      case AmendmentRequest.Update update -> {
        checkFields(update.header().fields());
        update
            .edits()
            .forEach(
                (collection, edits) -> {
                  for (AmendmentRequest.ItemEdit edit : edits.values()) {
                    checkFields(edit.patch() == null ? collection.fields() : edit.patch().fields());
                  }
                });
      }
      case AmendmentRequest.Create create -> {
        checkSetFields(schema.getHeader(), create.header());
        create.items().forEachItem(this::checkSetFields);
      }
      case AmendmentRequest.Drop _ ->
          throw new DocfedException(
              ErrorCode.FORBIDDEN, "a user from whom fields are hidden cannot drop a document");
    }
  }

  private void checkSetFields(Fragment fragment, Row row) {
    checkFields(fragment.fields().stream().filter(field -> row.get(field) != null).toList());
  }

  private void checkFields(List<Field> fields) {
    for (Field field : fields) {
      Fragment fragment = schema.getFragment(field.fragmentIndex());
      if (!isVisible(fragment) || !isVisible(field)) {
        throw new DocfedException(
            ErrorCode.FORBIDDEN,
            "the amendment would change data of " + fragment + " that is hidden from you");
      }
    }
  }
}

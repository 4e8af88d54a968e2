package io.docfed.mediator.amendment;

import io.docfed.mediator.access.AccessPolicy;
import io.docfed.mediator.read.Projection;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.ViewGroup;
import io.docfed.model.change.WriteRule;
import io.docfed.model.expression.Expression;
import io.docfed.model.id.DocumentId;
import io.docfed.model.json.DocumentValidator;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.sql.DocumentAccess;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies a user's {@link AccessPolicy} to amendments and their history. */
final class PolicyGuard {
  private static final Logger LOG = LoggerFactory.getLogger(PolicyGuard.class);

  private final Federation federation;
  private final Schema schema;
  private final AccessPolicy policy;
  private final DocumentAccess access;
  private final List<Field> filterFields;

  PolicyGuard(Federation federation, AccessPolicy policy) {
    this.federation = federation;
    schema = federation.getSchema();
    this.policy = policy;
    access = policy.compileForRequests(schema, federation.getPartitioningFields());
    filterFields = Projection.readBy(schema, List.of(access.getRowFilter())).headerFields();
  }

  /** Returns the header fields that the row filter reads. */
  List<Field> getFilterFields() {
    return filterFields;
  }

  AccessPolicy getPolicy() {
    return policy;
  }

  DocumentAccess getAccess() {
    return access;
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

  boolean canDiscloseHiddenField(WriteRule rule) {
    return !policy.trustedRules().contains(rule.name())
        && !rule.inputFields().stream().allMatch(this::isVisible);
  }

  /** Returns the error as the user may see it. A source's reason that is omitted is logged. */
  DocfedException redactRefusal(DocumentId id, DocfedException error) {
    if (!(error instanceof RedactableRefusal) || policy.isUnrestricted()) {
      return error;
    }
    LOG.info(
        "a source refused changes to document {}: {}",
        id,
        error.getMessage().replaceAll("\\p{Cntrl}", " "));
    return new DocfedException(
        error.getCode(),
        "a source refuses the changes, and its reason may quote data that is hidden from you (the mediator's log shows it)");
  }

  /** Throws LIMIT_EXCEEDED for a row that grows too large, whatever the length of hidden texts. */
  void checkRowSize(Fragment fragment, @Nullable Row before, @Nullable Row after) {
    if (after == null) {
      return;
    }
    if (before == null || policy.hiddenFields().isEmpty()) {
      DocumentValidator.checkRowSize(fragment, before, after);
    } else {
      DocumentValidator.checkVisibleRowSize(
          fragment, access.getVisibleFields(fragment), before, after);
    }
  }

  /**
   * Refuses the history of a visible document if an owner writes a field of the row filter. Its
   * earlier values are unknown, so an amendment may be from when it hid the document.
   */
  void checkHistoryAccess(Row header) {
    for (Field field : filterFields) {
      if (!field.equals(Schema.VERSION_FIELD) && mayHaveChangedUnrecorded(field, header)) {
        throw new DocfedException(
            ErrorCode.FORBIDDEN,
            "you cannot read this history: your row filter tests %s, whose earlier values are unknown, because its source's owner writes it"
                .formatted(field));
      }
    }
  }

  private boolean mayHaveChangedUnrecorded(Field field, Row header) {
    ViewGroup group = federation.getGroup(field);
    if (!group.isRoot()) {
      return !group.sources().stream().allMatch(Source::isManaged);
    }
    List<Source> ownerWritten = group.sources().stream().filter(Source::readOnly).toList();
    // A managed or live root has a commit for each change, and the only other view may fix the
    // value.
    return ownerWritten.stream().anyMatch(source -> ChangeRouter.holdsDocument(source, header))
        && !(ownerWritten.size() == 1 && selectsOneValue(ownerWritten.getFirst(), field));
  }

  private static boolean selectsOneValue(Source source, Field field) {
    return source.getHeaderSelection().stream()
        .anyMatch(
            filter ->
                filter instanceof FieldFilter.In(Field tested, List<Object> values)
                    && tested.equals(field)
                    && values.size() == 1);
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
        checkFilterInputs(update.header().fields());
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

  /**
   * Under {@code amount <= credit_limit}, {@link #checkResult} would compare with a hidden limit.
   */
  private void checkFilterInputs(List<Field> writtenFields) {
    for (Expression conjunct : Expressions.getConjuncts(access.getRowFilter())) {
      List<Field> inputs = Projection.readBy(schema, List.of(conjunct)).headerFields();
      for (Field field : writtenFields) {
        if (inputs.contains(field) && !inputs.stream().allMatch(this::isVisible)) {
          throw new DocfedException(
              ErrorCode.FORBIDDEN,
              "you cannot change %s: your row filter tests it together with a hidden field"
                  .formatted(field));
        }
      }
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

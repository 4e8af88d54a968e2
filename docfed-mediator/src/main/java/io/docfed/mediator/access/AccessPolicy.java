package io.docfed.mediator.access;

import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.planner.sql.DocumentAccess;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The data that a user may read and amend. Equal policies are interchangeable, so a policy can be
 * part of a cache key.
 *
 * @param rowFilter an SQL predicate over the header fields, such as {@code region = 'north'}.
 *     Documents for which it is not true do not exist for the user. Null permits all documents.
 * @param hiddenFields header fields ({@code amount}), whole collections ({@code notes}) and
 *     collection fields ({@code notes.author}) that the user can neither read nor filter on
 * @param trustedRules the names of the databases' write rules that the user's amendments may run,
 *     although they can read a hidden field
 */
public record AccessPolicy(
    @Nullable String rowFilter, Set<String> hiddenFields, Set<String> trustedRules) {
  public static final AccessPolicy UNRESTRICTED = new AccessPolicy(null, Set.of());

  public AccessPolicy {
    hiddenFields = Set.copyOf(hiddenFields);
    trustedRules = Set.copyOf(trustedRules);
  }

  public AccessPolicy(@Nullable String rowFilter, Set<String> hiddenFields) {
    this(rowFilter, hiddenFields, Set.of());
  }

  public boolean isUnrestricted() {
    return rowFilter == null && hiddenFields.isEmpty();
  }

  /**
   * Checks this policy against the schema. Throws a DocfedException that names what does not fit.
   */
  public DocumentAccess compile(Schema schema) {
    return new DocumentAccess(schema, rowFilter, hiddenFields);
  }

  /** Throws FORBIDDEN if the sources have changed so that this policy cannot be enforced. */
  public DocumentAccess compileForRequests(Schema schema, Set<Field> partitioningFields) {
    DocumentAccess access = compile(schema);
    access.checkPlacementVisible(partitioningFields, ErrorCode.FORBIDDEN);
    return access;
  }

  /** Throws a DocfedException that says why this policy cannot be set. */
  public void checkEnforceable(Federation federation) {
    compile(federation.getSchema())
        .checkPlacementVisible(federation.getPartitioningFields(), ErrorCode.INVALID_REQUEST);
  }
}

package io.docfed.mediator.access;

import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.MaterializedView;
import io.docfed.model.schema.Field;
import java.util.HashSet;
import java.util.Set;

/**
 * The authenticated user of a request. The servers check {@code role} before they call a service;
 * the services enforce {@code policy}.
 */
public record Principal(String name, Role role, AccessPolicy policy) {
  /** The built-in user that owns the administrator's token of a new cluster. */
  public static final Principal ADMINISTRATOR =
      new Principal("admin", Role.ADMINISTRATOR, AccessPolicy.UNRESTRICTED);

  public boolean hasRowFilter() {
    return policy.rowFilter() != null;
  }

  /**
   * Returns whether the counters of sources and views depend on data that is hidden from the user.
   */
  public boolean hidesCounters(Federation federation) {
    if (policy.hiddenFields().isEmpty() || hasRowFilter()) {
      return hasRowFilter();
    }
    Set<Field> testedFields = new HashSet<>(federation.getPartitioningFields());
    for (MaterializedView view : federation.getMaterializedViews()) {
      if (view.filter() != null) {
        view.filter().filters().forEach(filter -> testedFields.add(filter.field()));
      }
    }
    return policy.compile(federation.getSchema()).hidesAnyField(testedFields);
  }
}

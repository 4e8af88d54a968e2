package io.docfed.mediator.feed;

import com.google.common.collect.Lists;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.mediator.access.AccessPolicy;
import io.docfed.mediator.amendment.EarlierFederations;
import io.docfed.mediator.amendment.PastVisibility;
import io.docfed.mediator.live.LiveSources;
import io.docfed.mediator.read.DocumentReaderFactory;
import io.docfed.mediator.read.Projection;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.expression.Expression;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.planner.rewrite.FilterNormalizer;
import io.docfed.planner.rewrite.ViewSelector;
import io.docfed.planner.sql.DocumentAccess;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The collaborators of one version of the definition.
 *
 * @param readers check no live source, because the past is never stale
 */
public record FeedContext(
    Federation federation,
    CommitLog log,
    DocumentReaderFactory readers,
    LiveSources live,
    EarlierFederations earlierFederations,
    PastVisibility pastVisibility) {
  /** Returns whether a version of the definition renames, adds or removes data without commits. */
  public boolean changesDocuments(Commit.DefinitionChange change) {
    Federation before = earlierFederations.getVersion(change.version() - 1);
    Federation after = earlierFederations.getVersion(change.version());
    return lacksSourceOf(after, before)
        || !describeSchema(after).equals(describeSchema(before))
        || !describeExternalSources(after).equals(describeExternalSources(before));
  }

  /** An added source, another mode or a wider view brings in rows that no commit lists. */
  private static Set<List<Object>> describeExternalSources(Federation federation) {
    return federation.getSources().stream()
        .filter(Source::hasOwnerRows)
        .map(source -> List.of(source.name(), source.readOnly(), source.isLive(), source.views()))
        .collect(Collectors.toSet());
  }

  private static List<Object> describeSchema(Federation federation) {
    Schema schema = federation.getSchema();
    return List.of(
        schema.identityName(),
        schema.fragments(),
        Lists.transform(schema.fragments(), Fragment::fields));
  }

  static boolean lacksSourceOf(Federation later, Federation earlier) {
    return earlier.getSources().stream()
        .anyMatch(source -> later.findSource(source.name()) == null);
  }

  /** Returns the names of the read-only sources that can hold what decides a filter. */
  public List<String> listUnversionedInputs(Expression filter, @Nullable Object[] slots) {
    Schema schema = federation.getSchema();
    return Projection.readBy(schema, List.of(filter))
        .withExistence(schema)
        .findSources(
            new ViewSelector(federation),
            new FilterNormalizer(federation, slots).normalize(filter).getHeaderFilters())
        .stream()
        .filter(Source::readOnly)
        .map(Source::name)
        .sorted()
        .toList();
  }

  /** Throws FORBIDDEN if the earlier values that the policy's row filter tests are unknown. */
  DocumentAccess compileAccess(AccessPolicy policy) {
    DocumentAccess access =
        policy.compileForRequests(federation.getSchema(), federation.getPartitioningFields());
    if (access.restrictsRows()
        && !listUnversionedInputs(access.getRowFilter(), new Object[0]).isEmpty()) {
      throw new DocfedException(
          ErrorCode.FORBIDDEN,
          "your row filter depends on a read-only source, whose earlier values are unknown");
    }
    return access;
  }

  static Set<Field> listFilterFields(DocumentAccess access) {
    Set<Field> fields = new HashSet<>(Set.of(Schema.VERSION_FIELD));
    fields.addAll(access.getFilterFields());
    return fields;
  }
}

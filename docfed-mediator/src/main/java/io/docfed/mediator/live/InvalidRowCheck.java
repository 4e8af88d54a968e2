package io.docfed.mediator.live;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.docfed.commitlog.capture.InvalidRow;
import io.docfed.commitlog.capture.MirrorCondition;
import io.docfed.mediator.read.DocumentReader;
import io.docfed.mediator.read.Projection;
import io.docfed.mediator.read.ReaderOptions;
import io.docfed.mediator.read.Scan;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Source;
import io.docfed.model.expression.ComparisonOperator;
import io.docfed.model.expression.EvaluationContext;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Interpreter;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Order;
import io.docfed.model.value.Document;
import io.docfed.planner.logical.Expressions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides which invalid rows one read could depend on. The mirrors and the views lack those rows,
 * so a document that has one is unknown wherever the read needs that row's fragment.
 */
final class InvalidRowCheck {
  /** An invalid row that leaves its document's existence certain, and these fields unknown. */
  private record UnknownPart(InvalidRow row, Set<Field> fields) {
    UnknownPart union(UnknownPart other) {
      return new UnknownPart(row, Sets.union(fields, other.fields).immutableCopy());
    }
  }

  private final Federation federation;
  private final ReaderOptions options;
  private final List<InvalidRow> rootHeaders = new ArrayList<>();
  private final List<UnknownPart> parts = new ArrayList<>();

  InvalidRowCheck(Federation federation, ReaderOptions options) {
    this.federation = federation;
    this.options = options;
  }

  static DocfedException createError(InvalidRow row) {
    return new InvalidRowException(row);
  }

  static void checkAllAreListed(Source source, MirrorCondition condition) {
    if (condition.hasUnlistedRows()) {
      throw new DocfedException(
          ErrorCode.SOURCE_ERROR,
          "source %s has over %d invalid rows, such as: %s"
              .formatted(
                  source,
                  MirrorCondition.MAX_INVALID_ROWS,
                  condition.invalidRows().stream()
                      .map(InvalidRow::problem)
                      .findFirst()
                      .orElse("")));
    }
  }

  /** Of a source that the read does not need, only the ids that it shares with others matter. */
  void addSource(Source source, MirrorCondition condition, boolean isRelevant) {
    if (isRelevant) {
      checkAllAreListed(source, condition);
    }
    for (InvalidRow row : condition.invalidRows()) {
      if (row.hasSharedId()) {
        parts.add(new UnknownPart(row, listNonRootFields()));
      }
      // The condition of an earlier snapshot may name a collection that has been dropped since.
      Fragment fragment = federation.getSchema().findFragment(row.key().fragmentIndex());
      FragmentView view = fragment == null ? null : source.findView(fragment);
      if (!isRelevant || view == null) {
        continue;
      }
      List<Field> fields = view.fields();
      if (fields.contains(Schema.VERSION_FIELD)) {
        rootHeaders.add(row);
      } else if (row.key().id() != null) {
        parts.add(new UnknownPart(row, Set.copyOf(fields)));
      }
    }
  }

  private Set<Field> listNonRootFields() {
    return federation.getGroups().stream()
        .filter(group -> !group.isRoot())
        .flatMap(group -> group.fields().stream())
        .collect(Collectors.toSet());
  }

  boolean isEmpty() {
    return rootHeaders.isEmpty() && parts.isEmpty();
  }

  /** Returns the documents of which one of the fields, or the header, is unknown. */
  Map<DocumentId, InvalidRow> findIncompleteDocuments(Set<Field> fields) {
    Map<DocumentId, InvalidRow> rowsById = new HashMap<>();
    for (UnknownPart part : parts) {
      if (!Collections.disjoint(part.fields(), fields)) {
        rowsById.put(requireNonNull(part.row().key().id()), part.row());
      }
    }
    return rowsById;
  }

  /** Like {@link #findIncompleteDocuments}, with the documents whose root is invalid. */
  Map<DocumentId, InvalidRow> findUnknownDocuments(Set<Field> fields) {
    Map<DocumentId, InvalidRow> rowsById = findIncompleteDocuments(fields);
    rootHeaders.stream()
        .filter(row -> row.key().id() != null)
        .forEach(row -> rowsById.put(requireNonNull(row.key().id()), row));
    return rowsById;
  }

  /** Throws SOURCE_ERROR if the header or one of the fields is unknown for any of the ids. */
  void checkIds(Iterable<DocumentId> ids, Set<Field> fields) {
    Map<DocumentId, InvalidRow> rowsById = findUnknownDocuments(fields);
    for (DocumentId id : ids) {
      if (rowsById.containsKey(id)) {
        throw createError(rowsById.get(id));
      }
    }
  }

  /**
   * Returns the rows whose documents may match the filter, although their header or one of the
   * fields is unknown. The fields include those that the filter and the row filter read.
   */
  List<InvalidRow> findUncertainRows(Expression filter, Set<Field> fields, DocumentReader reader) {
    List<Expression> conjuncts = Expressions.getConjuncts(filter);
    List<InvalidRow> uncertain = new ArrayList<>();
    rootHeaders.stream()
        .filter(this::isVisible)
        .filter(
            row ->
                conjuncts.stream()
                    .noneMatch(conjunct -> Objects.equals(evaluateConjunct(conjunct, row), false)))
        .forEach(uncertain::add);
    // The mirror lacks all of a document's invalid rows, so none of their fields may dismiss it.
    Map<DocumentId, UnknownPart> partsById = new LinkedHashMap<>();
    for (UnknownPart part : parts) {
      if (!Collections.disjoint(part.fields(), fields)) {
        partsById.merge(requireNonNull(part.row().key().id()), part, UnknownPart::union);
      }
    }
    partsById.values().stream()
        .collect(
            Collectors.groupingBy(
                UnknownPart::fields, Collectors.mapping(UnknownPart::row, Collectors.toList())))
        .forEach(
            (unknownFields, rows) ->
                uncertain.addAll(selectPossibleMatches(rows, unknownFields, filter, reader)));
    return uncertain;
  }

  /**
   * Throws if the row filter cannot decide, because any later step would disclose the row's values.
   */
  private boolean isVisible(InvalidRow row) {
    List<@Nullable Boolean> results = new ArrayList<>();
    Expressions.getConjuncts(options.rowFilter())
        .forEach(conjunct -> results.add(evaluateConjunct(conjunct, row)));
    if (!results.contains(false) && results.contains(null)) {
      throw createError(row);
    }
    return !results.contains(false);
  }

  /** Returns whether the header satisfies the conjunct, or null if that is unknown. */
  private @Nullable Boolean evaluateConjunct(Expression conjunct, InvalidRow row) {
    DocumentId id = row.key().id();
    if (id == null && Expressions.contains(conjunct, Expression.Identity.class::isInstance)) {
      return isIdLookup(conjunct) ? false : null;
    }
    if (!collectFields(conjunct).stream()
        .allMatch(
            field ->
                federation.getGroup(field).isRoot()
                    && !row.unknownFields().contains(field.index()))) {
      return null;
    }
    EvaluationContext context = new EvaluationContext(options.parameters());
    context.setDocument(
        new Document(id == null ? DocumentId.of(0) : id, List.of(List.of(row.values()))));
    try {
      return Interpreter.isTrue(conjunct, context);
    } catch (DocfedException _) {
      // Its message could quote a row that the user may not read.
      return null;
    }
  }

  /** No constant names a row whose id is invalid. */
  private static boolean isIdLookup(Expression conjunct) {
    boolean isEquality =
        conjunct instanceof Expression.InList
            || (conjunct instanceof Expression.Comparison comparison
                && comparison.operator() == ComparisonOperator.EQUAL);
    return isEquality
        && conjunct.children().getFirst() instanceof Expression.Identity
        && conjunct.children().stream().skip(1).allMatch(Expressions::isConstant);
  }

  /** Evaluates the conjuncts that need none of unknownFields. */
  private List<InvalidRow> selectPossibleMatches(
      List<InvalidRow> rows, Set<Field> unknownFields, Expression filter, DocumentReader reader) {
    if (!Collections.disjoint(collectFields(options.rowFilter()), unknownFields)) {
      // The position of a row in the scan would disclose the id of a hidden document.
      throw createError(rows.getFirst());
    }
    DataType idType = federation.getSchema().identityType();
    List<Expression> conjuncts = new ArrayList<>();
    conjuncts.add(
        new Expression.InList(
            new Expression.Identity(idType),
            rows.stream()
                .<Expression>map(
                    row ->
                        new Expression.Literal(
                            requireNonNull(row.key().id()).getStoredValue(), idType))
                .toList()));
    Expressions.getConjuncts(filter).stream()
        .filter(conjunct -> Collections.disjoint(collectFields(conjunct), unknownFields))
        .forEach(conjuncts::add);
    Set<DocumentId> matchingIds = new HashSet<>();
    reader
        .scan(
            new Scan(
                Expressions.and(conjuncts),
                Order.IDENTITY_ASCENDING,
                null,
                rows.size(),
                Projection.EMPTY))
        .forEachRemaining(document -> matchingIds.add(document.id()));
    return rows.stream().filter(row -> matchingIds.contains(row.key().id())).toList();
  }

  static Set<Field> collectFields(Expression expression) {
    Set<Field> fields = new HashSet<>();
    Projection.collectFields(expression, fields);
    return fields;
  }
}

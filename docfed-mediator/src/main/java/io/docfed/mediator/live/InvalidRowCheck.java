package io.docfed.mediator.live;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.docfed.commitlog.capture.InvalidRow;
import io.docfed.commitlog.capture.MirrorCondition;
import io.docfed.commitlog.capture.UnlistedRows;
import io.docfed.mediator.read.DocumentReader;
import io.docfed.mediator.read.Projection;
import io.docfed.mediator.read.ReaderOptions;
import io.docfed.mediator.read.Scan;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.expression.ComparisonOperator;
import io.docfed.model.expression.EvaluationContext;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Interpreter;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Order;
import io.docfed.model.value.Document;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.rewrite.Condition;
import io.docfed.planner.rewrite.FilterNormalizer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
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

  /** Unlisted rows, which leave these fields unknown. With {@code _version}, they are headers. */
  private record UnknownRange(UnlistedRows rows, Set<Field> fields, String problem) {
    boolean isRoot() {
      return fields.contains(Schema.VERSION_FIELD);
    }

    boolean affects(Set<Field> readFields) {
      return isRoot() || !Collections.disjoint(fields, readFields);
    }
  }

  private final Federation federation;
  private final ReaderOptions options;
  private final List<InvalidRow> rootHeaders = new ArrayList<>();
  private final List<UnknownPart> parts = new ArrayList<>();
  private final List<UnknownRange> ranges = new ArrayList<>();

  InvalidRowCheck(Federation federation, ReaderOptions options) {
    this.federation = federation;
    this.options = options;
  }

  static DocfedException createError(InvalidRow row) {
    return new InvalidRowException(row.problem());
  }

  static String describeUnlistedProblem(Source source, MirrorCondition condition) {
    return "source %s has over %d invalid rows, such as: %s"
        .formatted(
            source,
            condition.invalidRows().size(),
            condition.invalidRows().stream().map(InvalidRow::problem).findFirst().orElse(""));
  }

  /** Of a source that the read does not need, only the ids that it shares with others matter. */
  void addSource(Source source, MirrorCondition condition, boolean isRelevant) {
    if (condition.invalidRows().isEmpty() && !condition.hasUnlistedRows()) {
      return;
    }
    Set<Field> nonRootFields = listNonRootFields();
    Map<Integer, Set<Field>> fieldsByFragment = new HashMap<>();
    if (isRelevant) {
      source
          .views()
          .forEach(
              view -> fieldsByFragment.put(view.fragment().index(), Set.copyOf(view.fields())));
    }
    for (InvalidRow row : condition.invalidRows()) {
      if (row.hasSharedId()) {
        parts.add(new UnknownPart(row, nonRootFields));
      }
      Set<Field> fields = fieldsByFragment.get(row.key().fragmentIndex());
      if (fields != null && fields.contains(Schema.VERSION_FIELD)) {
        rootHeaders.add(row);
      } else if (fields != null && row.key().id() != null) {
        parts.add(new UnknownPart(row, fields));
      }
    }
    for (UnlistedRows rows : condition.unlistedRows()) {
      Set<Field> fields = new HashSet<>();
      if (rows.hasSharedIds() && federation.getRootGroup().sources().contains(source)) {
        fields.addAll(nonRootFields);
      }
      Maps.filterKeys(fieldsByFragment, rows::includesFragment).values().forEach(fields::addAll);
      ranges.add(new UnknownRange(rows, fields, describeUnlistedProblem(source, condition)));
    }
  }

  private Set<Field> listNonRootFields() {
    return federation.getGroups().stream()
        .filter(group -> !group.isRoot())
        .flatMap(group -> group.fields().stream())
        .collect(Collectors.toSet());
  }

  boolean isEmpty() {
    return rootHeaders.isEmpty() && parts.isEmpty() && ranges.isEmpty();
  }

  /** Returns the documents of which a listed row leaves one of the fields unknown. */
  private Map<DocumentId, InvalidRow> findIncompleteDocuments(Set<Field> fields) {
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
    ids.forEach(createIdCheck(findUnknownDocuments(fields), fields));
  }

  /** Returns a check like {@link #checkIds} for the documents that a scan has found. */
  Consumer<DocumentId> createResultCheck(Set<Field> fields) {
    return createIdCheck(findIncompleteDocuments(fields), fields);
  }

  private Consumer<DocumentId> createIdCheck(
      Map<DocumentId, InvalidRow> rowsById, Set<Field> fields) {
    List<UnknownRange> readRanges = listReadRanges(fields);
    return id -> {
      if (rowsById.containsKey(id)) {
        throw createError(rowsById.get(id));
      }
      for (UnknownRange range : readRanges) {
        if (range.rows().mayHaveId(id)) {
          throw new InvalidRowException(range.problem());
        }
      }
    };
  }

  /** Throws under a row filter, because the bounds are the ids of documents that it may hide. */
  private List<UnknownRange> listReadRanges(Set<Field> fields) {
    List<UnknownRange> readRanges = ranges.stream().filter(range -> range.affects(fields)).toList();
    if (!readRanges.isEmpty() && !options.rowFilter().equals(Expression.TRUE)) {
      throw new InvalidRowException(readRanges.getFirst().problem());
    }
    return readRanges;
  }

  /** Returns whether a conjunct on the identity dismisses every one of the rows. */
  private static boolean excludesRows(List<Condition> conjuncts, UnlistedRows rows) {
    IdRange ids = rows.ids();
    return conjuncts.stream()
        .anyMatch(
            conjunct ->
                switch (conjunct) {
                  case Condition.IdIn(IdList listedIds) ->
                      !Iterables.any(listedIds, rows::mayHaveId);
                  case Condition.IdWithin(IdRange range) ->
                      !rows.hasInvalidIds() && (ids == null || ids.intersect(range).isEmpty());
                  default -> false;
                });
  }

  private static boolean excludesId(List<Condition> conjuncts, @Nullable DocumentId id) {
    for (Condition conjunct : conjuncts) {
      if (id != null && conjunct instanceof Condition.IdIn(IdList ids) && !ids.contains(id)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the rows whose documents may match the filter, although their header or one of the
   * fields is unknown, or throws if an unlisted one may. The fields include those that the filter
   * and the row filter read.
   */
  List<InvalidRow> findUncertainRows(Expression filter, Set<Field> fields, DocumentReader reader) {
    List<Expression> conjuncts = Expressions.getConjuncts(filter);
    List<Condition> conditions =
        new FilterNormalizer(federation, options.parameters()).normalize(filter).getConjuncts();
    for (UnknownRange range : listReadRanges(fields)) {
      if (!excludesRows(conditions, range.rows())) {
        throw new InvalidRowException(range.problem());
      }
    }
    List<InvalidRow> uncertain = new ArrayList<>();
    rootHeaders.stream()
        .filter(this::isVisible)
        .filter(row -> !excludesId(conditions, row.key().id()))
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
                uncertain.addAll(
                    selectPossibleMatches(rows, unknownFields, filter, conditions, reader)));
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
      List<InvalidRow> allRows,
      Set<Field> unknownFields,
      Expression filter,
      List<Condition> conditions,
      DocumentReader reader) {
    if (!Collections.disjoint(collectFields(options.rowFilter()), unknownFields)) {
      // The position of a row in the scan would disclose the id of a hidden document.
      throw createError(allRows.getFirst());
    }
    List<InvalidRow> rows =
        allRows.stream().filter(row -> !excludesId(conditions, row.key().id())).toList();
    if (rows.isEmpty()) {
      return rows;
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

package io.docfed.view.suggest;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.ViewGroup;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.planner.logical.SelectPlan;
import io.docfed.planner.rewrite.Condition;
import io.docfed.planner.rewrite.FilterNormalizer;
import io.docfed.planner.rewrite.LinearComparison;
import io.docfed.planner.sql.AnalyzedStatement;
import io.docfed.planner.sql.DocumentAccess;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Proposes views from statements alone. An equality with one constant that many searches have
 * becomes a filtered view, the most frequent first. A view of all documents takes the other
 * searches, and the partitions of the header.
 */
public final class ViewAdvisor {
  private static final int MAX_CACHED_STATEMENT_COUNT = 1000;

  /** A uniform sample of this many searches represents all. */
  private static final int SAMPLE_SIZE = 100_000;

  private final Federation federation;
  private final Schema schema;
  private final DefinitionText text;
  private final LoadingCache<String, AnalyzedStatement> statements;
  private final Interner<SearchShape> shapes = Interners.newWeakInterner();
  private final List<Search> sample = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(0);
  private long searchCount;

  /** One search, with the equalities that all of its matches satisfy. */
  private record Search(SearchShape shape, List<FieldFilter> equalities) {}

  /**
   * One proposed view.
   *
   * @param searchShare the fraction of the searches that it was made for
   * @param definition its entry of {@code materialized_views}
   */
  public record Proposal(String name, double searchShare, Map<String, Object> definition) {}

  public ViewAdvisor(Federation federation) {
    this.federation = federation;
    schema = federation.getSchema();
    text = new DefinitionText(schema);
    DocumentAccess access = DocumentAccess.createUnrestricted(schema);
    statements =
        Caffeine.newBuilder()
            .maximumSize(MAX_CACHED_STATEMENT_COUNT)
            .build(sql -> AnalyzedStatement.analyze(sql, List.of(), access));
  }

  public long getSearchCount() {
    return searchCount;
  }

  /** Records the statement's search. Returns false if it has none, or is not valid. */
  @CanIgnoreReturnValue
  public boolean addStatement(String sql, List<@Nullable Object> parameters) {
    try {
      AnalyzedStatement statement = statements.get(sql);
      SelectPlan plan = statement.plan();
      if (plan.filter() == null || statement.mode() != AnalyzedStatement.Mode.EXECUTE) {
        return false;
      }
      @Nullable Object[] slots = statement.bind(parameters, ZoneOffset.UTC, Instant.now());
      Condition condition = new FilterNormalizer(federation, slots).normalize(plan.filter());
      addSearch(
          new Search(
              shapes.intern(SearchShape.of(plan, condition, schema, slots)),
              listEqualities(condition)));
      return true;
    } catch (DocfedException _) {
      return false;
    }
  }

  private void addSearch(Search search) {
    searchCount++;
    if (sample.size() < SAMPLE_SIZE) {
      sample.add(search);
      return;
    }
    long index = random.nextLong(searchCount);
    if (index < SAMPLE_SIZE) {
      sample.set((int) index, search);
    }
  }

  /** A partition already holds the documents with one value of a partitioning field. */
  private List<FieldFilter> listEqualities(Condition condition) {
    return condition.getConjuncts().stream()
        .flatMap(
            conjunct ->
                conjunct instanceof Condition.Match(Atom atom)
                    ? atom.filters().stream()
                    : Stream.empty())
        .filter(filter -> filter instanceof FieldFilter.In in && in.values().size() == 1)
        .filter(
            filter ->
                isCopyable(filter.field())
                    && !federation.getPartitioningFields().contains(filter.field()))
        .distinct()
        .toList();
  }

  /**
   * Returns the proposals.
   *
   * @param minShare the fraction of the searches that a filtered view must serve. A field or an
   *     expression needs a tenth of it
   */
  public List<Proposal> proposeViews(double minShare) {
    double minCount = minShare * sample.size();
    List<Proposal> proposals = new ArrayList<>();
    List<Search> remaining = sample;
    for (FieldFilter filter = findFrequentEquality(remaining, minCount);
        filter != null;
        filter = findFrequentEquality(remaining, minCount)) {
      FieldFilter chosen = filter;
      Map<Boolean, List<Search>> searchesByMatch =
          remaining.stream()
              .collect(Collectors.partitioningBy(search -> search.equalities().contains(chosen)));
      proposals.add(
          createProposal(
              "filtered_" + (proposals.size() + 1),
              filter,
              searchesByMatch.getOrDefault(true, List.of()),
              minCount / 10));
      remaining = searchesByMatch.getOrDefault(false, List.of());
    }
    if (isCopyable(Schema.VERSION_FIELD)) {
      proposals.addFirst(createProposal("all_documents", null, remaining, minCount / 10));
    }
    return proposals;
  }

  private static @Nullable FieldFilter findFrequentEquality(
      List<Search> searches, double minCount) {
    Multiset<FieldFilter> counts = LinkedHashMultiset.create();
    searches.forEach(search -> counts.addAll(search.equalities()));
    return counts.entrySet().stream()
        .filter(entry -> entry.getCount() >= minCount)
        .max(Comparator.comparingInt(Multiset.Entry::getCount))
        .map(Multiset.Entry::getElement)
        .orElse(null);
  }

  private Proposal createProposal(
      String name, @Nullable FieldFilter filter, List<Search> searches, double minCount) {
    Multiset<Field> fieldCounts = HashMultiset.create();
    Multiset<List<LinearComparison.Term>> expressionCounts = LinkedHashMultiset.create();
    for (Search search : searches) {
      fieldCounts.addAll(search.shape().fields());
      expressionCounts.addAll(search.shape().expressions());
    }
    Set<Field> fields = new HashSet<>(fieldCounts);
    fields.removeIf(field -> fieldCounts.count(field) < minCount || !isCopyable(field));
    Map<String, Object> definition = new LinkedHashMap<>();
    if (filter == null) {
      // A source that refuses scans is too large to copy for all documents.
      fields.removeIf(
          field ->
              federation.getGroup(field).sources().stream()
                  .anyMatch(source -> !source.capabilities().scan()));
      addPartitionedFields(fields);
    } else {
      definition.put("where", text.formatFilter(filter));
    }
    definition.put("fields", text.formatFields(fields));
    Map<String, String> expressions = new LinkedHashMap<>();
    for (List<LinearComparison.Term> terms : expressionCounts.elementSet()) {
      if (expressionCounts.count(terms) >= minCount
          && terms.stream()
              .allMatch(term -> isCopyable(term.total().items().fragment().getKeyField()))) {
        expressions.put("expression_" + (expressions.size() + 1), text.formatExpression(terms));
      }
    }
    if (!expressions.isEmpty()) {
      definition.put("expressions", expressions);
    }
    return new Proposal(name, (double) searches.size() / Math.max(1, sample.size()), definition);
  }

  /** A page then takes these from the view, instead of from each partition. */
  private void addPartitionedFields(Set<Field> fields) {
    List<Source> partitions = federation.getRootGroup().sources();
    if (partitions.size() > 1) {
      federation.getGroups().stream()
          .filter(group -> group.sources().equals(partitions))
          .forEach(group -> fields.addAll(group.fields()));
    }
  }

  private boolean isCopyable(Field field) {
    ViewGroup group = federation.getGroup(field);
    List<Source> partitions = federation.getRootGroup().sources();
    List<Source> uncopied = federation.getViewCatalog().uncopiedSources();
    return (!field.isHeaderField() || group.isRoot())
        && !uncopied.containsAll(partitions)
        && group.sources().stream()
            .noneMatch(source -> uncopied.contains(source) && !partitions.contains(source));
  }
}

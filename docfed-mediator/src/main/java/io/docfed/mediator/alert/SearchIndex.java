package io.docfed.mediator.alert;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import io.docfed.mediator.query.FilterCompiler;
import io.docfed.mediator.read.Projection;
import io.docfed.model.catalog.Federation;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.value.DocumentData;
import io.docfed.planner.rewrite.Condition;
import io.docfed.planner.rewrite.FilterNormalizer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the searches that a change can affect. A search with an equality among its conjuncts is
 * filed under those values, and every search is tested only if a changed row can affect it.
 */
final class SearchIndex {
  /** A value that every match of a search has. The field is null for the identity. */
  private record Term(@Nullable Field field, Object value) {}

  /** Every document has this term, under which the searches without an equality are filed. */
  private static final Term ANY_DOCUMENT = new Term(null, "");

  /** A compiled search. Each instance is distinct. */
  static final class Entry {
    final SavedSearch search;
    final FilterCompiler.Filter filter;
    private final Condition condition;
    private final Set<Field> fields = new HashSet<>();
    private List<Term> terms = List.of();

    private Entry(SavedSearch search, FilterCompiler.Filter filter, Condition condition) {
      this.condition = condition;
      this.search = search;
      this.filter = filter;
      Projection.collectFields(filter.expression(), fields);
    }
  }

  private final Federation federation;
  private final Map<String, Entry> entriesById = new HashMap<>();

  /** Grouped by the fields that they read, so that a change skips whole groups. */
  private final Map<Term, SetMultimap<Set<Field>, Entry>> entriesByTerm = new HashMap<>();

  private final Multiset<Field> termFields = HashMultiset.create();
  private final Multiset<Field> readFields = HashMultiset.create();

  SearchIndex(Federation federation) {
    this.federation = federation;
  }

  boolean isEmpty() {
    return entriesById.isEmpty();
  }

  /** Returns the fields that any search reads. */
  Set<Field> getReadFields() {
    return readFields.elementSet();
  }

  /** Of several equalities, chooses the one under whose values the fewest searches are filed. */
  void addSearch(SavedSearch search, FilterCompiler.Filter filter) {
    Entry entry =
        new Entry(
            search,
            filter,
            new FilterNormalizer(federation, filter.slots()).normalize(filter.expression()));
    entry.terms =
        listTermChoices(entry.condition)
            .min(Comparator.comparingLong(this::countFiledSearches))
            .orElse(List.of(ANY_DOCUMENT));
    entriesById.put(search.id(), entry);
    readFields.addAll(entry.fields);
    for (Term term : entry.terms) {
      entriesByTerm
          .computeIfAbsent(term, _ -> LinkedHashMultimap.create())
          .put(entry.fields, entry);
      Optional.ofNullable(term.field()).ifPresent(termFields::add);
    }
  }

  private long countFiledSearches(List<Term> terms) {
    return terms.stream()
        .mapToLong(term -> entriesByTerm.getOrDefault(term, ImmutableSetMultimap.of()).size() + 1)
        .sum();
  }

  /** Returns lists of terms, each of which has a term of every match of the condition. */
  private static Stream<List<Term>> listTermChoices(Condition condition) {
    return switch (condition) {
      case Condition.Match(Atom atom) ->
          atom.filters().stream()
              .filter(FieldFilter.In.class::isInstance)
              .map(
                  filter ->
                      ((FieldFilter.In) filter)
                          .values().stream()
                              .map(value -> new Term(filter.field(), value))
                              .toList());
      case Condition.IdIn(IdList ids) ->
          Stream.of(ids.toList().stream().map(id -> new Term(null, id)).toList());
      case Condition.All all -> all.operands().stream().flatMap(SearchIndex::listTermChoices);
      case Condition.Any any -> {
        List<Optional<List<Term>>> choices =
            any.operands().stream().map(operand -> listTermChoices(operand).findFirst()).toList();
        yield choices.stream().anyMatch(Optional::isEmpty)
            ? Stream.empty()
            : Stream.of(choices.stream().flatMap(choice -> choice.orElseThrow().stream()).toList());
      }
      default -> Stream.empty();
    };
  }

  void removeSearch(String searchId) {
    Entry entry = entriesById.remove(searchId);
    if (entry == null) {
      return;
    }
    entry.fields.forEach(readFields::remove);
    for (Term term : entry.terms) {
      entriesByTerm.computeIfPresent(
          term,
          (_, entries) -> {
            entries.remove(entry.fields, entry);
            return entries.isEmpty() ? null : entries;
          });
      termFields.remove(term.field());
    }
  }

  /** Returns the searches that can match one of the versions, and whose result may change. */
  Set<Entry> findCandidates(List<DocumentData> versions, ChangedRows changed) {
    Set<Term> terms = new HashSet<>(Set.of(ANY_DOCUMENT));
    for (DocumentData document : versions) {
      terms.add(new Term(null, document.id()));
      for (Field field : termFields.elementSet()) {
        Consumer<@Nullable Object> adder =
            value -> {
              if (value != null && entriesByTerm.containsKey(new Term(field, value))) {
                terms.add(new Term(field, value));
              }
            };
        if (field.isHeaderField()) {
          adder.accept(document.getHeaderValue(field));
        } else {
          document
              .getItems(federation.getSchema().getFragment(field.fragmentIndex()))
              .forEach(item -> adder.accept(item.get(field)));
        }
      }
    }
    Set<Entry> candidates = new HashSet<>();
    for (Term term : terms) {
      entriesByTerm
          .getOrDefault(term, ImmutableSetMultimap.of())
          .asMap()
          .forEach(
              (fields, entries) -> {
                if (changed.changesAny(fields)) {
                  for (Entry entry : entries) {
                    if (changed.mayChangeResult(entry.condition)) {
                      candidates.add(entry);
                    }
                  }
                }
              });
    }
    return candidates;
  }
}

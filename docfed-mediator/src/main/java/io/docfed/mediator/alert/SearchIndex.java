package io.docfed.mediator.alert;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.docfed.mediator.access.AccessPolicy;
import io.docfed.mediator.query.FilterCompiler;
import io.docfed.mediator.read.Projection;
import io.docfed.model.catalog.Federation;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.value.DocumentData;
import io.docfed.planner.rewrite.Condition;
import io.docfed.planner.sql.DocumentAccess;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the searches that a change can affect. A search with an equality among its conjuncts is
 * filed under those values, and every search is tested only if a changed row can affect it. Of a
 * large search, the index keeps only the hashes of those values, and not the compiled form.
 */
final class SearchIndex {
  /** A value that every match of a search has. The field is null for the identity. */
  private record Term(@Nullable Field field, Object value) {}

  /** Every document has this term, under which the searches without an equality are filed. */
  private static final Term ANY_DOCUMENT = new Term(null, "");

  /** A search is large above this heap size of its compiled form and its terms. */
  private static final int MAX_SMALL_SEARCH_BYTES = 32 << 10;

  private static final int BYTES_PER_ENTRY = 512;
  private static final int BYTES_PER_TERM = 512;

  /** A search under one policy. Each instance is distinct. */
  static final class Entry {
    final SavedSearch search;
    final AccessPolicy policy;
    final DocumentAccess access;
    private final Set<Field> fields = new HashSet<>();
    private final Set<Field> termFields = new HashSet<>();

    /** Null for a large search. */
    private @Nullable CompiledSearch compiled;

    /** Empty for a large search, which has the sorted hashes instead. */
    private List<Term> terms = List.of();

    private int[] termHashes = {};

    private Entry(SavedSearch search, AccessPolicy policy, FilterCompiler.Filter filter) {
      this.search = search;
      this.policy = policy;
      access = filter.access();
      Projection.collectFields(filter.expression(), fields);
    }

    FilterCompiler.@Nullable Filter findFilter() {
      return compiled == null ? null : compiled.filter();
    }
  }

  private final Federation federation;
  private final Map<String, Entry> entriesById = new HashMap<>();

  /** Grouped by the fields that they read, so that a change skips whole groups. */
  private final Map<Term, SetMultimap<Set<Field>, Entry>> entriesByTerm = new HashMap<>();

  private final Set<Entry> largeEntries = new HashSet<>();
  private final Multiset<Field> termFields = HashMultiset.create();
  private final Multiset<Field> readFields = HashMultiset.create();
  private final Multiset<Set<Field>> fieldSets = HashMultiset.create();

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

  /** Returns the fields of the searches that read one of changedFields. */
  Set<Field> listAffectedReadFields(Set<Field> changedFields) {
    Set<Field> affected = new HashSet<>();
    fieldSets.elementSet().stream()
        .filter(fields -> !Collections.disjoint(fields, changedFields))
        .forEach(affected::addAll);
    return affected;
  }

  /** Of several equalities, chooses the one under whose values the fewest searches are filed. */
  void addSearch(SavedSearch search, AccessPolicy policy, CompiledSearch compiled) {
    Entry entry = new Entry(search, policy, compiled.filter());
    List<Term> terms =
        listTermChoices(compiled.condition())
            .min(Comparator.comparingLong(this::countFiledSearches))
            .orElse(List.of(ANY_DOCUMENT));
    terms.forEach(term -> Optional.ofNullable(term.field()).ifPresent(entry.termFields::add));
    entriesById.put(search.id(), entry);
    readFields.addAll(entry.fields);
    fieldSets.add(entry.fields);
    termFields.addAll(entry.termFields);
    if (compiled.byteCount() + (long) BYTES_PER_TERM * terms.size() > MAX_SMALL_SEARCH_BYTES) {
      entry.termHashes = terms.stream().mapToInt(Term::hashCode).sorted().toArray();
      largeEntries.add(entry);
      return;
    }
    entry.compiled = compiled;
    entry.terms = terms;
    for (Term term : terms) {
      entriesByTerm
          .computeIfAbsent(term, _ -> LinkedHashMultimap.create())
          .put(entry.fields, entry);
    }
  }

  /** Returns 0 for a search that the index lacks. */
  long estimateBytes(String searchId) {
    Entry entry = entriesById.get(searchId);
    return entry == null
        ? 0
        : BYTES_PER_ENTRY
            + (entry.compiled == null ? 0 : entry.compiled.byteCount())
            + (long) BYTES_PER_TERM * entry.terms.size()
            + (long) Integer.BYTES * entry.termHashes.length;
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
    fieldSets.remove(entry.fields);
    entry.termFields.forEach(termFields::remove);
    largeEntries.remove(entry);
    for (Term term : entry.terms) {
      entriesByTerm.computeIfPresent(
          term,
          (_, entries) -> {
            entries.remove(entry.fields, entry);
            return entries.isEmpty() ? null : entries;
          });
    }
  }

  /**
   * Returns the searches that can match one of the versions, and whose result may change.
   *
   * @param knownFields those of the versions, which include all that such a search reads
   */
  Set<Entry> findCandidates(
      List<DocumentData> versions, Set<Field> knownFields, ChangedRows changed) {
    Set<Term> terms = new HashSet<>();
    IntStream.Builder hashes = IntStream.builder();
    Consumer<Term> collector =
        term -> {
          if (entriesByTerm.containsKey(term)) {
            terms.add(term);
          }
          if (!largeEntries.isEmpty()) {
            hashes.add(term.hashCode());
          }
        };
    collector.accept(ANY_DOCUMENT);
    for (DocumentData document : versions) {
      collector.accept(new Term(null, document.id()));
      for (Field field : Sets.intersection(termFields.elementSet(), knownFields)) {
        Consumer<@Nullable Object> adder =
            value -> {
              if (value != null) {
                collector.accept(new Term(field, value));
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
                    if (changed.mayChangeResult(requireNonNull(entry.compiled).condition())) {
                      candidates.add(entry);
                    }
                  }
                }
              });
    }
    int[] sortedHashes = hashes.build().sorted().toArray();
    for (Entry entry : largeEntries) {
      if (changed.changesAny(entry.fields) && hasCommonElement(entry.termHashes, sortedHashes)) {
        candidates.add(entry);
      }
    }
    return candidates;
  }

  /** Both arrays are sorted. */
  private static boolean hasCommonElement(int[] first, int[] second) {
    return first.length > second.length
        ? hasCommonElement(second, first)
        : Arrays.stream(first).anyMatch(element -> Arrays.binarySearch(second, element) >= 0);
  }
}

package io.docfed.source.store.conformance;

import io.docfed.model.Deadline;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Output;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.source.store.ReadOptions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Draws subqueries whose constants mostly occur in the reference, so that most results are not
 * empty.
 */
final class RandomSubqueries {
  private final RandomDocuments documents;
  private final ReferenceStore reference;
  private final Random random;

  RandomSubqueries(RandomDocuments documents, ReferenceStore reference) {
    this.documents = documents;
    this.reference = reference;
    random = documents.getRandom();
  }

  /** Excludes what changed after an import limit, as the wrapper does for its snapshot. */
  ReadOptions nextOptions() {
    long maxImportPosition =
        random.nextInt(6) == 0 ? random.nextLong(reference.getPosition() + 1) : Long.MAX_VALUE;
    return new ReadOptions(
        Deadline.createUnlimited(),
        maxImportPosition,
        reference
            .listChangedAfter(maxImportPosition)
            .union(random.nextInt(4) == 0 ? nextIds() : IdList.EMPTY));
  }

  Selection nextSelection() {
    Document example = reference.findNear(documents.nextId());
    IdRange range =
        new IdRange(
            random.nextInt(4) == 0 ? documents.nextId() : null,
            random.nextInt(4) == 0 ? documents.nextId() : null);
    return new Selection(
        range,
        random.nextInt(4) == 0 ? nextIds() : null,
        Stream.generate(() -> nextAtom(nextView(), example)).limit(random.nextInt(4)).toList());
  }

  Subquery.Find nextFind() {
    List<Field> topKFields =
        documents.getSource().capabilities().topKFields().stream()
            .sorted(Comparator.comparingInt(Field::index))
            .toList();
    Order order =
        new Order(
            topKFields.isEmpty() || random.nextBoolean() ? null : documents.pick(topKFields),
            random.nextBoolean());
    return new Subquery.Find(
        nextSelection(),
        order,
        1 + documents.nextSkewed(documents.getIdCount()),
        Stream.generate(this::nextOutput).limit(random.nextInt(3)).toList());
  }

  Subquery.Fetch nextFetch() {
    int maxBytes = random.nextInt(3) == 0 ? 1 + documents.nextSkewed(10_000) : Integer.MAX_VALUE;
    FragmentView view = nextView();
    Document document =
        random.nextBoolean()
            ? reference.findLargest(view.fragment())
            : reference.findNear(documents.nextId());
    if (random.nextInt(3) == 0
        && !view.fragment().isHeader()
        && document != null
        && !document.getRows(view.fragment()).isEmpty()) {
      Object afterKey =
          random.nextBoolean()
              ? documents.pick(document.getRows(view.fragment())).getKey()
              : documents.nextValue(view.fragment().getKeyField(), 0);
      return new Subquery.Fetch(
          IdList.of(document.id()), List.of(nextProjection(view)), afterKey, maxBytes);
    }
    return new Subquery.Fetch(
        nextIds(),
        Stream.generate(() -> nextProjection(nextView())).limit(random.nextInt(1, 4)).toList(),
        null,
        maxBytes);
  }

  private RowProjection nextProjection(FragmentView view) {
    List<Field> fields = new ArrayList<>(view.fields());
    Collections.shuffle(fields, random);
    return new RowProjection(
        nextOptionalAtom(view),
        fields.subList(0, random.nextInt(1, fields.size() + 1)),
        random.nextBoolean() ? Integer.MAX_VALUE : documents.nextSkewed(100));
  }

  private Output nextOutput() {
    FragmentView view = nextView();
    Field field = documents.pick(view.fields());
    return view.fragment().isHeader()
        ? new Output.HeaderValue(field)
        : field.type().isNumeric()
            ? new Output.ItemSum(nextOptionalAtom(view), field)
            : new Output.ItemCount(nextOptionalAtom(view));
  }

  private FragmentView nextView() {
    return documents.pick(documents.getSource().views());
  }

  private IdList nextIds() {
    return IdList.copyOf(
        Stream.generate(documents::nextId)
            .limit(documents.nextSkewed(documents.getIdCount()))
            .toList());
  }

  private Atom nextOptionalAtom(FragmentView view) {
    return random.nextBoolean()
        ? Atom.of(view.fragment())
        : nextAtom(view, reference.findNear(documents.nextId()));
  }

  private Atom nextAtom(FragmentView view, @Nullable Document example) {
    Row row =
        example == null || example.getRows(view.fragment()).isEmpty()
            ? Row.of()
            : documents.pick(example.getRows(view.fragment()));
    List<List<Field>> indexes =
        documents.getSource().store().compositeIndexes().stream()
            .filter(view.fields()::containsAll)
            .toList();
    Stream<Field> fields =
        !indexes.isEmpty() && random.nextInt(5) == 0
            ? documents.pick(indexes).stream()
            : Stream.generate(() -> documents.pick(view.fields())).limit(random.nextInt(3));
    return new Atom(
        view.fragment(),
        fields
            .map(
                field ->
                    nextFilter(
                        field,
                        row.get(field) == null || random.nextInt(8) == 0
                            ? nextValue(field)
                            : row.get(field)))
            .toList());
  }

  private FieldFilter nextFilter(Field field, Object value) {
    if (random.nextBoolean()) {
      int otherCount = random.nextBoolean() ? 0 : documents.nextSkewed(40);
      return new FieldFilter.In(
          field,
          Stream.concat(Stream.of(value), Stream.generate(() -> nextValue(field)).limit(otherCount))
              .toList());
    }
    if (value instanceof String text) {
      return new FieldFilter.Prefix(
          field,
          text.substring(
              0,
              text.offsetByCodePoints(
                  0, random.nextInt(text.codePointCount(0, text.length()) + 1))));
    }
    long number = (Long) value;
    long other = (Long) nextValue(field);
    return switch (random.nextInt(5)) {
      case 0 -> new FieldFilter.Range(field, number, Long.MAX_VALUE);
      case 1 -> new FieldFilter.Range(field, Long.MIN_VALUE, number);
      case 2 -> new FieldFilter.Range(field, number, other);
      default -> new FieldFilter.Range(field, Math.min(number, other), Math.max(number, other));
    };
  }

  private Object nextValue(Field field) {
    return documents.nextValue(field, random.nextInt(documents.getIdCount()));
  }
}

package io.docfed.model.config;

import io.docfed.model.catalog.Capabilities;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.MaterializedView;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.StoreConfig;
import io.docfed.model.catalog.StoredAggregate;
import io.docfed.model.catalog.StoredExpression;
import io.docfed.model.catalog.ViewContent;
import io.docfed.model.catalog.ViewGroup;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Subquery;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Derives the schema and the source that the slices of one materialized view store. */
final class ViewBuilder {
  /** Derived fields start at a multiple of this, so that an added field seldom moves them. */
  private static final int DERIVED_FIELD_ALIGNMENT = 16;

  private final Federation federation;
  private final List<Source> uncopiedSources;
  private final List<Source> excludedPartitions;
  private final List<Field> headerFields;
  private final Set<Field> storedFields = new HashSet<>();
  private final List<StoredAggregate> aggregates = new ArrayList<>();
  private final List<StoredExpression> expressions = new ArrayList<>();
  private final Set<List<Field>> indexes = new LinkedHashSet<>();
  private final Set<Field> prefixFields = new HashSet<>();
  private final Set<Field> textFields = new HashSet<>();
  private int headerWidth;
  private int reservedFieldCount;
  private @Nullable Atom filter;
  private boolean derivesIndexes;

  ViewBuilder(Federation federation, List<Source> uncopiedSources) {
    this.federation = federation;
    this.uncopiedSources = uncopiedSources;
    ViewGroup root = federation.getRootGroup();
    excludedPartitions = root.sources().stream().filter(uncopiedSources::contains).toList();
    headerFields = new ArrayList<>(federation.getSchema().getHeader().fields());
    headerWidth = federation.getSchema().getHeader().rowWidth();
    storedFields.add(Schema.VERSION_FIELD);
    root.fields().stream()
        .filter(federation.getPartitioningFields()::contains)
        .forEach(this::addField);
  }

  List<Source> getExcludedPartitions() {
    return excludedPartitions;
  }

  /** Returns the sources that hold the field for documents of the view, and may not be copied. */
  List<Source> findUncopiedSources(Field field) {
    return federation.getGroup(field).sources().stream()
        .filter(source -> uncopiedSources.contains(source) && !excludedPartitions.contains(source))
        .toList();
  }

  void addField(Field field) {
    storedFields.add(field);
    storedFields.add(federation.getSchema().getFragment(field.fragmentIndex()).fields().getFirst());
  }

  void setFilter(Atom atom) {
    filter = atom;
    atom.filters().forEach(condition -> addField(condition.field()));
  }

  void addExpression(String name, List<ExpressionParser.Summand> summands) {
    List<StoredExpression.Term> terms = new ArrayList<>();
    int scale = 0;
    for (ExpressionParser.Summand summand : summands) {
      terms.add(
          new StoredExpression.Term(addAggregate(summand), summand.negated(), summand.nullable()));
      Field summedField = summand.summedField();
      scale = Math.max(scale, summedField == null ? 0 : summedField.type().scale());
    }
    Field field =
        addDerivedField(
            name,
            DataType.decimal(DataType.MAX_STORED_PRECISION, scale),
            terms.stream().anyMatch(StoredExpression.Term::nullable));
    expressions.add(new StoredExpression(field, List.copyOf(terms)));
  }

  /** Returns the index of the aggregate, which expressions share. */
  private int addAggregate(ExpressionParser.Summand summand) {
    for (int i = 0; i < aggregates.size(); i++) {
      if (aggregates.get(i).items().equals(summand.items())
          && Objects.equals(aggregates.get(i).summedField(), summand.summedField())) {
        return i;
      }
    }
    int index = aggregates.size();
    Field countField = addDerivedField("_count_" + index, DataType.BIGINT, false);
    List<Field> sumFields =
        summand.summedField() == null
            ? List.of()
            : List.of(
                addDerivedField("_sum_low_" + index, DataType.BIGINT, false),
                addDerivedField("_sum_high_" + index, DataType.BIGINT, false));
    aggregates.add(
        new StoredAggregate(summand.items(), summand.summedField(), countField, sumFields));
    return index;
  }

  private Field addDerivedField(String name, DataType type, boolean nullable) {
    if (headerWidth == federation.getSchema().getHeader().rowWidth()) {
      reservedFieldCount = Math.floorMod(-headerWidth, DERIVED_FIELD_ALIGNMENT);
      headerWidth += reservedFieldCount;
    }
    Field field = new Field(Schema.HEADER_INDEX, headerWidth++, name, type, nullable);
    headerFields.add(field);
    storedFields.add(field);
    return field;
  }

  /** Returns the stored fields other than the engine's, whose names start with an underscore. */
  List<Field> listIndexableFields() {
    return storedFields.stream()
        .filter(field -> !field.name().startsWith("_"))
        .sorted(Comparator.comparingInt(Field::fragmentIndex).thenComparingInt(Field::index))
        .toList();
  }

  /** Adds an index, which serves prefix filters on a field if the field's sources accept them. */
  void addIndex(List<Field> fields) {
    indexes.add(fields);
    fields.stream()
        .filter(field -> isAcceptedBySources(field, FieldFilter.Operator.PREFIX))
        .forEach(prefixFields::add);
  }

  void addTextIndex(Field field) {
    textFields.add(field);
  }

  void addPrefixIndex(Field field) {
    indexes.add(List.of(field));
    prefixFields.add(field);
  }

  /**
   * Indexes the partitioning fields, and the stored fields as the sources do. The store then also
   * derives indexes for numbers and for pairs of fields.
   */
  void addIndexesOfSources() {
    derivesIndexes = true;
    for (Field field : listIndexableFields()) {
      if (federation.getPartitioningFields().contains(field)
          || isAcceptedBySources(field, FieldFilter.Operator.EQUALITY)
          || isAcceptedBySources(field, FieldFilter.Operator.PREFIX)) {
        addIndex(List.of(field));
      }
    }
    federation.getSources().stream()
        .flatMap(source -> source.store().compositeIndexes().stream())
        .filter(storedFields::containsAll)
        .forEach(this::addIndex);
  }

  private boolean isAcceptedBySources(Field field, FieldFilter.Operator operator) {
    return federation.getSources().stream()
        .anyMatch(
            source ->
                source.capabilities().filters().getOrDefault(field, Set.of()).contains(operator));
  }

  MaterializedView build(String name, MaterializedView.Placement placement) {
    Schema global = federation.getSchema();
    List<Fragment> fragments = new ArrayList<>(global.fragments());
    fragments.set(
        Schema.HEADER_INDEX,
        new Fragment(Schema.HEADER_INDEX, global.name(), headerFields, headerWidth));
    List<FragmentView> views =
        fragments.stream()
            .map(
                fragment ->
                    new FragmentView(
                        fragment,
                        fragment.fields().stream().filter(storedFields::contains).toList(),
                        List.of()))
            .filter(view -> !view.fields().isEmpty())
            .toList();
    StoreConfig store =
        new StoreConfig(
            StoreConfig.EMBEDDED_TYPE,
            indexes.stream().filter(index -> !derivesIndexes || index.size() > 1).toList(),
            List.of(),
            Map.of(
                StoreConfig.DERIVE_INDEXES,
                derivesIndexes,
                StoreConfig.ViewOptions.KEY,
                new StoreConfig.ViewOptions(
                    MaterializedView.POSITIONS_PER_COMMIT, reservedFieldCount)));
    return new MaterializedView(
        name,
        new Schema(
            global.name(),
            global.identityName(),
            global.identityType(),
            fragments,
            global.fragmentIndexCount()),
        new Source(name, views, createCapabilities(), false, 1, 1, store),
        filter,
        List.copyOf(aggregates),
        List.copyOf(expressions),
        excludedPartitions,
        placement,
        describeContent());
  }

  private ViewContent describeContent() {
    List<String> parts = new ArrayList<>();
    parts.add(filter == null ? "all" : ViewContent.describeAtom(filter));
    for (StoredAggregate aggregate : aggregates) {
      Field summed = aggregate.summedField();
      parts.add(
          "%s of %s at %d"
              .formatted(
                  summed == null
                      ? "count"
                      : ViewContent.formatPosition(summed) + " scale " + summed.type().scale(),
                  ViewContent.describeAtom(aggregate.items()),
                  aggregate.countField().index()));
    }
    expressions.forEach(
        expression -> parts.add(expression.terms() + " at " + expression.field().index()));
    parts.add("without " + excludedPartitions);
    Map<String, String> storage = new HashMap<>();
    Set<String> ownerPositions = new HashSet<>();
    for (Fragment fragment : federation.getSchema().fragments()) {
      for (Field field : fragment.fields()) {
        boolean isStored = storedFields.contains(field);
        storage.put(
            ViewContent.formatPosition(field),
            isStored ? field.type().toString() : ViewContent.NOT_STORED);
        if (isStored
            && federation.getGroup(field).sources().stream()
                .anyMatch(source -> source.store().getProperties().hasExternalDatabase())) {
          ownerPositions.add(ViewContent.formatPosition(field));
        }
      }
    }
    return new ViewContent(String.join("; ", parts), storage, ownerPositions);
  }

  /**
   * The store derives its indexes and zone maps from these capabilities. It evaluates other filters
   * too, by a scan.
   */
  private Capabilities createCapabilities() {
    Map<Field, Set<FieldFilter.Operator>> filters = new HashMap<>();
    for (Field field : listIndexableFields()) {
      Set<FieldFilter.Operator> operators = EnumSet.noneOf(FieldFilter.Operator.class);
      // An equality gives a number so many keys that the ranges of its composite indexes are slow.
      if (indexes.contains(List.of(field)) && (derivesIndexes || field.type().isText())) {
        operators.add(FieldFilter.Operator.EQUALITY);
      }
      if (textFields.contains(field)) {
        operators.add(FieldFilter.Operator.TEXT);
      }
      if (prefixFields.contains(field)) {
        operators.add(FieldFilter.Operator.PREFIX);
      }
      if (!field.type().isStoredAsText() && field.index() > 0) {
        operators.add(FieldFilter.Operator.RANGE);
      }
      if (!operators.isEmpty()) {
        filters.put(field, operators);
      }
    }
    return new Capabilities(
        filters,
        Capabilities.createUnrestricted(filters.keySet()).topKFields(),
        true,
        true,
        true,
        Subquery.MAX_IDS,
        true,
        Set.of());
  }
}

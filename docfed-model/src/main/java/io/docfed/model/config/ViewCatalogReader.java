package io.docfed.model.config;

import com.google.common.base.Enums;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.MaterializedView;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.ViewCatalog;
import io.docfed.model.catalog.ViewGroup;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Reads {@code materialized_views}, or chooses the default view if the file lacks that key. */
final class ViewCatalogReader {
  private static final String DEFAULT_VIEW_NAME = "partitions";
  private static final Pattern NAME = Pattern.compile("[a-z][a-z0-9_]{0,47}");

  /** With fewer partitions, a copy of them saves too few calls to be the default. */
  private static final int MIN_DEFAULT_PARTITION_COUNT = 3;

  private final Federation federation;
  private final Schema schema;
  private final List<Source> uncopiedSources;
  private final FieldNames allNames;
  private final List<String> warnings = new ArrayList<>();

  ViewCatalogReader(Federation federation, List<Source> uncopiedSources) {
    this.federation = federation;
    this.uncopiedSources = List.copyOf(uncopiedSources);
    schema = federation.getSchema();
    allNames =
        new FieldNames(
            schema,
            schema.fragments().stream()
                .flatMap(fragment -> fragment.getDeclaredFields().stream())
                .toList());
  }

  ViewCatalog readCatalog(ConfigNode root) {
    Optional<ConfigNode> section = root.find("materialized_views");
    List<MaterializedView> views = new ArrayList<>();
    if (section.isPresent()) {
      section.get().asMap().forEach((name, entry) -> readView(name, entry).ifPresent(views::add));
    } else {
      createDefaultView().ifPresent(views::add);
    }
    return new ViewCatalog(List.copyOf(views), uncopiedSources, List.copyOf(warnings));
  }

  /** Returns the copy of everything that is partitioned with the header. */
  private Optional<MaterializedView> createDefaultView() {
    ViewBuilder builder = new ViewBuilder(federation, uncopiedSources);
    List<Source> partitions = federation.getRootGroup().sources();
    if (partitions.size() - builder.getExcludedPartitions().size() < MIN_DEFAULT_PARTITION_COUNT) {
      return Optional.empty();
    }
    for (ViewGroup group : federation.getGroups()) {
      if (group.sources().equals(partitions)) {
        group.fields().forEach(builder::addField);
      }
    }
    builder.addIndexesOfSources();
    return Optional.of(builder.build(DEFAULT_VIEW_NAME, MaterializedView.Placement.AUTO));
  }

  private Optional<MaterializedView> readView(String name, ConfigNode entry) {
    entry.checkKeys(
        "fields", "where", "expressions", "indexes", "prefix_indexes", "text_indexes", "placement");
    if (!NAME.matcher(name).matches()) {
      throw entry.createError("a materialized view's name must match " + NAME);
    }
    if (federation.findSource(name) != null) {
      throw entry.createError("a source has the same name");
    }
    ViewBuilder builder = new ViewBuilder(federation, uncopiedSources);
    Atom filter = entry.find("where").map(node -> readFilter(node, entry)).orElse(null);
    List<Field> declared = new ArrayList<>();
    for (ConfigNode item : entry.get("fields").asList()) {
      for (Field field : resolveFields(item)) {
        checkStorable(field, item);
        declared.add(field);
      }
    }
    for (Field field : declared) {
      if (isCopyable(builder, field, "view " + name + " omits " + allNames.qualify(field))) {
        builder.addField(field);
      }
    }
    Set<String> omittedNames = readExpressions(name, entry, builder);
    for (Field field : declared) {
      if (!builder.findUncopiedSources(field).isEmpty()) {
        omittedNames.add(allNames.qualify(field));
        omittedNames.add(field.name());
      }
    }
    if (filter != null) {
      if (!isCopyable(
          builder, filter.filters().getFirst().field(), "view " + name + " is omitted")) {
        return Optional.empty();
      }
      builder.setFilter(filter);
    }
    readIndexes(entry, builder, omittedNames);
    if (builder.getExcludedPartitions().equals(federation.getRootGroup().sources())) {
      warnings.add("view " + name + " is omitted, because no source of the header allows copies");
      return Optional.empty();
    }
    if (!builder.getExcludedPartitions().isEmpty()) {
      warn(
          "view " + name + " omits the documents of some partitions",
          builder.getExcludedPartitions());
    }
    return Optional.of(builder.build(name, readPlacement(entry)));
  }

  private List<Field> resolveFields(ConfigNode item) {
    String name = item.asString();
    Fragment collection = schema.findCollection(name);
    if (collection != null) {
      return collection.fields();
    }
    if (name.equals("*")) {
      return schema.getHeader().getDeclaredFields().stream()
          .filter(federation.getRootGroup().fields()::contains)
          .toList();
    }
    return name.equals(schema.identityName()) ? List.of() : List.of(allNames.resolve(item));
  }

  private void checkStorable(Field field, ConfigNode node) {
    if (field.isHeaderField() && !federation.getGroup(field).isRoot()) {
      throw node.createError(
          "a materialized view holds only the header fields that are stored with "
              + schema.getHeader().getDeclaredFields().getFirst()
              + ", and "
              + field
              + " is at "
              + federation.getGroup(field).sources());
    }
  }

  private boolean isCopyable(ViewBuilder builder, Field field, String consequence) {
    List<Source> sources = builder.findUncopiedSources(field);
    if (!sources.isEmpty()) {
      warn(consequence, sources);
    }
    return sources.isEmpty();
  }

  private void warn(String consequence, List<Source> sources) {
    warnings.add(consequence + ": " + sources + " is read-only or has allow_copies: false");
  }

  private Atom readFilter(ConfigNode node, ConfigNode entry) {
    ConditionParser parser = new ConditionParser(node, entry);
    List<FieldFilter> filters = parser.parseConjunction(allNames);
    parser.expectEnd("a view's conditions can only be joined by AND");
    Fragment fragment = schema.getFragment(filters.getFirst().field().fragmentIndex());
    for (FieldFilter filter : filters) {
      checkStorable(filter.field(), node);
      if (filter.field().fragmentIndex() != fragment.index()) {
        throw node.createError(
            "the conditions must test the header alone, or one item of one collection");
      }
    }
    return new Atom(fragment, filters);
  }

  /** Returns the names of the expressions that are omitted. */
  private Set<String> readExpressions(String viewName, ConfigNode entry, ViewBuilder builder) {
    Set<String> omittedNames = new HashSet<>();
    entry
        .getMap("expressions")
        .forEach(
            (name, node) -> {
              if (!NAME.matcher(name).matches() || schema.getHeader().findField(name) != null) {
                throw node.createError(
                    "an expression's name must match " + NAME + ", and not be a header field's");
              }
              List<ExpressionParser.Summand> summands =
                  new ExpressionParser(allNames, node, entry).parseSummands();
              if (summands.stream()
                  .allMatch(
                      summand ->
                          isCopyable(
                              builder,
                              summand.items().fragment().getKeyField(),
                              "view " + viewName + " omits " + name))) {
                builder.addExpression(name, summands);
              } else {
                omittedNames.add(name);
              }
            });
    return omittedNames;
  }

  private void readIndexes(ConfigNode entry, ViewBuilder builder, Set<String> omittedNames) {
    FieldNames names = new FieldNames(schema, builder.listIndexableFields());
    Predicate<ConfigNode> isStored = name -> !omittedNames.contains(name.asString());
    if (entry.find("indexes").isEmpty()) {
      builder.addIndexesOfSources();
    }
    for (ConfigNode index : entry.getList("indexes")) {
      if (index.asList().stream().allMatch(isStored)) {
        List<Field> fields = index.asList().stream().map(names::resolve).distinct().toList();
        if (fields.stream().map(Field::fragmentIndex).distinct().count() != 1) {
          throw index.createError("expected a field, or a list of fields of one fragment");
        }
        FieldNames.checkIndexable(fields, index);
        builder.addIndex(fields);
      }
    }
    readTextFields(entry, "prefix", names, isStored).forEach(builder::addPrefixIndex);
    readTextFields(entry, "text", names, isStored).forEach(builder::addTextIndex);
  }

  private static List<Field> readTextFields(
      ConfigNode entry, String indexKind, FieldNames names, Predicate<ConfigNode> isStored) {
    List<Field> fields = new ArrayList<>();
    for (ConfigNode name : entry.getList(indexKind + "_indexes")) {
      if (isStored.test(name)) {
        Field field = names.resolve(name);
        if (!field.type().isText()) {
          throw name.createError(
              field + " is " + field.type() + ", which has no " + indexKind + " filter");
        }
        fields.add(field);
      }
    }
    return fields;
  }

  private static MaterializedView.Placement readPlacement(ConfigNode entry) {
    return entry
        .find("placement")
        .map(
            node ->
                Enums.getIfPresent(
                        MaterializedView.Placement.class, node.asString().toUpperCase(Locale.ROOT))
                    .toJavaUtil()
                    .orElseThrow(
                        () ->
                            node.createError("expected auto or mediators, not " + node.asString())))
        .orElse(MaterializedView.Placement.AUTO);
  }
}

package io.docfed.model.config;

import com.google.common.collect.ObjectArrays;
import io.docfed.model.Suggestions;
import io.docfed.model.catalog.Capabilities;
import io.docfed.model.catalog.CaptureConfig;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.ShardRange;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.SourceMode;
import io.docfed.model.catalog.StoreConfig;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Subquery;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads one entry of {@code sources}. A key that the entry lacks comes from its template. */
final class SourceReader {
  static final String[] TEMPLATE_KEYS = {
    "view",
    "capabilities",
    "mode",
    "read_only",
    "max_staleness",
    "amendments",
    "history_retention",
    "allow_copies",
    "shards",
    "replicas",
    "store"
  };

  private static final Pattern NAME = Pattern.compile("[a-z][a-z0-9_-]{0,47}");
  private static final Duration DEFAULT_MAX_STALENESS = Duration.ofSeconds(5);
  private static final Duration DEFAULT_HISTORY_RETENTION = Duration.ofHours(24);

  private final Schema schema;
  private final ConfigNode entry;
  private final Optional<ConfigNode> template;

  SourceReader(Schema schema, ConfigNode entry, Map<String, ConfigNode> templates) {
    this.schema = schema;
    this.entry =
        entry.checkKeys(
            ObjectArrays.concat(
                TEMPLATE_KEYS, new String[] {"template", "parameters"}, String.class));
    template =
        entry
            .find("template")
            .map(
                name ->
                    Optional.ofNullable(templates.get(name.asString()))
                        .orElseThrow(
                            () ->
                                name.createError(
                                    "no template is named \""
                                        + name.asString()
                                        + "\""
                                        + Suggestions.suggestName(
                                            name.asString(), templates.keySet()))));
  }

  Source readSource(String name) {
    if (!NAME.matcher(name).matches()) {
      throw entry.createError("a source's name must match " + NAME);
    }
    List<FragmentView> views =
        new ViewParser(schema, find("view").orElseGet(() -> entry.get("view")), entry).parseViews();
    FieldNames names =
        new FieldNames(schema, views.stream().flatMap(view -> view.fields().stream()).toList());
    SourceMode mode = readMode();
    StoreConfig store =
        find("store").map(node -> readStore(node, names, views)).orElse(StoreConfig.EMBEDDED);
    CaptureConfig capture = readCapture(mode, store);
    if (capture == null && !store.type().equals(StoreConfig.EMBEDDED_TYPE)) {
      find("capabilities").ifPresent(node -> checkExternalCapabilities(node, store));
    }
    Source source =
        new Source(
            name,
            views,
            find("capabilities")
                .map(node -> readCapabilities(node, names))
                .orElseGet(() -> Capabilities.createDefault(names.fields())),
            mode,
            ShardRange.createSingle(1),
            find("replicas").map(node -> node.asInt(1, FederationLoader.MAX_REPLICAS)).orElse(1),
            capture == null
                ? store
                : new StoreConfig(
                    StoreConfig.EMBEDDED_TYPE,
                    store.compositeIndexes(),
                    store.storedSums(),
                    Map.of()),
            capture);
    return find("shards")
        .map(
            node ->
                source.withPlacement(
                    ShardRangeReader.readRanges(node, schema, source), source.replicaCount()))
        .orElse(source);
  }

  private static void checkExternalCapabilities(ConfigNode node, StoreConfig store) {
    if (!node.getList("text").isEmpty()
        || node.find("groups").map(ConfigNode::asBoolean).orElse(false)) {
      throw node.createError(
          "the capabilities text and groups need an embedded store or a live source, and this store is "
              + store.type()
              + "; use a materialized view instead");
    }
  }

  boolean allowsCopies() {
    return find("allow_copies").map(ConfigNode::asBoolean).orElse(true);
  }

  private SourceMode readMode() {
    return findMode(entry)
        .or(() -> template.flatMap(SourceReader::findMode))
        .orElse(SourceMode.MANAGED);
  }

  /** Reads the key "mode", or its shorthand "read_only". */
  private static Optional<SourceMode> findMode(ConfigNode node) {
    Optional<ConfigNode> readOnly = node.find("read_only");
    Optional<ConfigNode> mode = node.find("mode");
    if (mode.isEmpty()) {
      return readOnly.map(flag -> flag.asBoolean() ? SourceMode.READ_ONLY : SourceMode.MANAGED);
    }
    if (readOnly.isPresent()) {
      throw readOnly.get().createError("cannot be combined with mode");
    }
    for (SourceMode candidate : SourceMode.values()) {
      if (candidate.getConfigName().equals(mode.get().asString())) {
        return Optional.of(candidate);
      }
    }
    throw mode.get().createError("expected managed, live or read_only");
  }

  private @Nullable CaptureConfig readCapture(SourceMode mode, StoreConfig store) {
    if (mode != SourceMode.LIVE) {
      for (String key : List.of("max_staleness", "amendments", "history_retention")) {
        if (entry.find(key).isPresent()) {
          throw entry.get(key).createError("applies only to a source with mode: live");
        }
      }
      return null;
    }
    if (!store.getProperties().hasExternalDatabase()) {
      throw entry.createError("mode: live needs a store whose type is an external database");
    }
    if (!allowsCopies()) {
      throw entry.createError(
          "mode: live keeps a copy of the rows, which allow_copies: false forbids;"
              + " use mode: read_only");
    }
    CaptureConfig capture =
        new CaptureConfig(
            new StoreConfig(
                store.type(), List.of(), List.of(), store.computedFields(), store.options()),
            find("max_staleness").map(ConfigNode::asDuration).orElse(DEFAULT_MAX_STALENESS),
            find("amendments").map(ConfigNode::asBoolean).orElse(false),
            find("history_retention")
                .map(ConfigNode::asDuration)
                .orElse(DEFAULT_HISTORY_RETENTION));
    Optional<String> refusal = capture.findAmendmentRefusal();
    if (capture.allowsAmendments() && refusal.isPresent()) {
      throw entry.createError("amendments: true is not possible, because " + refusal.get());
    }
    return capture;
  }

  private Optional<ConfigNode> find(String key) {
    return entry.find(key).or(() -> template.flatMap(node -> node.find(key)));
  }

  private Capabilities readCapabilities(ConfigNode node, FieldNames names) {
    node.checkKeys(
        "equality",
        "range",
        "prefix",
        "text",
        "top_k",
        "count",
        "aggregates",
        "groups",
        "max_bound_ids",
        "required_binding");
    Map<Field, Set<FieldFilter.Operator>> filters = new LinkedHashMap<>();
    for (FieldFilter.Operator operator : FieldFilter.Operator.values()) {
      for (ConfigNode name : node.getList(operator.name().toLowerCase(Locale.ROOT))) {
        Field field = names.resolve(name);
        if (field.type().isStructured()
            || (operator != FieldFilter.Operator.EQUALITY
                && field.type().isText() == (operator == FieldFilter.Operator.RANGE))) {
          throw name.createError(
              field
                  + " is "
                  + field.type()
                  + ", which has no "
                  + operator.name().toLowerCase(Locale.ROOT)
                  + " filter");
        }
        filters
            .computeIfAbsent(field, _ -> EnumSet.noneOf(FieldFilter.Operator.class))
            .add(operator);
      }
    }
    Set<Field> topKFields =
        resolveAll(
            node.getList("top_k"),
            names,
            field ->
                field.isHeaderField()
                    && !field.nullable()
                    && filters.getOrDefault(field, Set.of()).contains(FieldFilter.Operator.RANGE),
            "a required header field that is listed under range");
    Set<Field> bindingFields =
        resolveAll(
            node.getList("required_binding").stream()
                .filter(name -> !name.asString().equals(schema.identityName()))
                .toList(),
            names,
            filters::containsKey,
            "listed under equality, range, prefix or text");
    return new Capabilities(
        filters,
        topKFields,
        node.find("count").map(ConfigNode::asBoolean).orElse(false),
        node.find("aggregates").map(ConfigNode::asBoolean).orElse(false),
        node.find("groups").map(ConfigNode::asBoolean).orElse(false),
        node.find("max_bound_ids")
            .map(limit -> limit.asInt(1, Subquery.MAX_IDS))
            .orElse(Subquery.MAX_IDS),
        node.find("required_binding").isEmpty(),
        bindingFields);
  }

  private static StoreConfig readStore(
      ConfigNode node, FieldNames names, List<FragmentView> views) {
    node.checkKeys("type", "composite_indexes", "stored_sums", "computed_fields", "options");
    List<List<Field>> indexes = new ArrayList<>();
    for (ConfigNode index : node.getList("composite_indexes")) {
      List<Field> fields = index.asList().stream().map(names::resolve).distinct().toList();
      if (fields.size() < 2 || fields.stream().map(Field::fragmentIndex).distinct().count() > 1) {
        throw index.createError("expected a list of two or more fields of one fragment");
      }
      FieldNames.checkIndexable(fields, index);
      indexes.add(fields);
    }
    return new StoreConfig(
        node.find("type").map(ConfigNode::asString).orElse(StoreConfig.EMBEDDED_TYPE),
        indexes,
        List.copyOf(
            resolveAll(
                node.getList("stored_sums"),
                names,
                field -> !field.isHeaderField() && field.type().isExactNumeric(),
                "a numeric field of a collection, and not DOUBLE")),
        readComputedFields(node, names, views),
        node.find("options").map(ConfigNode::toPlainMap).orElse(Map.of()));
  }

  private static List<Field> readComputedFields(
      ConfigNode store, FieldNames names, List<FragmentView> views) {
    List<ConfigNode> nodes = store.getList("computed_fields");
    if (!nodes.isEmpty()
        && !store.find("type").map(ConfigNode::asString).orElse("").matches("postgresql|mysql")) {
      throw store
          .get("computed_fields")
          .createError("applies only to a store of type postgresql or mysql");
    }
    return List.copyOf(
        resolveAll(
            nodes,
            names,
            field ->
                field.nullable()
                    && views.stream()
                        .flatMap(view -> view.selection().stream())
                        .noneMatch(filter -> filter.field().equals(field)),
            "nullable, because a new row lacks it at first, and not be tested by the view"));
  }

  private static Set<Field> resolveAll(
      List<ConfigNode> nodes, FieldNames names, Predicate<Field> isAllowed, String requirement) {
    Set<Field> fields = new LinkedHashSet<>();
    for (ConfigNode node : nodes) {
      Field field = names.resolve(node);
      if (!isAllowed.test(field)) {
        throw node.createError(field + " must be " + requirement);
      }
      fields.add(field);
    }
    return fields;
  }
}

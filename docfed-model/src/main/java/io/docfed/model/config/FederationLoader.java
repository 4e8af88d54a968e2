package io.docfed.model.config;

import com.google.common.collect.Lists;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.ViewGroup;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Reads a federation file, as docs/configuration.md describes it. Any error is a {@link
 * ConfigException}.
 */
public final class FederationLoader {
  public static final int MAX_SHARDS = 4096;
  public static final int MAX_REPLICAS = 7;

  private FederationLoader() {}

  public static Federation load(Path file) throws IOException {
    return parse(file.toString(), ConfigNode.readText(file));
  }

  public static Federation parse(String yaml) {
    return parse("federation.yaml", yaml);
  }

  /** Errors name {@code fileName}. */
  public static Federation parse(String fileName, String yaml) {
    return read(ConfigNode.parse(fileName, yaml), StoredLayout.find(fileName, yaml));
  }

  /**
   * Returns the text of a file that continues a cluster with the layout {@code previous}. It has a
   * {@link StoredLayout} only if it needs one.
   */
  public static String continueLayout(String fileName, String yaml, StoredLayout previous) {
    ConfigNode root = ConfigNode.parse(fileName, yaml);
    StoredLayout next = StoredLayout.of(read(root, previous));
    StoredLayout implied =
        StoredLayout.of(
            SchemaReader.readSchema(root, StoredLayout.EMPTY),
            Lists.transform(root.getList("removed_sources"), ConfigNode::asString));
    return next.equals(implied) ? StoredLayout.removeFrom(yaml) : next.writeTo(yaml);
  }

  /**
   * Returns the federation with each source's {@link Source#withPlacement} as the function gives
   * it.
   */
  public static Federation applyPlacement(Federation federation, UnaryOperator<Source> placement) {
    return new Federation(
        federation.getSchema(),
        federation.getSources().stream().map(placement).toList(),
        federation.getViewCatalog(),
        federation.getRemovedSourceNames());
  }

  private static Federation read(ConfigNode root, StoredLayout layout) {
    root.checkKeys(
        "document",
        "identity",
        "fields",
        "collections",
        "renamed",
        "templates",
        "sources",
        "removed_sources",
        "materialized_views");
    Federation declared = read(root, layout, SchemaReader.readSchema(root, layout));
    // The sources refer to the fields, whose presence depends on the sources.
    return declared.getSources().stream().anyMatch(Source::hasOwnerRows)
        ? read(
            root, layout, declared.getSchema().withPresence(field -> findPresence(declared, field)))
        : declared;
  }

  private static Field.Presence findPresence(Federation federation, Field field) {
    ViewGroup group = federation.getGroup(field);
    if (field.isHeaderField()
        && !group.isRoot()
        && Stream.concat(group.sources().stream(), federation.getRootGroup().sources().stream())
            .anyMatch(Source::hasOwnerRows)) {
      return Field.Presence.OPTIONAL_ROW;
    }
    // The first field is the version or the key, without which there is no row.
    return field.index() > 0 && group.sources().stream().anyMatch(Source::readOnly)
        ? Field.Presence.UNCHECKED
        : Field.Presence.ENSURED;
  }

  private static Federation read(ConfigNode root, StoredLayout layout, Schema schema) {
    Map<String, ConfigNode> templates = root.getMap("templates");
    templates.values().forEach(template -> template.checkKeys(SourceReader.TEMPLATE_KEYS));
    ConfigNode sourcesNode = root.get("sources");
    List<Source> sources = new ArrayList<>();
    List<Source> uncopiedSources = new ArrayList<>();
    sourcesNode
        .asMap()
        .forEach(
            (name, entry) -> {
              SourceReader reader = new SourceReader(schema, entry, templates);
              Source source = reader.readSource(name);
              sources.add(source);
              if (source.readOnly() || !reader.allowsCopies()) {
                uncopiedSources.add(source);
              }
            });
    Field rootField = schema.getHeader().getDeclaredFields().getFirst();
    Federation federation =
        new Federation(
            schema,
            sources.stream()
                .map(
                    source ->
                        source.views().getFirst().fields().contains(rootField)
                            ? addVersionField(source)
                            : source)
                .toList());
    new CoverageCheck(federation, sourcesNode).checkCoverage();
    checkLiveHeaderParts(federation, sourcesNode);
    for (Source source : federation.getRootGroup().sources()) {
      if (!source.capabilities().scan()) {
        throw sourcesNode
            .get(source.name())
            .createError(
                "holds "
                    + rootField
                    + ", so it decides which documents exist and cannot have a required_binding");
      }
    }
    return new Federation(
        schema,
        federation.getSources(),
        new ViewCatalogReader(federation, uncopiedSources).readCatalog(root),
        readRemovedNames(root, layout, federation));
  }

  /** Capture keeps ids distinct only among the partitions of the header's root. */
  private static void checkLiveHeaderParts(Federation federation, ConfigNode sourcesNode) {
    for (ViewGroup group : federation.getGroups()) {
      for (Source source : group.sources()) {
        if (source.isLive()
            && group.fragment().isHeader()
            && !group.isRoot()
            && group.sources().size() > 1) {
          throw sourcesNode
              .get(source.name())
              .createError(
                  "mode: live does not support a partition of %s, which is not in the header's first part"
                      .formatted(group.fields()));
        }
      }
    }
  }

  private static List<String> readRemovedNames(
      ConfigNode root, StoredLayout layout, Federation federation) {
    Set<String> names = new LinkedHashSet<>(layout.removedSources());
    for (String name : names) {
      if (federation.findSource(name) != null) {
        throw root.findClosest("sources", name)
            .createError(
                "a source of this name was removed; a source that returns needs a new name");
      }
    }
    for (ConfigNode entry : root.getList("removed_sources")) {
      if (federation.findSource(entry.asString()) != null) {
        throw entry.createError("is also in sources; a source that returns needs a new name");
      }
      names.add(entry.asString());
    }
    return List.copyOf(names);
  }

  private static Source addVersionField(Source source) {
    List<FragmentView> views = new ArrayList<>(source.views());
    FragmentView header = views.getFirst();
    List<Field> fields =
        Stream.concat(Stream.of(Schema.VERSION_FIELD), header.fields().stream()).toList();
    views.set(0, new FragmentView(header.fragment(), fields, header.selection()));
    return source.withViews(List.copyOf(views));
  }
}

package io.docfed.model.config;

import io.docfed.model.Suggestions;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.FieldFilter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Parses a source's view.
 *
 * <pre>
 * view      = SELECT item {"," item} FROM document [WHERE condition {AND condition}]
 * item      = identity | header field | collection | "*"          ("*" is every header field)
 * </pre>
 */
final class ViewParser {
  private final Schema schema;
  private final ConfigNode node;
  private final ConditionParser parser;
  private final Set<Field> fields = new HashSet<>();
  private final List<FieldFilter> filters = new ArrayList<>();

  ViewParser(Schema schema, ConfigNode node, ConfigNode source) {
    this.schema = schema;
    this.node = node;
    parser = new ConditionParser(node, source);
  }

  /** Returns the views in fragment order, without {@code _version}. */
  List<FragmentView> parseViews() {
    parser.expect("SELECT");
    do {
      parseSelectItem(parser.nextToken().toLowerCase(Locale.ROOT));
    } while (parser.accept(","));
    parser.expect("FROM");
    parser.expect(schema.name());
    if (fields.isEmpty()) {
      throw node.createError("the view selects no field and no collection");
    }
    if (parser.accept("WHERE")) {
      filters.addAll(parser.parseConjunction(new FieldNames(schema, List.copyOf(fields))));
    }
    parser.accept(";");
    parser.expectEnd("a view's conditions can only be joined by AND");
    for (FieldFilter filter : filters) {
      if (filter.field().nullable()) {
        throw node.createError(
            "gap: " + filter.field() + " is nullable, and no condition selects NULL");
      }
    }
    return schema.fragments().stream()
        .map(
            fragment ->
                new FragmentView(
                    fragment,
                    fragment.fields().stream().filter(fields::contains).toList(),
                    filters.stream()
                        .filter(filter -> filter.field().fragmentIndex() == fragment.index())
                        .toList()))
        .filter(view -> !view.fields().isEmpty())
        .toList();
  }

  private void parseSelectItem(String name) {
    Fragment collection = schema.findCollection(name);
    Field field = schema.getHeader().findField(name);
    if (name.equals("*")) {
      fields.addAll(schema.getHeader().getDeclaredFields());
    } else if (collection != null) {
      fields.addAll(collection.fields());
    } else if (field != null && !field.equals(Schema.VERSION_FIELD)) {
      fields.add(field);
    } else if (!name.equals(schema.identityName())) {
      List<String> names =
          Stream.of(
                  schema.getHeader().getDeclaredFields(),
                  schema.getCollections(),
                  List.of(schema.identityName()))
              .flatMap(List::stream)
              .map(Object::toString)
              .toList();
      throw node.createError(
          schema.name()
              + " has no field or collection \""
              + name
              + "\""
              + Suggestions.suggestName(name, names));
    }
  }
}

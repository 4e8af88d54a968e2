package io.docfed.source.wire;

import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Source;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites a source's mapping options for a later schema. An omitted name defaults to the global
 * one, so a renamed part gets its earlier name as an explicit one.
 */
record MappingTranslation(Schema earlier, Schema later) {
  Map<String, Object> translateOptions(Source source) {
    Map<String, Object> options = new HashMap<>(source.store().options());
    Map<String, Object> oldMapping = copyMap(options.get("mapping"));
    Map<String, Object> oldTypes = copyMap(options.get("types"));
    Map<String, Object> mapping = new HashMap<>();
    Map<String, Object> types = new HashMap<>();
    for (FragmentView view : source.views()) {
      String oldName = view.fragment().name();
      Fragment fragment = later.findFragment(view.fragment().index());
      if (fragment != null) {
        Map<String, Object> entry =
            translateEntry(view, fragment, copyMap(oldMapping.get(oldName)));
        putUnlessAbsent(mapping, fragment.name(), entry, oldMapping.containsKey(oldName));
        putUnlessAbsent(
            types,
            fragment.name(),
            renameKeys(view, copyMap(oldTypes.get(oldName)), false),
            oldTypes.containsKey(oldName));
      }
    }
    putUnlessAbsent(options, "mapping", mapping, options.containsKey("mapping"));
    putUnlessAbsent(options, "types", types, options.containsKey("types"));
    return options;
  }

  private Map<String, Object> translateEntry(
      FragmentView view, Fragment fragment, Map<String, Object> entry) {
    if (!fragment.name().equals(view.fragment().name())) {
      entry.putIfAbsent("name", view.fragment().name());
    }
    if (!earlier.identityName().equals(later.identityName())) {
      entry.put("identity", addName(entry.get("identity"), earlier.identityName()));
    }
    putUnlessAbsent(
        entry,
        "fields",
        renameKeys(view, copyMap(entry.get("fields")), true),
        entry.containsKey("fields"));
    return entry;
  }

  /**
   * Moves each field's value to the field's later name, and removes those of the dropped fields.
   */
  private Map<String, Object> renameKeys(
      FragmentView view, Map<String, Object> values, boolean addsNames) {
    Map<String, Object> renamed = new HashMap<>();
    for (Field field : view.fields()) {
      Object value = values.remove(field.name());
      Field successor = later.findCounterpart(field);
      if (successor != null && addsNames && !successor.name().equals(field.name())) {
        value = addName(value, field.name());
      }
      if (successor != null && value != null) {
        renamed.put(successor.name(), value);
      }
    }
    values.forEach(
        (key, value) ->
            renamed.put(key.equals(earlier.identityName()) ? later.identityName() : key, value));
    return renamed;
  }

  private static Object addName(@Nullable Object entry, String name) {
    if (!(entry instanceof Map<?, ?>)) {
      return Objects.requireNonNullElse(entry, name);
    }
    Map<String, Object> named = copyMap(entry);
    if (!named.containsKey("constant")) {
      named.putIfAbsent("name", name);
    }
    return named;
  }

  /** Keeps the options equal if nothing was renamed or dropped. */
  private static void putUnlessAbsent(
      Map<String, Object> target, String key, Map<String, Object> value, boolean wasPresent) {
    if (wasPresent || !value.isEmpty()) {
      target.put(key, value);
    }
  }

  private static Map<String, Object> copyMap(@Nullable Object option) {
    Map<String, Object> copy = new HashMap<>();
    if (option instanceof Map<?, ?> map) {
      map.forEach((key, value) -> copy.put(key.toString(), value));
    }
    return copy;
  }
}

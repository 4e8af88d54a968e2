package io.docfed.definition.plan;

import static io.docfed.definition.plan.Step.Effect.COMPATIBLE;
import static io.docfed.definition.plan.Step.Effect.INCOMPATIBLE;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.docfed.model.catalog.Capabilities;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.ShardRange;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.SourceMode;
import io.docfed.model.config.ConfigException;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.FieldFilter;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Compares two versions of a source, and refuses a change that would hide or misread its rows. */
record SourceComparison(Source before, Source after, Schema schema, StepList steps) {
  void addSteps() {
    if (!before.getDatabase().type().equals(after.getDatabase().type())) {
      throw createError(
          "its store type cannot change from " + before.getDatabase().type(), "store");
    }
    compareModes();
    compareViews();
    compareRanges();

    if (!describeCapabilities(before).equals(describeCapabilities(after))) {
      steps.add(COMPATIBLE, "change the capabilities of source " + after);
    }
    if (!describeIndexes(before).equals(describeIndexes(after))) {
      steps.add(COMPATIBLE, "change the indexes of source " + after);
    }
    if (!describeComputedFields(before).equals(describeComputedFields(after))) {
      steps.add(INCOMPATIBLE, "change the computed fields of source " + after);
    }
    Set<String> changedOptions = new TreeSet<>();
    Map<String, Object> old = before.getDatabase().options();
    Map<String, Object> next = after.getDatabase().options();
    Sets.union(old.keySet(), next.keySet()).stream()
        .filter(key -> !Objects.equals(old.get(key), next.get(key)))
        .forEach(changedOptions::add);
    if (!changedOptions.isEmpty()) {
      steps.add(COMPATIBLE, "change the store options " + changedOptions + " of source " + after);
    }
  }

  private static Set<List<Integer>> describeComputedFields(Source source) {
    return source.getDatabase().computedFields().stream()
        .map(field -> List.of(field.fragmentIndex(), field.index()))
        .collect(Collectors.toSet());
  }

  private void compareModes() {
    if (before.readOnly() && after.mode() == SourceMode.MANAGED) {
      steps.add(INCOMPATIBLE, "make source " + after + " managed");
    } else if (before.mode() != after.mode()) {
      throw createError(
          "its mode cannot change from %s to %s, which would drop its versions; remove it, and add it under a new name"
              .formatted(formatMode(before), formatMode(after)),
          after.readOnly() ? "read_only" : "mode");
    }
  }

  private static String formatMode(Source source) {
    return source.mode().name().toLowerCase(Locale.ROOT);
  }

  private void compareViews() {
    boolean isWidened = false;
    for (FragmentView old : before.views()) {
      FragmentView kept = old.findCounterpart(schema);
      if (kept == null) {
        continue;
      }
      FragmentView next = after.findView(kept.fragment());
      if (next == null || !next.fields().containsAll(kept.fields()) || !next.coversRowsOf(kept)) {
        throw createError(
            "it no longer selects all of "
                + kept.fragment()
                + " that it did, and rows cannot move to another source",
            "view");
      }
      isWidened |= !kept.coversRowsOf(next);
    }
    if (isWidened) {
      // The owner's further rows would violate the condition that an earlier request assumes.
      steps.add(
          after.hasOwnerRows() ? INCOMPATIBLE : COMPATIBLE, "widen the view of source " + after);
    }
  }

  private void compareRanges() {
    for (int i = 0; i < Math.max(before.ranges().size(), after.ranges().size()); i++) {
      ShardRange old = Iterables.get(before.ranges(), i, null);
      ShardRange next = Iterables.get(after.ranges(), i, null);
      if (old == null && after.isLive()) {
        throw createError("a live source cannot get another range", "shards");
      } else if (old == null) {
        steps.add(COMPATIBLE, "add the range " + next + " to source " + after);
      } else if (next != null
          && !old.splitNumbers().equals(next.splitNumbers())
          && old.hasSameShards(next)) {
        throw createError("a shard was split meanwhile; run the command again", "shards");
      } else if (next == null || !old.hasSameShards(next)) {
        throw createError(
            i == 0
                ? "its shard count cannot change from %d to %d; add a range instead"
                    .formatted(old.shardCount(), requireNonNull(next).shardCount())
                : "its active range " + old + " cannot be removed or changed",
            "shards");
      }
    }
  }

  /** Omits the fields that only one version has, whose own steps the plan lists. */
  private List<Object> describeCapabilities(Source source) {
    Capabilities capabilities = source.capabilities();
    Map<List<Integer>, Set<FieldFilter.Operator>> filters = new HashMap<>();
    capabilities
        .filters()
        .forEach((field, operators) -> filters.put(getPosition(field), operators));
    filters.keySet().retainAll(listSharedPositions());
    return List.of(
        filters,
        Sets.intersection(listPositions(capabilities.topKFields()), listSharedPositions()),
        listPositions(capabilities.bindingFields()),
        List.of(
            capabilities.count(),
            capabilities.aggregates(),
            capabilities.groups(),
            capabilities.scan()),
        capabilities.maxBoundIds());
  }

  private Set<List<Integer>> listSharedPositions() {
    return Sets.intersection(listHeldPositions(before), listHeldPositions(after));
  }

  private static Set<List<Integer>> listHeldPositions(Source source) {
    return listPositions(source.views().stream().flatMap(view -> view.fields().stream()).toList());
  }

  private static List<Object> describeIndexes(Source source) {
    return List.of(
        source.store().compositeIndexes().stream()
            .map(index -> Lists.transform(index, SourceComparison::getPosition))
            .toList(),
        listPositions(source.store().storedSums()));
  }

  private static Set<List<Integer>> listPositions(Collection<Field> fields) {
    return fields.stream().map(SourceComparison::getPosition).collect(Collectors.toSet());
  }

  private static List<Integer> getPosition(Field field) {
    return List.of(field.fragmentIndex(), field.index());
  }

  private ConfigException createError(String reason, String key) {
    return steps.createError(reason, "sources", after.name(), key);
  }
}

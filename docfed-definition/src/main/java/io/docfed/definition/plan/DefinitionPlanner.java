package io.docfed.definition.plan;

import static io.docfed.definition.plan.Step.Effect.COMPATIBLE;
import static io.docfed.definition.plan.Step.Effect.DISCARDS_DATA;
import static io.docfed.definition.plan.Step.Effect.INCOMPATIBLE;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.docfed.definition.ClusterDefinition;
import io.docfed.definition.ClusterFiles;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.MaterializedView;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.config.ConfigException;
import io.docfed.model.config.ConfigNode;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.config.StoredLayout;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.rpc.Topology;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Predicate;

/** Plans changes of one active definition, without I/O. Every refusal is a ConfigException. */
public final class DefinitionPlanner {
  private final ClusterDefinition active;
  private final Federation before;
  private final Predicate<Shard> hasCommits;

  /** {@code hasCommits} tests the shards of the active definition. */
  public DefinitionPlanner(ClusterDefinition active, Predicate<Shard> hasCommits) {
    this.active = active;
    this.hasCommits = hasCommits;
    before = active.createFederation();
  }

  /** Returns an edited federation file with the layout that continues the active one. */
  public String continueLayout(String fileName, String text) {
    String continued = continueLayout(fileName, text, StoredLayout.of(before));
    checkRenames(
        ConfigNode.parse(fileName, text), FederationLoader.parse(fileName, continued).getSchema());
    return continued;
  }

  /**
   * The layout takes an entry whose new name exists for an applied one. If the earlier name exists
   * too, that holds only for an entry of the active file that still has both parts.
   */
  private void checkRenames(ConfigNode file, Schema after) {
    Map<String, ConfigNode> activeEntries =
        ConfigNode.parse(ClusterDefinition.FILE_NAME, active.federationText()).getMap("renamed");
    file.getMap("renamed")
        .forEach(
            (key, entry) -> {
              int separator = key.indexOf('.');
              Fragment fragment =
                  separator < 0
                      ? after.getHeader()
                      : after.findCollection(key.substring(0, separator));
              if (fragment == null) {
                return;
              }
              List<String> names = List.of(key.substring(separator + 1), entry.asString());
              ConfigNode activeEntry = activeEntries.get(key);
              boolean isApplied =
                  activeEntry != null
                      && activeEntry.asString().equals(entry.asString())
                      && hasParts(after, fragment.index(), names);
              if (!isApplied
                  && !names.getFirst().equals(names.getLast())
                  && hasParts(before.getSchema(), fragment.index(), names)) {
                throw entry.createError(
                    "the name %s is in use; apply its rename or drop first. If this entry has already been applied, delete it"
                        .formatted(entry.asString()));
              }
            });
  }

  /** The parts of the header are its fields and the collections. */
  private static boolean hasParts(Schema schema, int fragmentIndex, List<String> names) {
    Fragment fragment = schema.findFragment(fragmentIndex);
    return fragment != null
        && names.stream()
            .allMatch(
                name ->
                    fragment.findField(name) != null
                        || (fragment.isHeader() && schema.findCollection(name) != null));
  }

  /** Returns the federation file of an earlier version, unless it has what was discarded since. */
  public String continueLayout(ClusterDefinition earlier) {
    Federation federation = earlier.createFederation();
    String refusal = "version " + earlier.version() + " cannot be applied again, because ";
    for (Fragment fragment : federation.getSchema().fragments()) {
      for (Field field : fragment.fields()) {
        if (before.getSchema().findCounterpart(field) == null) {
          throw new ConfigException(
              refusal + "the values of " + fragment + "." + field + " were discarded since");
        }
      }
    }
    for (String name : before.getRemovedSourceNames()) {
      if (federation.findSource(name) != null) {
        throw new ConfigException(refusal + "source " + name + " was removed since");
      }
    }
    return continueLayout(
        "version " + earlier.version(),
        earlier.federationText(),
        StoredLayout.of(federation).padTo(StoredLayout.of(before)));
  }

  private String continueLayout(String fileName, String text, StoredLayout layout) {
    Set<String> keptNames = ConfigNode.parse(fileName, text).getMap("sources").keySet();
    List<String> removedNames = new ArrayList<>(layout.removedSources());
    before.getSources().stream()
        .filter(source -> !keptNames.contains(source.name()) && !isEmpty(source))
        .forEach(source -> removedNames.add(source.name()));
    return FederationLoader.continueLayout(fileName, text, layout.withRemovedSources(removedNames));
  }

  /** An empty source leaves no trace, so its name can be used again. */
  private boolean isEmpty(Source source) {
    return !source.hasOwnerRows() && before.getShards(source).stream().noneMatch(hasCommits);
  }

  /**
   * Returns the plan that leads to {@code files}, whose text {@link #continueLayout} has returned.
   *
   * @param rebaselinedNames the sources whose new mapping may give their rows other values
   */
  public DefinitionPlan createPlan(
      String fileName, ClusterFiles files, Set<String> rebaselinedNames, Instant time) {
    ConfigNode file = ConfigNode.parse(fileName, files.federationText());
    StepList steps = new StepList(file);
    Federation after = files.federation();
    SchemaComparison.of(before, after, steps).addSteps();
    compareSources(file, after, steps);
    addRebaselines(rebaselinedNames, steps);
    ConfigNode activeFile = ConfigNode.parse(ClusterDefinition.FILE_NAME, active.federationText());
    compareViews(activeFile, file, after, steps);
    if (steps.getSteps().isEmpty() && !activeFile.toPlainMap().equals(file.toPlainMap())) {
      steps.add(COMPATIBLE, "change other settings");
    }
    PlacementComparison placement =
        new PlacementComparison(before, new Topology(active.nodes()), after, files.topology());
    placement.addSteps(steps);

    ClusterDefinition.Origin origin =
        new ClusterDefinition.Origin(
            UUID.randomUUID().toString(),
            time.toEpochMilli(),
            Lists.transform(steps.getSteps(), Step::description));
    return new DefinitionPlan(
        ClusterDefinition.create(
            active.version() + 1, origin, files, createHistory(after, steps, rebaselinedNames)),
        steps.getSteps(),
        placement.listQuorums(),
        listRemovedSources(after).stream()
            .filter(this::isEmpty)
            .flatMap(source -> before.getShards(source).stream())
            .map(Shard::getName)
            .toList());
  }

  /**
   * Throws unless the later federation reads all that the earlier one has stored, under the same
   * names. For files whose common history no commit log confirms.
   */
  public static void checkExtends(Federation earlier, Federation later, ConfigNode laterFile) {
    StepList steps = new StepList(laterFile);
    for (Fragment fragment : earlier.getSchema().fragments()) {
      Fragment successor = later.getSchema().findFragment(fragment.index());
      if (successor == null
          || !fragment.equals(successor)
          || !successor.fields().containsAll(fragment.fields())) {
        throw steps.createError(
            "does not fit the stored data: "
                + fragment
                + " or one of its fields was removed, renamed or reordered",
            fragment.isHeader() ? "fields" : "collections",
            fragment.name());
      }
    }
    SchemaComparison.of(earlier, later, steps).addSteps();
    for (Source source : earlier.getSources()) {
      Source successor = later.findSource(source.name());
      if (successor != null) {
        new SourceComparison(source, successor, later.getSchema(), steps).addSteps();
      } else if (!later.getRemovedSourceNames().contains(source.name())) {
        throw steps.createError(
            "does not fit the stored data: source " + source + " was removed", "sources");
      }
    }
  }

  private List<Source> listRemovedSources(Federation after) {
    return before.getSources().stream()
        .filter(source -> after.findSource(source.name()) == null)
        .toList();
  }

  private void compareSources(ConfigNode file, Federation after, StepList steps) {
    List<String> listedNames =
        Lists.transform(file.getList("removed_sources"), ConfigNode::asString);
    for (Source removed : listRemovedSources(after)) {
      checkRequiredFieldsRemain(removed, after, steps);
      if (isEmpty(removed)) {
        steps.add(INCOMPATIBLE, "remove the empty source " + removed);
      } else if (removed.readOnly()) {
        // An outdated file must not make later answers lack its rows, unless someone has agreed.
        steps.add(
            listedNames.contains(removed.name()) ? INCOMPATIBLE : DISCARDS_DATA,
            "remove the read-only source " + removed);
      } else {
        steps.add(DISCARDS_DATA, "remove source " + removed + ", with all its rows");
      }
    }
    for (Source source : after.getSources()) {
      Source old = before.findSource(source.name());
      if (old == null) {
        steps.add(COMPATIBLE, "add source " + source);
      } else {
        new SourceComparison(old, source, after.getSchema(), steps).addSteps();
      }
    }
  }

  /** The documents of a removed root go with it. Those of any other part stay, without its row. */
  private void checkRequiredFieldsRemain(Source removed, Federation after, StepList steps) {
    FragmentView header = removed.findView(before.getSchema().getHeader());
    if (header == null || header.fields().contains(Schema.VERSION_FIELD) || isEmpty(removed)) {
      return;
    }
    for (Field old : header.fields()) {
      Field field = after.getSchema().findCounterpart(old);
      if (field != null && !field.nullable()) {
        throw steps.createError(
            "the removed source "
                + removed
                + " holds values of this required field; drop it, or make it nullable",
            "fields",
            field.name());
      }
    }
  }

  private static void addRebaselines(Set<String> names, StepList steps) {
    for (String name : new TreeSet<>(names)) {
      steps.add(DISCARDS_DATA, "replace the values of source " + name + " by a new baseline");
    }
  }

  private void compareViews(
      ConfigNode activeFile, ConfigNode file, Federation after, StepList steps) {
    Map<String, MaterializedView> oldViews =
        Maps.uniqueIndex(before.getMaterializedViews(), MaterializedView::name);
    for (MaterializedView view : after.getMaterializedViews()) {
      MaterializedView old = oldViews.get(view.name());
      if (old == null) {
        steps.add(COMPATIBLE, "add materialized view " + view);
      } else if (!old.content().canServe(view.content())) {
        steps.add(COMPATIBLE, "build materialized view " + view + " again");
      } else if (!readView(activeFile, view).equals(readView(file, view))) {
        steps.add(COMPATIBLE, "change the indexes or the placement of materialized view " + view);
      }
    }
    before.getMaterializedViews().stream()
        .filter(view -> !after.getMaterializedViews().contains(view))
        .forEach(view -> steps.add(COMPATIBLE, "remove materialized view " + view));
  }

  private static Map<String, Object> readView(ConfigNode file, MaterializedView view) {
    return file.findClosest("materialized_views", view.name()).toPlainMap();
  }

  private ClusterDefinition.History createHistory(
      Federation after, StepList steps, Set<String> rebaselinedNames) {
    ClusterDefinition.History old = active.history();
    Map<String, Long> firstSnapshots = new HashMap<>(old.firstSnapshotsBySource());
    after.getSources().stream()
        .filter(source -> before.findSource(source.name()) == null)
        .filter(source -> source.store().getProperties().hasExternalDatabase())
        .forEach(source -> firstSnapshots.put(source.name(), ClusterDefinition.History.OWN_COMMIT));
    Map<String, Long> rebaselineSnapshots = new HashMap<>(old.rebaselineSnapshotsBySource());
    rebaselinedNames.forEach(
        name -> rebaselineSnapshots.put(name, ClusterDefinition.History.OWN_COMMIT));
    return new ClusterDefinition.History(
        steps.getSteps().stream().allMatch(step -> step.effect() == COMPATIBLE)
            ? old.oldestCompatibleVersion()
            : active.version() + 1,
        listRemovedSources(after).stream().allMatch(this::isEmpty)
            ? old.oldestSnapshot()
            : ClusterDefinition.History.OWN_COMMIT,
        firstSnapshots,
        rebaselineSnapshots);
  }
}

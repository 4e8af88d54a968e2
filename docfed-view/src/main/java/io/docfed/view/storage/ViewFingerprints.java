package io.docfed.view.storage;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import io.docfed.commitlog.CommitLog;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.MaterializedView;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.ViewContent;
import io.docfed.model.subquery.Atom;
import io.docfed.source.client.InitialRows;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Identifies what a view holds apart from the commits: its filter and expressions, and the rows
 * that its external databases began with. Adding, widening or removing a source changes those
 * without a commit. Thread-safe.
 */
public final class ViewFingerprints {

  private record Entry(Map<String, byte[]> metadata, Map<String, Long> fingerprintsByView) {}

  private final Federation federation;
  private final CommitLog log;
  private volatile Entry cached;

  /** The log's client must not be a follower, whose known metadata can be outdated. */
  public ViewFingerprints(Federation federation, CommitLog log) {
    this.federation = federation;
    this.log = log;
    cached = computeEntry(log.getKnownMetadata());
  }

  /** Returns the fingerprint as of the last head that the log's client has read. */
  @SuppressWarnings("ReferenceEquality") // The client keeps one instance for each version.
  public long getFingerprint(String viewName) {
    Map<String, byte[]> metadata = log.getKnownMetadata();
    Entry entry = cached;
    if (entry.metadata() != metadata) {
      entry = computeEntry(metadata);
      cached = entry;
    }
    return entry.fingerprintsByView().getOrDefault(viewName, 0L);
  }

  /** Returns the sources whose rows the view copies or sums. */
  public static List<Source> listInputSources(Federation federation, MaterializedView view) {
    return federation.getGroups().stream()
        .filter(
            group ->
                group.fields().stream().anyMatch(view::holds)
                    || view.aggregates().stream()
                        .anyMatch(
                            aggregate -> aggregate.items().fragment().equals(group.fragment())))
        .flatMap(group -> group.sources().stream())
        .filter(source -> !view.excludedPartitions().contains(source))
        .distinct()
        .toList();
  }

  /** Returns whether a source of the view may hold items of a document from before its creation. */
  public static boolean mayReadOrphanRows(Federation federation, MaterializedView view) {
    return listInputSources(federation, view).stream().anyMatch(federation::mayHoldOrphanRows);
  }

  private Entry computeEntry(Map<String, byte[]> metadata) {
    Map<String, Long> fingerprints = new HashMap<>();
    for (MaterializedView view : federation.getMaterializedViews()) {
      List<String> parts = new ArrayList<>(List.of(view.content().derivation()));
      if (mayReadOrphanRows(federation, view)) {
        parts.add("with orphan rows");
      }
      listInputSources(federation, view).stream()
          .filter(source -> source.store().getProperties().hasExternalDatabase())
          .map(source -> describeOwnerRows(source, metadata))
          .sorted()
          .forEach(parts::add);
      federation.getRemovedSourceNames().stream().sorted().forEach(parts::add);
      fingerprints.put(
          view.name(),
          Hashing.farmHashFingerprint64()
              .hashString(parts.toString(), StandardCharsets.UTF_8)
              .asLong());
    }
    return new Entry(metadata, fingerprints);
  }

  private String describeOwnerRows(Source source, Map<String, byte[]> metadata) {
    return source
        + source.views().stream()
            .map(view -> ViewContent.describeAtom(new Atom(view.fragment(), view.selection())))
            .filter(text -> !text.endsWith("[]"))
            .toList()
            .toString()
        + Lists.transform(
            federation.getShards(source), shard -> InitialRows.getGeneration(shard, metadata));
  }
}

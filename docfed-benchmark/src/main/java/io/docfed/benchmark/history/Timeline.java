package io.docfed.benchmark.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Every version of every dossier, computed by replaying the committed amendments in order. */
final class Timeline {
  private final Map<Long, ObjectNode> latestDocuments = new HashMap<>();
  private final Map<Long, NavigableMap<Long, Optional<DossierState>>> versions = new HashMap<>();
  private final NavigableSet<Long> commitNumbers = new TreeSet<>(Set.of(0L));

  /** An amendment that the state before it does not permit. */
  static final class InvalidCommitException extends Exception {
    private static final long serialVersionUID = 1;

    InvalidCommitException(String message) {
      super(message);
    }
  }

  /** Adds a dossier that exists from the start, with an unknown {@code _version}. */
  void addImported(ObjectNode document) {
    addVersion(document.path("dossier_id").asLong(), 0, document);
  }

  /** Applies the next commit and returns the sources that it touches. */
  Set<String> applyCommit(ObjectNode request, long snapshot, long version)
      throws InvalidCommitException {
    long id = request.path("id").asLong();
    ObjectNode before = latestDocuments.get(id);
    if (request.has("create") != (before == null)) {
      throw new InvalidCommitException(before == null ? "no such dossier" : "dossier exists");
    }
    if (before != null && before.has("_version")) {
      long previousVersion = before.path("_version").asLong();
      if (version <= previousVersion
          || request.path("expected_version").asLong(previousVersion) != previousVersion) {
        throw new InvalidCommitException("the previous version is " + previousVersion);
      }
    }
    ObjectNode after =
        before == null ? request.withObjectProperty("create").deepCopy() : before.deepCopy();
    after.put("_version", version);
    request.path("set").properties().forEach(field -> after.set(field.getKey(), field.getValue()));
    Set<String> sources = new HashSet<>();
    String port = after.path("port").asText();
    sources.add(Part.HEADER.getSource(port));
    if (before != null) {
      sources.add(Part.HEADER.getSource(before.path("port").asText()));
    }
    for (Part part : Part.COLLECTIONS) {
      ArrayNode items = after.withArrayProperty(part.field);
      amendItems(items, part, request);
      boolean isChanged =
          (before == null || request.has("drop"))
              ? !items.isEmpty()
              : !items.equals(before.path(part.field));
      if (isChanged) {
        sources.add(part.getSource(port));
      }
    }
    addVersion(id, snapshot, request.has("drop") ? null : after);
    return sources;
  }

  private static void amendItems(ArrayNode items, Part part, ObjectNode request)
      throws InvalidCommitException {
    // In this workload a shorter key, number or text, always precedes a longer one.
    Map<String, ObjectNode> itemsByKey =
        new TreeMap<>(
            Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()));
    items.forEach(item -> itemsByKey.put(item.path(part.keyField).asText(), (ObjectNode) item));
    for (JsonNode key : request.path("delete").path(part.field)) {
      if (itemsByKey.remove(key.asText()) == null) {
        throw new InvalidCommitException(part.field + " has no key " + key);
      }
    }
    for (JsonNode item : request.path("insert").path(part.field)) {
      if (itemsByKey.put(item.path(part.keyField).asText(), item.deepCopy()) != null) {
        throw new InvalidCommitException(part.field + " already has the key of " + item);
      }
    }
    for (JsonNode item : request.path("upsert").path(part.field)) {
      itemsByKey
          .computeIfAbsent(item.path(part.keyField).asText(), _ -> items.objectNode())
          .setAll((ObjectNode) item);
    }
    items.removeAll().addAll(itemsByKey.values());
  }

  private void addVersion(long id, long snapshot, @Nullable ObjectNode document) {
    if (document == null) {
      latestDocuments.remove(id);
    } else {
      latestDocuments.put(id, document);
    }
    versions
        .computeIfAbsent(id, _ -> new TreeMap<>())
        .put(snapshot, Optional.ofNullable(document).map(DossierState::of));
    commitNumbers.add(snapshot);
  }

  /** Returns the numbers of all commits, and 0 for the initial state. */
  NavigableSet<Long> getCommitNumbers() {
    return commitNumbers;
  }

  /** Returns the dossier's versions by commit number; an empty value is a drop. */
  NavigableMap<Long, Optional<DossierState>> getVersions(long id) {
    return versions.getOrDefault(id, new TreeMap<>());
  }

  Optional<DossierState> findState(long id, long snapshot) {
    Map.Entry<Long, Optional<DossierState>> entry = getVersions(id).floorEntry(snapshot);
    return entry == null ? Optional.empty() : entry.getValue();
  }

  /** Returns, in order and without the limit, the matches that the reachable sources establish. */
  List<DossierState> findMatches(Search search, long snapshot, Set<String> unreachable) {
    List<DossierState> matches = new ArrayList<>();
    for (long id :
        search.kind() == Search.Kind.BY_ID ? Set.of(search.argument()) : versions.keySet()) {
      findState(id, snapshot)
          .filter(state -> search.matches(state, unreachable))
          .ifPresent(matches::add);
    }
    matches.sort(search.createComparator());
    return matches;
  }
}

package io.docfed.benchmark.history;

import io.docfed.benchmark.history.Event.Page;
import io.docfed.benchmark.history.Event.Read;
import io.docfed.benchmark.history.Violation.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Compares one query's answer with the timeline, at a snapshot that real time permits. */
final class ReadChecker {
  static final Set<String> PERMITTED_ERRORS =
      Set.of(
          RecordingClient.NO_RESPONSE,
          "SOURCE_UNREACHABLE",
          "SOURCE_STALE",
          "COMMIT_LOG_UNAVAILABLE",
          "AUDIT_LOG_UNAVAILABLE",
          "OVERLOADED",
          "TIMEOUT");

  private record Finding(Kind kind, String reason) {}

  private final Timeline timeline;
  private final RunningMaximum observed;
  private final RunningMaximum submitted;

  ReadChecker(Timeline timeline, RunningMaximum observed, RunningMaximum submitted) {
    this.timeline = timeline;
    this.observed = observed;
    this.submitted = submitted;
  }

  Optional<Violation> checkRead(Read read) {
    return checkEnvelope(read)
        .or(() -> read.pages().isEmpty() ? Optional.empty() : checkAnswer(read))
        .map(
            finding ->
                new Violation(
                    read.isFinal() && finding.kind == Kind.STALE_READ
                        ? Kind.LOST_WRITE
                        : finding.kind,
                    read.call().start(),
                    "%s; %s, unreachable %s: %s"
                        .formatted(
                            finding.reason,
                            read.call(),
                            collectUnreachableSources(read),
                            read.search().toSql())));
  }

  private static Optional<Finding> checkEnvelope(Read read) {
    String errorCode = read.errorCode();
    if (errorCode != null && !PERMITTED_ERRORS.contains(errorCode)) {
      return createFinding(Kind.UNEXPECTED_ERROR, errorCode);
    }
    if (errorCode != null && read.isFinal()) {
      return createFinding(Kind.NO_RECOVERY, errorCode);
    }
    boolean wasComplete = true;
    for (Page page : read.pages()) {
      if (page.complete() != page.unreachableSources().isEmpty()
          || (page.complete() ? !wasComplete : !read.allowPartial())) {
        return createFinding(Kind.UNMARKED_PARTIAL, "a page has complete = " + page.complete());
      }
      wasComplete = page.complete();
      long expectedSnapshot =
          read.requestedSnapshot() == Event.ABSENT
              ? read.pages().getFirst().snapshot()
              : read.requestedSnapshot();
      if (page.snapshot() != expectedSnapshot) {
        return createFinding(
            Kind.WRONG_SNAPSHOT,
            "a page has snapshot " + page.snapshot() + ", not " + expectedSnapshot);
      }
    }
    return Optional.empty();
  }

  private Optional<Finding> checkAnswer(Read read) {
    long oldest =
        Objects.requireNonNull(
            timeline.getCommitNumbers().floor(observed.getMaximumBefore(read.call().start())));
    long snapshot = read.pages().getFirst().snapshot();
    if (snapshot != Event.ABSENT) {
      return snapshot < oldest && read.requestedSnapshot() == Event.ABSENT
          ? createFinding(
              Kind.STALE_READ, "snapshot " + snapshot + " precedes visible commit " + oldest)
          : checkRows(read, snapshot);
    }
    // The response states no snapshot, so any one between its start and its end may explain it.
    long newest = Math.max(oldest, submitted.getMaximumBefore(read.call().end()));
    for (long candidate : timeline.getCommitNumbers().subSet(oldest, true, newest, true)) {
      if (checkRows(read, candidate).isEmpty()) {
        return Optional.empty();
      }
    }
    return checkRows(read, oldest);
  }

  private Optional<Finding> checkRows(Read read, long snapshot) {
    Search search = read.search();
    Set<String> unreachable = collectUnreachableSources(read);
    List<DossierState> required = timeline.findMatches(search, snapshot, unreachable);
    Optional<Finding> finding =
        search.kind() == Search.Kind.COUNT_BY_PORT
            ? checkCounts(read, required, timeline.findMatches(search, snapshot, Set.of()))
            : checkDocuments(read, required, snapshot);
    return finding.map(found -> new Finding(found.kind, found.reason + " at snapshot " + snapshot));
  }

  private Optional<Finding> checkDocuments(Read read, List<DossierState> required, long snapshot) {
    Search search = read.search();
    Comparator<DossierState> order = search.createComparator();
    Set<Long> ids = new HashSet<>();
    List<DossierState> returned = new ArrayList<>();
    for (Page page : read.pages()) {
      for (DocumentDigest document : page.documents()) {
        if (!ids.add(document.id())) {
          return createFinding(Kind.DUPLICATE, "dossier " + document.id() + " appears twice");
        }
        DossierState state = timeline.findState(document.id(), snapshot).orElse(null);
        if (state == null || !isVersionOf(document, state, snapshot)) {
          return Optional.of(classifyMismatch(document, snapshot));
        }
        for (Part part : Part.COLLECTIONS) {
          if (document.getHash(part) == DocumentDigest.MISSING
              && !page.unreachableSources().contains(part.getSource(state.port()))) {
            return createFinding(
                Kind.UNMARKED_PARTIAL, "dossier " + document.id() + " lacks " + part);
          }
        }
        if (!search.matches(state, Set.of())
            || ids.size() > search.limit()
            || (!returned.isEmpty() && order.compare(returned.getLast(), state) > 0)) {
          return createFinding(
              Kind.WRONG_ROW, "row " + ids.size() + " is dossier " + document.id());
        }
        returned.add(state);
      }
    }
    boolean isPrefix = read.errorCode() != null || returned.size() == search.limit();
    for (DossierState state : required) {
      if (isPrefix && (returned.isEmpty() || order.compare(state, returned.getLast()) > 0)) {
        break;
      }
      if (!ids.contains(state.digest().id())) {
        return createFinding(Kind.OMISSION, "dossier " + state.digest().id() + " is absent");
      }
    }
    return Optional.empty();
  }

  private boolean isVersionOf(DocumentDigest document, DossierState state, long snapshot) {
    if (!document.hasContentOf(state.digest())) {
      return false;
    }
    if (document.version() == Event.ABSENT) {
      return Arrays.stream(document.hashes()).anyMatch(hash -> hash == DocumentDigest.MISSING);
    }
    if (state.digest().version() != Event.ABSENT) {
      return document.version() == state.digest().version();
    }
    // An imported dossier's version is unknown, but it precedes that of its first amendment.
    return Optional.ofNullable(timeline.getVersions(document.id()).higherEntry(snapshot))
        .flatMap(Map.Entry::getValue)
        .map(next -> document.version() < next.digest().version())
        .orElse(true);
  }

  private Finding classifyMismatch(DocumentDigest document, long snapshot) {
    String subject = "dossier %d with _version %d".formatted(document.id(), document.version());
    Map<Part, Long> origins = new EnumMap<>(Part.class);
    for (var version : timeline.getVersions(document.id()).entrySet()) {
      long commit = version.getKey();
      DossierState state = version.getValue().orElse(null);
      if (state == null) {
        continue;
      }
      if (isVersionOf(document, state, commit)) {
        return new Finding(
            commit <= snapshot ? Kind.STALE_READ : Kind.WRONG_SNAPSHOT,
            subject + " has the state of commit " + commit);
      }
      for (Part part : Part.values()) {
        int hash = document.getHash(part);
        if (hash == DocumentDigest.MISSING || hash == state.digest().getHash(part)) {
          origins.merge(part, commit, (earlier, later) -> later <= snapshot ? later : earlier);
        }
      }
    }
    return new Finding(
        origins.size() == Part.values().length ? Kind.TORN_READ : Kind.UNCOMMITTED_READ,
        subject + " has parts of the commits " + origins);
  }

  private static Optional<Finding> checkCounts(
      Read read, List<DossierState> required, List<DossierState> possible) {
    Map<String, Long> counts = new HashMap<>();
    for (Page page : read.pages()) {
      for (Map.Entry<String, Long> group : page.counts()) {
        if (counts.put(group.getKey(), group.getValue()) != null) {
          return createFinding(Kind.DUPLICATE, "group " + group.getKey() + " appears twice");
        }
      }
    }
    Set<String> ports = new TreeSet<>(counts.keySet());
    if (read.errorCode() == null) {
      required.forEach(state -> ports.add(state.port()));
    }
    for (String port : ports) {
      long count = counts.getOrDefault(port, 0L);
      long minimum = required.stream().filter(state -> state.port().equals(port)).count();
      long maximum = possible.stream().filter(state -> state.port().equals(port)).count();
      if (count < minimum || count > maximum) {
        return createFinding(
            count < minimum ? Kind.OMISSION : Kind.WRONG_ROW,
            "the count of %s is %d, not in %d..%d".formatted(port, count, minimum, maximum));
      }
    }
    return Optional.empty();
  }

  private static Set<String> collectUnreachableSources(Read read) {
    Set<String> sources = new TreeSet<>();
    read.pages().forEach(page -> sources.addAll(page.unreachableSources()));
    return sources;
  }

  private static Optional<Finding> createFinding(Kind kind, String reason) {
    return Optional.of(new Finding(kind, reason));
  }
}

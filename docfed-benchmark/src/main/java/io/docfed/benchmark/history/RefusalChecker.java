package io.docfed.benchmark.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.benchmark.history.Event.Amendment;
import io.docfed.benchmark.history.Violation.Kind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Checks that the request and the dossier's state justify the refusal of an amendment. */
final class RefusalChecker {
  /** The refusals that state a fact about the dossier. */
  static final Set<String> STATE_REFUSALS =
      Set.of("VERSION_CONFLICT", "ALREADY_EXISTS", "NOT_FOUND", "INVALID_REQUEST");

  private final Timeline timeline;
  private final RunningMaximum observed;
  private final RunningMaximum submitted;
  private final boolean hasLiveSources;

  RefusalChecker(
      Timeline timeline,
      RunningMaximum observed,
      RunningMaximum submitted,
      boolean hasLiveSources) {
    this.hasLiveSources = hasLiveSources;
    this.timeline = timeline;
    this.observed = observed;
    this.submitted = submitted;
  }

  Optional<Violation> checkAttempt(Amendment attempt) {
    String errorCode = String.valueOf(attempt.outcome().errorCode());
    if (STATE_REFUSALS.contains(errorCode)
        && listConcurrentStates(attempt).stream()
            .noneMatch(state -> listRefusals(attempt.request(), state).contains(errorCode))) {
      return createViolation(attempt, "no state of the dossier during the call causes it");
    }
    Set<String> namedSources = attempt.outcome().unreachableSources();
    if (errorCode.equals("SOURCE_UNREACHABLE")
        && namedSources != null
        && namedSources.stream().noneMatch(source -> mayNeedSource(attempt.request(), source))) {
      return createViolation(attempt, "it names no source that the amendment needs");
    }
    return Optional.empty();
  }

  /** Returns every state that can have been the dossier's latest during the call. */
  private List<Optional<DossierState>> listConcurrentStates(Amendment attempt) {
    long id = attempt.request().path("id").asLong();
    long oldest = observed.getMaximumBefore(attempt.call().start());
    long newest = Math.max(oldest, submitted.getMaximumBefore(attempt.call().end()));
    List<Optional<DossierState>> states =
        new ArrayList<>(timeline.getVersions(id).subMap(oldest, false, newest, true).values());
    states.add(timeline.findState(id, oldest));
    return states;
  }

  /** Returns the error codes of all preconditions of the request that fail in {@code state}. */
  private static Set<String> listRefusals(ObjectNode request, Optional<DossierState> state) {
    if (request.has("create")) {
      return state.isPresent() ? Set.of("ALREADY_EXISTS") : Set.of();
    }
    if (state.isEmpty()) {
      return Set.of("NOT_FOUND");
    }
    DossierState dossier = state.get();
    Set<String> errorCodes = new HashSet<>();
    long version = dossier.digest().version();
    if (request.path("expected_version").asLong(version) != version) {
      errorCodes.add("VERSION_CONFLICT");
    }
    for (Part part : Part.COLLECTIONS) {
      for (JsonNode key : request.path("delete").path(part.field)) {
        if (!dossier.hasItem(part, key)) {
          errorCodes.add("INVALID_REQUEST");
        }
      }
      for (JsonNode item : request.path("insert").path(part.field)) {
        if (dossier.hasItem(part, item.path(part.keyField))) {
          errorCodes.add("ALREADY_EXISTS");
        }
      }
    }
    return errorCodes;
  }

  /**
   * Any port may be needed, because the mediator may have to search for the header. The owner of
   * any live source may have changed the version.
   */
  private boolean mayNeedSource(ObjectNode request, String source) {
    return (hasLiveSources && request.has("expected_version"))
        || Part.COLLECTIONS.stream()
            .filter(part -> part != Part.PARTIES && !changesPart(request, part))
            .noneMatch(part -> part.getSource("").equals(source));
  }

  private static boolean changesPart(ObjectNode request, Part part) {
    return request.has("create")
        || request.has("drop")
        || Stream.of("insert", "upsert", "delete")
            .anyMatch(operation -> request.path(operation).has(part.field));
  }

  private static Optional<Violation> createViolation(Amendment attempt, String reason) {
    return Optional.of(
        new Violation(
            Kind.UNJUSTIFIED_REFUSAL,
            attempt.call().start(),
            "amendment %s, %s, %s: %s"
                .formatted(attempt.getAmendmentId(), attempt.call(), attempt.outcome(), reason)));
  }
}

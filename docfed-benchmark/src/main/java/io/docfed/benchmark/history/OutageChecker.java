package io.docfed.benchmark.history;

import static java.util.Objects.requireNonNullElse;

import io.docfed.benchmark.history.Event.Call;
import io.docfed.benchmark.history.Event.Outage;
import io.docfed.benchmark.history.Violation.Kind;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a component which a response reports as unavailable had an outage during the call.
 * Load alone can cause a timeout, a 429 or a 202, so those are not checked.
 */
final class OutageChecker {
  private final List<Outage> outages;

  /** {@code outages} must list every outage of the run. */
  OutageChecker(List<Outage> outages) {
    this.outages = outages;
  }

  Optional<Violation> checkEvent(Event event) {
    return switch (event) {
      case Event.Read read -> {
        Set<String> sources =
            new TreeSet<>(requireNonNullElse(read.unreachableSources(), Set.of()));
        read.pages().forEach(page -> sources.addAll(page.unreachableSources()));
        yield checkResponse(read.call(), read.errorCode(), sources, read.search().toSql());
      }
      // An amendment also gets COMMIT_LOG_UNAVAILABLE if a status poll has aborted it.
      case Event.Amendment attempt
          when !"COMMIT_LOG_UNAVAILABLE".equals(attempt.outcome().errorCode()) ->
          checkResponse(
              attempt.call(),
              attempt.outcome().errorCode(),
              requireNonNullElse(attempt.outcome().unreachableSources(), Set.of()),
              "amendment " + attempt.getAmendmentId());
      default -> Optional.empty();
    };
  }

  private Optional<Violation> checkResponse(
      Call call, @Nullable String errorCode, Set<String> sources, String subject) {
    // A source cannot serve without the commit log, and a mediator that is cut off reaches nothing.
    boolean isLogReachable = !hasOutage(call, Set.of(Outage.COMMIT_LOG, Outage.MEDIATOR)::contains);
    boolean isErrorFalse =
        switch (String.valueOf(errorCode)) {
          case "AUDIT_LOG_UNAVAILABLE" -> !hasOutage(call, Outage.AUDIT_LOG::equals);
          case "COMMIT_LOG_UNAVAILABLE" -> isLogReachable;
          // The PostgreSQL protocol names the sources only in its message.
          case "SOURCE_UNREACHABLE" ->
              !hasOutage(call, component -> !component.equals(Outage.AUDIT_LOG));
          default -> false;
        };
    boolean isSourceFalse =
        isLogReachable && sources.stream().anyMatch(source -> !hasOutage(call, source::equals));
    return isErrorFalse || isSourceFalse
        ? Optional.of(
            new Violation(
                Kind.FALSE_OUTAGE,
                call.start(),
                "no outage explains %s, unreachable %s; %s: %s"
                    .formatted(
                        errorCode == null ? "a partial answer" : errorCode,
                        sources,
                        call,
                        subject)))
        : Optional.empty();
  }

  private boolean hasOutage(Call call, Predicate<String> isComponent) {
    return outages.stream()
        .anyMatch(
            outage ->
                outage.start() <= call.end()
                    && call.start() <= outage.end()
                    && isComponent.test(outage.component()));
  }
}

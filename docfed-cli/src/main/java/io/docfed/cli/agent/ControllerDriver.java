package io.docfed.cli.agent;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.docfed.definition.ClusterDefinition;
import io.docfed.definition.DefinitionLog;
import io.docfed.definition.NodeDefinition;
import io.docfed.definition.change.ChangeCoordinator;
import io.docfed.definition.change.ChangeStateMachine;
import io.docfed.definition.change.Quorum;
import io.docfed.definition.change.Vote;
import io.docfed.definition.placement.AgentReport;
import io.docfed.definition.placement.ClusterState;
import io.docfed.definition.placement.Move;
import io.docfed.definition.placement.PlacementController;
import io.docfed.definition.placement.PlacementLog;
import io.docfed.definition.placement.PlacementState;
import io.docfed.definition.placement.Reshard;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import io.docfed.source.node.definition.RangeValidation;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link PlacementController} while the placement names this host, and claims that role
 * when its holder has not answered for a while. {@link #runRound} is for one thread.
 */
final class ControllerDriver {
  private static final Logger LOG = LoggerFactory.getLogger(ControllerDriver.class);
  private static final Duration TAKEOVER_TIMEOUT = Duration.ofSeconds(8);
  private static final Duration LOG_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration LOG_CHANGE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration PROMOTION_TIMEOUT = Duration.ofSeconds(8);

  /** Its vote reads the log from the horizon on. */
  private static final Duration ROLLOVER_TIMEOUT = Duration.ofSeconds(20);

  /** A controller that has finished no round for this long lets another agent take over. */
  private static final Duration ROUND_TIMEOUT = Duration.ofSeconds(30);

  private static final int MAX_BACKOFF_FACTOR = 64;

  private final String hostName;
  private final Transport transport;
  private final DefinitionLog definitions;
  private final PlacementLog placements;
  private final Supplier<ClusterObserver> observerFactory;
  private ClusterObserver observer;
  private String knownController = "";
  private Deadline takeoverTime = Deadline.after(TAKEOVER_TIMEOUT);

  /** Grows each time this agent is deposed, so that two that cannot reach each other settle. */
  private int backoffFactor = 1;

  private volatile Deadline controlExpiry = Deadline.afterMillis(0);
  private volatile List<String> problems = List.of();

  ControllerDriver(
      String hostName,
      Transport transport,
      DefinitionLog definitions,
      Supplier<ClusterObserver> observerFactory) {
    this.hostName = hostName;
    this.transport = transport;
    this.definitions = definitions;
    this.observerFactory = observerFactory;
    placements = new PlacementLog(definitions.getCommitLog());
    observer = observerFactory.get();
  }

  boolean isControlling() {
    return !controlExpiry.isExpired();
  }

  List<String> getProblems() {
    return isControlling() ? problems : List.of();
  }

  /** Returns whether it has changed the cluster, so that the next round should follow at once. */
  boolean runRound() throws InterruptedException {
    PlacementState placement = placements.findState(Deadline.after(LOG_TIMEOUT));
    if (placement == null || placement.findHost(hostName) == null) {
      controlExpiry = Deadline.afterMillis(0);
      return false;
    }
    if (!placement.controllerHost().equals(knownController)) {
      recordController(placement.controllerHost());
    }
    if (!knownController.equals(hostName)) {
      return tryTakeOver(placement);
    }
    controlExpiry = Deadline.after(ROUND_TIMEOUT);
    ClusterState cluster = observer.observe(placement);
    PlacementController.Decision decision =
        PlacementController.decide(cluster, observer.getPorts());
    decision.problems().stream()
        .filter(problem -> !problems.contains(problem))
        .forEach(problem -> LOG.info("Waiting: {}", problem));
    problems = decision.problems();
    boolean isChanged =
        !decision.placement().equals(placement)
            && placements.tryReplace(placement, decision.placement(), Deadline.after(LOG_TIMEOUT));
    if (isChanged) {
      logMoves(placement, decision.placement());
    }
    changeLogMembers(cluster);
    PlacementController.Promotion promotion = decision.promotion();
    return (promotion != null && tryPromote(promotion)) || isChanged;
  }

  /** What this agent saw in an earlier term is no evidence that a node has failed ever since. */
  private void recordController(String name) {
    if (knownController.equals(hostName)) {
      backoffFactor = Math.min(MAX_BACKOFF_FACTOR, 2 * backoffFactor);
      controlExpiry = Deadline.afterMillis(0);
      observer.close();
      observer = observerFactory.get();
    }
    LOG.info("The controller runs on {}", name);
    knownController = name;
    postponeTakeover();
  }

  private boolean tryTakeOver(PlacementState placement) {
    if (placement.findHost(knownController) != null) {
      if (observer.fetchReport(knownController).filter(AgentReport::controlling).isPresent()) {
        postponeTakeover();
      }
      if (!takeoverTime.isExpired()) {
        return false;
      }
    }
    return placements.tryReplace(
        placement,
        placement.toBuilder().setControllerHost(hostName).build(),
        Deadline.after(LOG_TIMEOUT));
  }

  private void postponeTakeover() {
    takeoverTime = Deadline.after(TAKEOVER_TIMEOUT.multipliedBy(backoffFactor));
  }

  /** The leader goes on with the change after this call has timed out. */
  private void changeLogMembers(ClusterState cluster) {
    for (Move move : cluster.placement().moves()) {
      if (move.promotionVersion() == Move.LOG_PROMOTION
          && cluster.nodes().contains(move.replaced())
          && !cluster.nodes().contains(move.learner())) {
        List<Topology.Node> target =
            cluster.listMembers(move.getGroup()).stream()
                .map(
                    member ->
                        member.equals(move.replaced()) ? requireNonNull(move.learner()) : member)
                .toList();
        try {
          observer.getLogMembers().changeMembers(target, Deadline.after(LOG_CHANGE_TIMEOUT));
        } catch (DocfedException e) {
          problems = Stream.concat(problems.stream(), Stream.of(e.getMessage())).toList();
        }
      }
    }
  }

  /** Yields to an operator's change, which a new version would abort. */
  private boolean tryPromote(PlacementController.Promotion promotion) throws InterruptedException {
    NodeDefinition active = observer.getDefinition();
    if (definitions.findProposal(active.getVersion(), Deadline.after(LOG_TIMEOUT)) != null) {
      problems = List.of("the moves wait for the end of `docfed cluster apply`");
      return false;
    }
    Reshard reshard = promotion.reshard();
    ClusterDefinition proposed =
        active
            .definition()
            .createSuccessor(
                promotion.nodes(),
                reshard == null ? Map.of() : Map.of(reshard.source(), reshard.ranges()),
                promotion.steps(),
                Instant.now());
    Map<String, Supplier<Vote>> localVoters = Map.of();
    Duration timeout = PROMOTION_TIMEOUT;
    if (reshard != null && reshard.findParent() == null) {
      RangeValidation ranges = observer.createRangeValidation(reshard.applyTo(active.federation()));
      localVoters =
          Map.of("the check of the ids", () -> ranges.vote(Deadline.after(ROLLOVER_TIMEOUT)));
      timeout = ROLLOVER_TIMEOUT;
    }
    ChangeStateMachine.Finish finish =
        new ChangeCoordinator(
                definitions,
                new NodeDefinition(
                    proposed, active.federation(), new Topology(promotion.nodes()), true),
                Lists.transform(promotion.voterNames(), Quorum::ofVoter),
                localVoters,
                transport)
            .run(Deadline.after(timeout), PROMOTION_TIMEOUT, _ -> {});
    if (finish.outcome() != ChangeStateMachine.Outcome.ACTIVE) {
      problems =
          List.of("version " + proposed.version() + " is not active yet: " + finish.reason());
      LOG.info("Waiting: {}", problems.getFirst());
      return false;
    }
    LOG.info("Version {} is active: {}", proposed.version(), String.join("; ", promotion.steps()));
    return true;
  }

  private static void logMoves(PlacementState before, PlacementState after) {
    Set<String> earlier = describeMoves(before);
    Set<String> later = describeMoves(after);
    Sets.difference(earlier, later).forEach(move -> LOG.info("Ended: {}", move));
    Sets.difference(later, earlier).forEach(move -> LOG.info("Started: {}", move));
  }

  private static Set<String> describeMoves(PlacementState placement) {
    return Stream.concat(
            placement.moves().stream().map(Move::describe),
            placement.reshards().stream().map(Reshard::describe))
        .collect(Collectors.toSet());
  }
}

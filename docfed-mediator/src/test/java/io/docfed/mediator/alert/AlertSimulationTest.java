package io.docfed.mediator.alert;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.Iterables;
import io.docfed.commitlog.RecordStore;
import io.docfed.mediator.access.AccessPolicy;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.access.Role;
import io.docfed.mediator.query.QueryRequest;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.id.DocumentId;
import io.docfed.model.memory.MemoryPool;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Runs the real evaluators, savers and inboxes over a store whose calls are lost, repeated late and
 * interleaved with other actors. Each commit alerts every search, so an inbox must hold each commit
 * after a search's acknowledgement once, and in order.
 */
class AlertSimulationTest {
  private static final int SEED_COUNT = 300;
  private static final Deadline DEADLINE = Deadline.createUnlimited();

  private enum Defect {
    NONE,
    /** A replaced evaluator can still write. */
    IGNORES_GUARD,
    /** A read of the searches may be older than the commits that were read before it. */
    STALE_EDITS
  }

  @Test
  void everyCommitAfterASaveAlertsOnceAndInOrder() {
    IntStream.range(0, SEED_COUNT).forEach(seed -> new Simulation(seed, Defect.NONE).run());
  }

  @ParameterizedTest
  @EnumSource(value = Defect.class, names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void injectedDefectIsCaught(Defect defect) {
    assertThatThrownBy(
            () ->
                IntStream.range(0, SEED_COUNT).forEach(seed -> new Simulation(seed, defect).run()))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void readerIsToldOfAlertsThatAFullInboxOrARestoreHasLost() {
    Simulation simulation = new Simulation(1, Defect.NONE);
    simulation.hasFaults = false;
    simulation.saveSearch();
    simulation.headNumber += AlertRecords.INBOX_CAPACITY + 5;
    simulation.finishEvaluation(() -> {});
    Owner owner = Iterables.getOnlyElement(simulation.firstCommitsBySearch.keySet()).owner();
    Inbox inbox = new Inbox(simulation, owner, AccessPolicy.UNRESTRICTED);
    for (Inbox.Position position :
        List.of(
            new Inbox.Position(2, 2), new Inbox.Position(50, 49), new Inbox.Position(99_999, 1))) {
      List<Inbox.Delivery> deliveries = inbox.readPage(position, 1, DEADLINE).deliveries();
      assertThat(deliveries.getFirst().alert().event()).isEqualTo(Alert.Event.RESYNCHRONIZE);
      assertThat(deliveries.getLast().alert().snapshot()).isEqualTo(6);
    }
    assertThat(inbox.readPage(new Inbox.Position(50, 50), 1, DEADLINE).end())
        .isEqualTo(new Inbox.Position(51, 51));
  }

  @Test
  void ownerIsToldOfAPolicyChangeBeforeTheFirstEvaluation() {
    Simulation simulation = new Simulation(1, Defect.NONE);
    simulation.hasFaults = false;
    simulation.saveSearch();
    simulation.policy = new AccessPolicy("total > 1", Set.of());
    simulation.finishEvaluation(() -> {});
    Inbox inbox = new Inbox(simulation, simulation.listOwners().getFirst(), simulation.policy);
    assertThat(inbox.readPage(Inbox.Position.START, 9, DEADLINE).deliveries())
        .map(delivery -> delivery.alert().reason())
        .containsExactly("your policy has changed");
  }

  @Test
  void withheldAlertsGiveOneNoticeThatNamesNoCommit() {
    Simulation simulation = createSimulationWithSearch();
    simulation.headNumber += 5;
    simulation.finishEvaluation(() -> {});
    Inbox inbox =
        new Inbox(
            simulation,
            simulation.listOwners().getFirst(),
            new AccessPolicy("total > 1", Set.of()));
    List<Inbox.Delivery> deliveries = new ArrayList<>();

    for (Inbox.Position position = Inbox.Position.START; position.sequence() < 5; ) {
      Inbox.Page page = inbox.readPage(position, 1, DEADLINE);
      deliveries.addAll(page.deliveries());
      position = page.end();
      assertThat(position.snapshot()).isZero();
    }

    assertThat(deliveries).map(delivery -> delivery.alert().snapshot()).containsExactly(0L);
    assertThat(inbox.readEnd(DEADLINE)).isEqualTo(new Inbox.Position(5, 0));
  }

  @Test
  void runningEvaluatorFollowsTheOwnersLatestRole() {
    Simulation simulation = new Simulation(1, Defect.NONE);
    simulation.hasFaults = false;
    simulation.policy = new AccessPolicy("total > 1", Set.of());
    simulation.saveSearch();
    Owner owner = simulation.listOwners().getFirst();
    AlertEvaluator evaluator = simulation.createEvaluator();
    var _ = evaluator.runStep(simulation.matcherFactory, DEADLINE);
    Inbox inbox = new Inbox(simulation, owner, AccessPolicy.UNRESTRICTED);
    assertThat(inbox.isEvaluatedUnderOtherPolicy(DEADLINE)).isTrue();

    simulation.searches.updateRole(owner, Role.OFFICER, DEADLINE);
    simulation.headNumber++;
    var _ = evaluator.runStep(simulation.matcherFactory, DEADLINE);

    assertThat(inbox.isEvaluatedUnderOtherPolicy(DEADLINE)).isFalse();
    assertThat(readEvents(simulation, owner))
        .containsExactly(Alert.Event.RESYNCHRONIZE, Alert.Event.STARTED_MATCHING);
  }

  @Test
  void batchThatAlwaysFailsIsReplacedByAResynchronization() {
    Simulation simulation = createSimulationWithSearch();
    simulation.headNumber = 1;
    simulation.commitListener =
        number -> {
          if (number == 1) {
            throw new IllegalArgumentException("a defect");
          }
        };
    AlertEvaluator evaluator = simulation.createEvaluator();

    for (int step = 0; step < 20; step++) {
      simulation.nowMillis += 4000;
      var _ = catchThrowable(() -> evaluator.runStep(simulation.matcherFactory, DEADLINE));
    }
    simulation.headNumber++;
    simulation.finishEvaluation(() -> {});

    assertThat(readEvents(simulation, simulation.listOwners().getFirst()))
        .containsExactly(Alert.Event.RESYNCHRONIZE, Alert.Event.STARTED_MATCHING);
  }

  @Test
  void replacedEvaluatorGivesItsSuccessorMoreTimeForTheSameBatch() {
    Simulation simulation = createSimulationWithSearch();
    AlertEvaluator first = simulation.createEvaluator();
    AlertEvaluator second = simulation.createEvaluator();
    var _ = first.runStep(simulation.matcherFactory, DEADLINE);
    var _ = second.runStep(simulation.matcherFactory, DEADLINE);
    simulation.headNumber = 1;
    // Each mediator needs 4 s for one call, during which the other one polls.
    List<AlertEvaluator.Status> statusesOfFirst = new ArrayList<>();
    simulation.nowMillis += 4000;
    simulation.commitListener =
        _ -> {
          simulation.commitListener = _ -> {};
          statusesOfFirst.add(first.runStep(simulation.matcherFactory, DEADLINE));
          statusesOfFirst.add(first.runStep(simulation.matcherFactory, DEADLINE));
          simulation.nowMillis += 4000;
          statusesOfFirst.add(first.runStep(simulation.matcherFactory, DEADLINE));
        };

    assertThat(second.runStep(simulation.matcherFactory, DEADLINE))
        .isEqualTo(AlertEvaluator.Status.CURRENT);

    assertThat(statusesOfFirst).hasSize(3).containsOnly(AlertEvaluator.Status.STANDBY);
    assertThat(readEvents(simulation, simulation.listOwners().getFirst()))
        .containsExactly(Alert.Event.STARTED_MATCHING);
  }

  @Test
  void searchesBeyondTheMemoryLimitSuspendOnlyThoseOfTheLargestUser() {
    Simulation simulation = new Simulation(1, Defect.NONE);
    simulation.hasFaults = false;
    simulation.searchMemory = MemoryPool.createRoot(35_000);
    Owner large = new Owner("large", "");
    Owner small = new Owner("small", "");
    IntStream.range(0, 4).forEach(_ -> simulation.saveSearch(large, "x".repeat(10_000)));
    simulation.saveSearch(small, "x".repeat(11_000));
    simulation.headNumber++;

    simulation.finishEvaluation(() -> {});

    assertThat(readEvents(simulation, small)).containsExactly(Alert.Event.STARTED_MATCHING);
    assertThat(readEvents(simulation, large))
        .containsExactlyInAnyOrder(
            Alert.Event.ERROR,
            Alert.Event.ERROR,
            Alert.Event.STARTED_MATCHING,
            Alert.Event.STARTED_MATCHING);
    assertThat(simulation.searchMemory.getUsedBytes()).isBetween(31_000L, 35_000L);
  }

  private static Simulation createSimulationWithSearch() {
    Simulation simulation = new Simulation(1, Defect.NONE);
    simulation.hasFaults = false;
    simulation.saveSearch();
    return simulation;
  }

  private static List<Alert.Event> readEvents(Simulation simulation, Owner owner) {
    return new Inbox(simulation, owner, AccessPolicy.UNRESTRICTED)
        .readPage(Inbox.Position.START, 100, DEADLINE).deliveries().stream()
            .map(delivery -> delivery.alert().event())
            .toList();
  }

  private static final class Simulation implements RecordStore, Owner.Directory {
    final int seed;
    final Defect defect;
    final Random random;
    final NavigableMap<String, byte[]> records = new TreeMap<>();
    final List<Runnable> delayedWrites = new ArrayList<>();
    final List<AlertEvaluator> idleEvaluators = new ArrayList<>();
    final Map<SavedSearch, Long> firstCommitsBySearch = new LinkedHashMap<>();
    final Map<SavedSearch, Long> deletionsBySearch = new HashMap<>();
    final Map<Owner, List<Inbox.Delivery>> deliveriesByOwner = new HashMap<>();
    final SavedSearches searches = new SavedSearches(this, this::generateId);
    final Supplier<SearchMatcher> matcherFactory = EveryCommitMatcher::new;
    AccessPolicy policy = AccessPolicy.UNRESTRICTED;
    MemoryPool searchMemory = MemoryPool.createRoot(Long.MAX_VALUE);
    LongConsumer commitListener = _ -> {};
    boolean hasFaults = true;
    long headNumber;
    long nowMillis = 100_000;
    int depth;

    Simulation(int seed, Defect defect) {
      this.seed = seed;
      this.defect = defect;
      random = new Random(seed);
      IntStream.range(0, 3).forEach(_ -> idleEvaluators.add(createEvaluator()));
    }

    String generateId() {
      return Long.toHexString(random.nextLong());
    }

    AlertEvaluator createEvaluator() {
      long skewMillis = random.nextInt(50_000);
      return new AlertEvaluator(
          new AlertEvaluator.Environment(
              this,
              () -> this,
              () -> Instant.ofEpochMilli(nowMillis + skewMillis),
              random,
              searchMemory));
    }

    void run() {
      IntStream.range(0, 300).forEach(_ -> runActor());
      hasFaults = false;
      delayedWrites.forEach(Runnable::run);
      // An owner who never reads would overflow the inbox in the longest runs.
      finishEvaluation(() -> listOwners().forEach(this::readInbox));
      firstCommitsBySearch.forEach(
          (search, firstCommit) -> {
            readInbox(search.owner());
            List<Long> numbers =
                deliveriesByOwner.get(search.owner()).stream()
                    .map(Inbox.Delivery::alert)
                    .filter(alert -> alert.searchId().equals(search.id()))
                    .map(Alert::snapshot)
                    .toList();
            assertThat(numbers).as("seed %d", seed).isSorted().doesNotHaveDuplicates();
            if (deletionsBySearch.containsKey(search)) {
              assertThat(numbers)
                  .as("seed %d", seed)
                  .allMatch(number -> number <= deletionsBySearch.get(search));
            } else {
              assertThat(numbers.stream().filter(number -> number >= firstCommit))
                  .as("seed %d", seed)
                  .containsExactlyElementsOf(
                      LongStream.rangeClosed(firstCommit, headNumber).boxed().toList());
            }
          });
    }

    List<Owner> listOwners() {
      return firstCommitsBySearch.keySet().stream().map(SavedSearch::owner).distinct().toList();
    }

    void finishEvaluation(Runnable afterStep) {
      AlertEvaluator evaluator = createEvaluator();
      for (int step = 0; step < headNumber + 5; step++) {
        nowMillis += 4000;
        var _ = evaluator.runStep(matcherFactory, DEADLINE);
        afterStep.run();
      }
    }

    void runActor() {
      try {
        switch (random.nextInt(14)) {
          case 0, 1, 2 -> headNumber++;
          case 3 -> nowMillis += random.nextInt(5000);
          case 4 -> saveSearch();
          case 5 -> deleteSearch();
          case 6 -> readInbox(pickOwner());
          case 7 -> {
            if (!delayedWrites.isEmpty()) {
              delayedWrites.remove(random.nextInt(delayedWrites.size())).run();
            }
          }
          default -> stepEvaluator();
        }
      } catch (DocfedException _) {
        // The actor has lost a message.
      }
    }

    Owner pickOwner() {
      return new Owner("user" + random.nextInt(3), "");
    }

    void saveSearch() {
      saveSearch(null, "");
    }

    /** Picks an owner if it is null. */
    void saveSearch(@Nullable Owner owner, String sql) {
      SavedSearch search =
          new SavedSearch(
              generateId(),
              owner == null ? pickOwner() : owner,
              new Principal("", Role.ANALYST, policy),
              "",
              QueryRequest.of(sql),
              headNumber,
              Instant.EPOCH);
      searches.saveSearch(search, DEADLINE);
      firstCommitsBySearch.put(search, headNumber + 1);
    }

    void deleteSearch() {
      if (!firstCommitsBySearch.isEmpty() && random.nextBoolean()) {
        SavedSearch search =
            Iterables.get(
                firstCommitsBySearch.keySet(), random.nextInt(firstCommitsBySearch.size()));
        deletionsBySearch.putIfAbsent(search, Long.MAX_VALUE);
        var _ = searches.deleteSearch(search.owner(), search.id(), DEADLINE);
        deletionsBySearch.merge(search, headNumber, Math::min);
      }
    }

    void readInbox(Owner owner) {
      List<Inbox.Delivery> deliveries =
          deliveriesByOwner.computeIfAbsent(owner, _ -> new ArrayList<>());
      int count = deliveries.size();
      Inbox.Page page =
          new Inbox(this, owner, AccessPolicy.UNRESTRICTED)
              .readPage(
                  count == 0 ? Inbox.Position.START : deliveries.getLast().position(),
                  100_000,
                  DEADLINE);
      assertThat(page.deliveries())
          .as("seed %d", seed)
          .allMatch(delivery -> delivery.alert().reason().isEmpty());
      if (deliveries.size() == count) {
        deliveries.addAll(page.deliveries());
      }
    }

    void stepEvaluator() {
      if (!idleEvaluators.isEmpty()) {
        AlertEvaluator evaluator = idleEvaluators.remove(random.nextInt(idleEvaluators.size()));
        try {
          var _ = evaluator.runStep(matcherFactory, DEADLINE);
        } finally {
          idleEvaluators.add(random.nextInt(30) == 0 ? createEvaluator() : evaluator);
        }
      }
    }

    /** Pauses the caller while others run, and may lose its message. */
    void injectFaults() {
      if (hasFaults && depth < 2 && random.nextInt(12) == 0) {
        depth++;
        IntStream.range(0, random.nextInt(12)).forEach(_ -> runActor());
        depth--;
      }
      if (hasFaults && random.nextInt(60) == 0) {
        throw new DocfedException(ErrorCode.COMMIT_LOG_UNAVAILABLE, "lost");
      }
    }

    @Override
    public boolean tryWrite(
        String guardKey,
        byte @Nullable [] expectedValue,
        Map<String, Optional<byte[]>> changes,
        Deadline deadline) {
      Map<String, Optional<byte[]>> sent = Map.copyOf(changes);
      BooleanSupplier write =
          () -> {
            boolean isAccepted =
                defect == Defect.IGNORES_GUARD
                    || Arrays.equals(records.get(guardKey), expectedValue);
            if (isAccepted) {
              sent.forEach((key, value) -> records.compute(key, (_, _) -> value.orElse(null)));
            }
            return isAccepted;
          };
      if (hasFaults && random.nextInt(5) == 0) {
        delayedWrites.add(
            () -> {
              var _ = write.getAsBoolean();
            });
      }
      injectFaults();
      boolean isAccepted = write.getAsBoolean();
      injectFaults();
      return isAccepted;
    }

    @Override
    public SortedMap<String, byte[]> readRange(
        String fromKey, String toKey, int limit, long minCommit, Deadline deadline) {
      injectFaults();
      SortedMap<String, byte[]> page = new TreeMap<>();
      if (!(defect == Defect.STALE_EDITS
          && fromKey.startsWith(AlertRecords.EDIT_PREFIX)
          && random.nextInt(9) == 0)) {
        int pageSize = Math.min(limit, hasFaults ? 1 + random.nextInt(20) : limit);
        records.subMap(fromKey, toKey).entrySet().stream()
            .limit(pageSize)
            .forEach(entry -> page.put(entry.getKey(), entry.getValue()));
      }
      injectFaults();
      return page;
    }

    @Override
    public boolean isDeleted(Owner owner) {
      return false;
    }

    @Override
    public AccessPolicy findPolicy(Owner owner, Role role) {
      return role == Role.ANALYST ? policy : AccessPolicy.UNRESTRICTED;
    }

    private final class EveryCommitMatcher implements SearchMatcher {
      final Map<String, SavedSearch> searchesById = new TreeMap<>();

      @Override
      public @Nullable String putSearch(SavedSearch search, AccessPolicy policy) {
        searchesById.put(search.id(), search);
        return null;
      }

      @Override
      public void removeSearch(SavedSearch search) {
        searchesById.remove(search.id());
      }

      @Override
      public long estimateBytes(SavedSearch search) {
        return 0;
      }

      @Override
      public Batch readBatch(long afterNumber, Deadline deadline) {
        long endNumber = Math.min(headNumber, afterNumber + 1 + random.nextInt(8));
        injectFaults();
        return new Batch() {
          @Override
          public long getEndNumber() {
            return endNumber;
          }

          @Override
          public boolean hasMore() {
            return false;
          }

          @Override
          public void findAlerts(Sink sink) {
            for (long number = endNumber; number > afterNumber; number--) {
              injectFaults();
              commitListener.accept(number);
              sink.reportProgress();
              for (SavedSearch search : searchesById.values()) {
                sink.addAlert(
                    search,
                    new Alert(
                        Alert.Event.STARTED_MATCHING,
                        search.id(),
                        DocumentId.of(1),
                        number,
                        Instant.EPOCH,
                        ""));
              }
            }
          }
        };
      }
    }
  }
}

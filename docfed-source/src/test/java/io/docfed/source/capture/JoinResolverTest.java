package io.docfed.source.capture;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Ints;
import io.docfed.model.change.RowKey;
import io.docfed.model.id.DocumentId;
import io.docfed.model.value.Row;
import io.docfed.source.capture.StreamEntry.ItemChange;
import io.docfed.source.capture.StreamEntry.ItemChange.Kind;
import io.docfed.source.capture.StreamEntry.Link;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * A seeded simulation. An owner changes few keys at random, also between the reads of a round, and
 * the stream lags and restarts. At every commit, the mirror must equal the join at that position.
 */
class JoinResolverTest {
  private static final int KEY_COUNT = 4;

  private static final class Simulation implements JoinResolver.Table {
    final Random random;
    final Map<String, String> identities = new HashMap<>();

    /** By reference and key. */
    final Map<List<String>, String> items = new HashMap<>();

    final List<StreamEntry> log = new ArrayList<>();

    /** By the log's size after a commit. */
    final Map<Integer, Map<RowKey, Row>> expectedRows = new HashMap<>(Map.of(0, Map.of()));

    Map<RowKey, Row> mirror = new HashMap<>();
    JoinResolver resolver = createResolver(Long.MAX_VALUE);
    int deliveredCount;
    int committedPosition;

    Simulation(long seed) {
      random = new Random(seed);
    }

    JoinResolver createResolver(long maxBytes) {
      return new JoinResolver(this::applyEvent, this::emitBarrier, maxBytes);
    }

    void emitBarrier(String token) {
      runOwner();
      log.add(new StreamEntry.Event(new ChangeEvent.Barrier(token)));
      commit();
    }

    void commit() {
      log.add(new StreamEntry.Event(new ChangeEvent.Commit(Ints.toByteArray(log.size() + 1))));
      Map<RowKey, Row> rows = new HashMap<>();
      items.forEach(
          (key, value) -> {
            String identity = identities.get(key.getFirst());
            if (identity != null) {
              rows.put(createKey(identity, key.getLast()), Row.of(value));
            }
          });
      expectedRows.put(log.size(), rows);
    }

    void runOwner() {
      while (random.nextBoolean()) {
        for (int remaining = random.nextInt(4); remaining >= 0; remaining--) {
          if (random.nextInt(3) == 0) {
            changeHeader();
          } else {
            changeItem();
          }
        }
        commit();
      }
    }

    String drawKey() {
      return String.valueOf(random.nextInt(KEY_COUNT));
    }

    void changeHeader() {
      String reference = drawKey();
      String identity = identities.remove(reference);
      Link before = identity == null ? null : new Link(reference, identity);
      Link after = new Link(random.nextBoolean() ? reference : drawKey(), drawKey());
      if (identities.containsKey(after.reference()) || identities.containsValue(after.identity())) {
        after = null;
      } else {
        identities.put(after.reference(), after.identity());
      }
      log.add(new StreamEntry.LinkChange(this, before, after));
      if (before != null && after == null && random.nextBoolean()) {
        items.keySet().removeIf(key -> key.getFirst().equals(reference));
        log.add(new StreamEntry.Cascade(this, reference));
      }
    }

    void changeItem() {
      List<String> key = List.of(drawKey(), drawKey());
      String value = "v" + log.size();
      Kind kind = items.put(key, value) == null ? Kind.INSERT : Kind.UPDATE;
      if (kind == Kind.UPDATE && random.nextBoolean()) {
        kind = Kind.DELETE;
        items.remove(key);
      }
      log.add(
          new ItemChange(
              this, kind, new String[] {key.getFirst(), key.getLast(), value}, Set.of()));
    }

    @Override
    public Map<String, String> readIdentities(Set<String> references) {
      Map<String, String> found = new HashMap<>();
      for (String reference : references) {
        runOwner();
        found.computeIfAbsent(reference, identities::get);
      }
      return found;
    }

    @Override
    public void readItems(Set<String> references, Consumer<@Nullable String[]> consumer) {
      for (String reference : references) {
        runOwner();
        items.forEach(
            (key, value) -> {
              if (key.getFirst().equals(reference)) {
                consumer.accept(new String[] {reference, key.getLast(), value});
              }
            });
      }
    }

    @Override
    public List<ChangeEvent> convertChange(String identity, ItemChange change) {
      RowKey key = createKey(identity, requireNonNull(change.texts()[1]));
      return List.of(
          change.kind() == Kind.DELETE
              ? new ChangeEvent.Delete(key)
              : new ChangeEvent.Upsert(
                  key, CapturedRow.of(Row.of(change.texts()[2])), change.kind() == Kind.INSERT));
    }

    @Override
    public ChangeEvent deleteItems(String identity) {
      return new ChangeEvent.DeleteItems(DocumentId.of(identity), 1);
    }

    static RowKey createKey(String identity, String key) {
      return RowKey.of(DocumentId.of(identity), 1, key);
    }

    void applyEvent(ChangeEvent event) {
      switch (event) {
        case ChangeEvent.Upsert upsert ->
            assertThat(mirror.put(upsert.key(), upsert.row().values()) != null && upsert.isInsert())
                .as("%s replaces a row", upsert)
                .isFalse();
        case ChangeEvent.Delete delete -> mirror.remove(delete.key());
        case ChangeEvent.DeleteItems delete ->
            mirror.keySet().removeIf(key -> delete.id().equals(key.id()));
        case ChangeEvent.Commit commit -> {
          committedPosition = Ints.fromByteArray(commit.position());
          assertThat(mirror).isEqualTo(expectedRows.get(committedPosition));
        }
        default -> {}
      }
    }

    void runStep() {
      if (resolver.canStartRound() && random.nextInt(4) == 0) {
        resolver.startRound();
      } else if (deliveredCount < log.size()) {
        resolver.addEntry(log.get(deliveredCount++));
      }
    }

    void restartStream() {
      resolver = createResolver(Long.MAX_VALUE);
      deliveredCount = committedPosition;
      mirror = new HashMap<>(requireNonNull(expectedRows.get(committedPosition)));
    }
  }

  @Test
  void mirrorEqualsTheJoinAtEveryCommit() {
    for (long seed = 0; seed < 300; seed++) {
      Simulation simulation = new Simulation(seed);
      for (int step = 0; step < 600; step++) {
        simulation.runStep();
        if (simulation.random.nextInt(20) == 0) {
          simulation.runOwner();
        } else if (simulation.random.nextInt(300) == 0) {
          simulation.restartStream();
        }
      }
      int end = simulation.log.size();
      for (int step = 0; step < 100_000 && simulation.committedPosition < end; step++) {
        simulation.runStep();
      }
      assertThat(simulation.committedPosition).as("seed %d", seed).isGreaterThanOrEqualTo(end);
    }
  }

  @Test
  void demandsAResynchronizationBeyondItsMemory() {
    Simulation simulation = new Simulation(0);
    JoinResolver resolver = simulation.createResolver(10_000);
    while (simulation.log.size() < 100) {
      simulation.changeItem();
    }
    assertThatThrownBy(() -> simulation.log.forEach(resolver::addEntry))
        .isInstanceOf(ContinuityException.class);
  }
}

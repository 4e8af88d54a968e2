package io.docfed.commitlog.simulation;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Virtual time, and a network that loses, delays, reorders and duplicates messages. */
final class SimulatedEnvironment {
  /** A process. Its events wait while it is paused, and end with its incarnation. */
  static class Host {
    boolean isRunning = true;
    int incarnation;
    long pausedUntil;
    double clockRate = 1;
  }

  private record Event(long time, long sequence, Runnable action) {}

  private record Direction(Host from, Host to) {}

  final Random random;
  long now;
  double lossRate;
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::time).thenComparingLong(Event::sequence));
  private final Set<Direction> cuts = new HashSet<>();
  private long sequence;

  SimulatedEnvironment(long seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
  }

  void runUntil(long time) {
    while (!events.isEmpty() && events.peek().time() <= time) {
      Event event = events.poll();
      now = event.time();
      event.action().run();
    }
    now = time;
  }

  /** Sets a timer on the host's own clock. */
  void schedule(Host host, long delayMillis, Runnable action) {
    enqueue(host, host.incarnation, now + Math.round(delayMillis / host.clockRate), action);
  }

  private void enqueue(Host host, int incarnation, long time, Runnable action) {
    Runnable guarded =
        () -> {
          if (!host.isRunning || host.incarnation != incarnation) {
            return;
          }
          if (now < host.pausedUntil) {
            enqueue(host, incarnation, host.pausedUntil + random.nextInt(3), action);
          } else {
            action.run();
          }
        };
    events.add(new Event(time, sequence++, guarded));
  }

  /** Runs the handler at the server, which may reply later. Both legs can be lost or repeated. */
  <R> void call(Host client, Host server, Consumer<Consumer<R>> handler, Consumer<R> onReply) {
    int incarnation = client.incarnation;
    send(
        client,
        server,
        server.incarnation,
        () ->
            handler.accept(
                reply -> send(server, client, incarnation, () -> onReply.accept(reply))));
  }

  private void send(Host from, Host to, int incarnation, Runnable delivery) {
    if (cuts.contains(new Direction(from, to)) || random.nextDouble() < lossRate) {
      return;
    }
    for (int copies = random.nextDouble() < lossRate ? 2 : 1; copies > 0; copies--) {
      int delay = 1 + random.nextInt(random.nextDouble() < lossRate ? 1500 : 8);
      enqueue(to, incarnation, now + delay, delivery);
    }
  }

  void blockLink(Host from, Host to) {
    cuts.add(new Direction(from, to));
  }

  void unblockLinks() {
    cuts.clear();
  }

  <T> T pick(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}

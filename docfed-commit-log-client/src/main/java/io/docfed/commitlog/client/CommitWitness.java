package io.docfed.commitlog.client;

import com.google.common.primitives.Longs;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.rpc.Peer;
import io.docfed.rpc.Routes;
import io.docfed.rpc.Topology;
import io.docfed.rpc.TrafficClass;
import io.docfed.rpc.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last commit that the log's clients in one node have seen. Restarted members, whose disks may
 * all be old, elect no leader without it while another member is down. A lower number is always
 * safe to report. Thread-safe. See journal/bugs/two-old-log-disks-lose-commits.md.
 */
public final class CommitWitness {
  private static final Logger LOG = LoggerFactory.getLogger(CommitWitness.class);
  private static final int METHOD = Short.MAX_VALUE - 3;
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final Path file;
  private final AtomicLong seenNumber = new AtomicLong();
  private volatile long savedNumber;

  /** Reports the number that an earlier process saved, until this one has seen a commit. */
  public CommitWitness(Path nodeDirectory) {
    file = nodeDirectory.resolve("last-commit");
    try {
      savedNumber = Objects.requireNonNullElse(Longs.tryParse(Files.readString(file).strip()), 0L);
    } catch (IOException _) {
      // A new node has no file, and a power loss may have damaged it.
    }
  }

  /** Does not block. */
  public void recordCommit(long number) {
    if (number > seenNumber.get()) {
      seenNumber.accumulateAndGet(number, Math::max);
    }
  }

  /** Writes the file without a sync, and only logs a failure. For one thread. */
  public void saveNumber() {
    long number = getNumber();
    if (number == savedNumber) {
      return;
    }
    try {
      Path temporary = Files.writeString(file.resolveSibling("last-commit.tmp"), number + "\n");
      Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
      savedNumber = number;
    } catch (IOException e) {
      LOG.debug("Cannot write {}: {}", file, e.toString());
    }
  }

  /** The saved number may be the higher one of a history that a restore has replaced. */
  private long getNumber() {
    long number = seenNumber.get();
    return number == 0 ? savedNumber : number;
  }

  /** Adds the method that {@link #fetchAll} calls. */
  public void addRoute(Routes routes) {
    routes.addInline(METHOD, call -> call.respond(Longs.toByteArray(getNumber())));
  }

  /** Returns the numbers by node name, without the nodes that do not answer. */
  public static Map<String, Long> fetchAll(List<Topology.Node> nodes, Transport transport) {
    Map<String, Long> numbers = new ConcurrentHashMap<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      nodes.forEach(node -> executor.execute(() -> fetchInto(numbers, node, transport)));
    }
    return numbers;
  }

  private static void fetchInto(
      Map<String, Long> numbers, Topology.Node node, Transport transport) {
    try (Peer peer = transport.connect(node)) {
      byte[] response =
          peer.call(TrafficClass.INTERACTIVE, METHOD, new byte[0], Deadline.after(TIMEOUT));
      numbers.put(node.name(), Longs.fromByteArray(response));
    } catch (DocfedException e) {
      LOG.debug("Node {} reports no last commit: {}", node.name(), e.getMessage());
    }
  }
}

package io.docfed.rpc;

import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.Codecs;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** The file system of a node's data directory. Nodes of every role report it. */
public record DiskUsage(long freeBytes, long totalBytes) {
  private static final int METHOD = Short.MAX_VALUE;
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** The alert rules have the same threshold. */
  private static final double MIN_FREE_FRACTION = 0.2;

  /** Adds the method that {@link #fetchAll} calls. */
  public static void addRoute(Routes routes, Path directory) {
    routes.addBlocking(
        METHOD,
        _ -> {
          File file = directory.toFile();
          return Codecs.encode(
              output -> {
                output.writeVarLong(file.getUsableSpace());
                output.writeVarLong(file.getTotalSpace());
              });
        });
  }

  /** Returns the usage by node name, without the nodes that do not answer. */
  public static Map<String, DiskUsage> fetchAll(Collection<Peer> peers) {
    Map<String, DiskUsage> usages = new ConcurrentHashMap<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      peers.forEach(peer -> executor.execute(() -> fetchInto(usages, peer)));
    }
    return usages;
  }

  private static void fetchInto(Map<String, DiskUsage> usages, Peer peer) {
    try {
      ByteReader input =
          new ByteReader(
              peer.call(TrafficClass.INTERACTIVE, METHOD, new byte[0], Deadline.after(TIMEOUT)));
      usages.put(peer.getNode().name(), new DiskUsage(input.readVarLong(), input.readVarLong()));
    } catch (DocfedException _) {
      // The node's own status reports that.
    }
  }

  /** Returns whether operators should add space. */
  public boolean isLow() {
    return freeBytes < MIN_FREE_FRACTION * totalBytes;
  }
}

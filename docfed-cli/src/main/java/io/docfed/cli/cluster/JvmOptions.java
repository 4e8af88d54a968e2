package io.docfed.cli.cluster;

import com.google.common.base.Ascii;
import com.sun.management.OperatingSystemMXBean;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.NodeConfig;
import io.docfed.rpc.Topology;
import io.docfed.store.embedded.segment.ResidentMemory;
import io.docfed.view.build.BuildSettings;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.rocksdb.util.Environment;

/** The JVM options of each role. journal/node-startup.md has the measurements behind them. */
public final class JvmOptions {
  private static final int MAX_NODES_PER_CORE = 8;
  private static final int MIN_VIEW_CORES = 4;

  private static final int MAX_SMALL_HEAP_MIB = 512;

  /** Costs the least CPU and memory, but stops the node for as long as its live heap is large. */
  private static final List<String> SERIAL_COLLECTOR_OPTIONS =
      List.of("-XX:+UseSerialGC", "-Xms64m", "-XX:-ShrinkHeapInSteps");

  /**
   * For a busy node, whose ten minutes of earlier versions would take a full collection up to a
   * second. The free share keeps the live heap below the occupancy that starts a marking cycle.
   */
  private static final List<String> CONCURRENT_COLLECTOR_OPTIONS =
      List.of(
          "-XX:+UseG1GC",
          "-Xms128m",
          "-XX:G1HeapRegionSize=2m",
          "-XX:MaxGCPauseMillis=10",
          "-XX:MaxTenuringThreshold=1",
          "-XX:ParallelGCThreads=2",
          "-XX:MinHeapFreeRatio=65",
          "-XX:MaxHeapFreeRatio=85");

  private JvmOptions() {}

  private static boolean hasSmallHeap(NodeConfig node) {
    String heap = node.heap();
    return heap != null
        && Ascii.toLowerCase(heap).endsWith("m")
        && Integer.parseInt(heap.substring(0, heap.length() - 1)) <= MAX_SMALL_HEAP_MIB;
  }

  private static boolean hasLiveSource(NodeConfig node, ClusterConfig config) {
    return config.files() != null
        && config.federation().listLiveSources().stream()
            .anyMatch(source -> source.name().equals(node.node().source()));
  }

  /** Returns whether so many nodes share each core that their start-up work queues for minutes. */
  static boolean isOversubscribed(int localNodeCount) {
    return localNodeCount > MAX_NODES_PER_CORE * Runtime.getRuntime().availableProcessors();
  }

  /** Returns the options of a node that shares its machine with localNodeCount - 1 others. */
  public static List<String> listOptions(
      NodeConfig node, ClusterConfig config, int localNodeCount) {
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    boolean isCrowdedPartition =
        localNodeCount > Runtime.getRuntime().availableProcessors()
            && config.files() != null
            && config.federation().getSources().stream()
                .anyMatch(
                    source ->
                        source.name().equals(node.node().source())
                            && !source.getHeaderSelection().isEmpty());
    List<String> options =
        new ArrayList<>(
            List.of(
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:+UseCompactObjectHeaders",
                // Compiles less code twice.
                "-XX:InlineSmallCode=1000",
                // Otherwise loading classes forces full collections, also in the first seconds of
                // traffic.
                "-XX:MetaspaceSize=128m",
                // The counters are a mapped file, and a write to it can block a safepoint on a busy
                // disk.
                "-XX:+PerfDisableSharedMem"));
    if (node.getRole() == Topology.Role.AGENT) {
      // It mostly waits, and runs beside the nodes on every machine.
      options.addAll(List.of("-XX:+UseSerialGC", "-Xms16m", "-Xmx256m", "-XX:TieredStopAtLevel=1"));
      return options;
    }
    if (node.getRole() == Topology.Role.MEDIATOR || node.getRole() == Topology.Role.VIEW) {
      options.addAll(
          List.of(
              "-XX:+UseG1GC",
              "-XX:MaxGCPauseMillis=20",
              "-XX:InitialRAMPercentage=1.5",
              "-XX:MaxRAMPercentage=25",
              // The first touch of a page can take a virtual machine 100 us, and a collection that
              // copies into new pages then pauses for seconds. So the heap is touched at start,
              // keeps its young generation within that, grows only under high GC load and never
              // shrinks.
              "-XX:+AlwaysPreTouch",
              "-XX:MaxHeapFreeRatio=100",
              "-XX:GCTimeRatio=1",
              // A pause touches what it adds to the heap, by default several gigabytes in one step.
              "-XX:+UnlockExperimentalVMOptions",
              "-XX:G1ExpandByPercentOfAvailable=1",
              // What survives one collection is mostly the history of views, which is kept for
              // minutes.
              "-XX:MaxTenuringThreshold=1"));
      if (node.heap() == null) {

        options.addAll(
            node.getRole() == Topology.Role.VIEW
                ? listViewHeapOptions(memoryBytes, localNodeCount)
                : List.of("-Xmn" + memoryBytes / 128));
      }
      if (localNodeCount > Runtime.getRuntime().availableProcessors() / 2) {
        // Other nodes need the cores too, and fewer carriers wake each other less.
        options.add(
            "-Djdk.virtualThreadScheduler.parallelism="
                + Math.max(2, Runtime.getRuntime().availableProcessors() / 2));
        options.add("-XX:CICompilerCount=4");
        // A pause lasts until its last thread has been scheduled.
        options.add(
            "-XX:ParallelGCThreads=" + Math.max(2, Runtime.getRuntime().availableProcessors() / 2));
      }
    } else {
      boolean isSerial =
          isOversubscribed(localNodeCount) || isCrowdedPartition || hasSmallHeap(node);
      // The threads of a live source's load would fill 32 MB a hundred times a second.
      options.addAll(
          !isSerial && hasLiveSource(node, config)
              ? List.of("-XX:NewSize=32m", "-XX:MaxNewSize=256m")
              : List.of("-Xmn32m"));
      options.addAll(List.of("-XX:MaxRAM=8g", "-XX:CICompilerCount=2"));
      options.addAll(isSerial ? SERIAL_COLLECTOR_OPTIONS : CONCURRENT_COLLECTOR_OPTIONS);
      if (isOversubscribed(localNodeCount)) {
        // Every process compiles the same code, and the optimizing compiler is 40% of that work.
        options.add("-XX:TieredStopAtLevel=1");
      }
    }
    if (isCrowdedPartition) {
      // Many partition processes compile the same code concurrently. Less inlining halves that
      // work, and
      // their calls then take 8% longer. journal/many-jvms.md has the measurements.
      options.addAll(
          List.of("-XX:MaxInlineLevel=6", "-XX:FreqInlineSize=100", "-XX:InlineSmallCode=500"));
    }
    if ("Linux".equals(System.getProperty("os.name")) && !isOversubscribed(localNodeCount)) {
      // A call wakes a process whose TLB is cold, and in a virtual machine each miss walks two page
      // tables.
      options.add("-XX:+UseTransparentHugePages");
    }
    if (localNodeCount > ResidentMemory.DEFAULT_BUDGET_DIVISOR / 2) {
      // All nodes together may copy into at most half of the memory.
      options.add(
          "-D" + ResidentMemory.BUDGET_PROPERTY + "=" + ((memoryBytes / 2 / localNodeCount) >> 20));
    }
    if (node.heap() != null) {
      options.add("-Xmx" + node.heap());
    }
    for (String variable :
        List.of("DOCFED_NODE_JAVA_OPTIONS", "DOCFED_" + node.getRole() + "_JAVA_OPTIONS")) {
      Pattern.compile("\\S+")
          .matcher(System.getenv().getOrDefault(variable, ""))
          .results()
          .forEach(match -> options.add(match.group()));
    }
    return options;
  }

  /**
   * A build grows the heap to its limit, and it never shrinks, so the limit is what this node's
   * share of the cores needs for building. The page cache needs the rest for the slices.
   */
  static List<String> listViewHeapOptions(long memoryBytes, int localNodeCount) {
    int coreCount =
        Math.max(MIN_VIEW_CORES, Runtime.getRuntime().availableProcessors() / localNodeCount);
    long maxMib = Math.min(coreCount * BuildSettings.HEAP_BYTES_PER_THREAD, memoryBytes / 4) >> 20;
    return List.of(
        "-Xms" + maxMib / 4 + "m", "-XX:MaxNewSize=" + maxMib / 8 + "m", "-Xmx" + maxMib + "m");
  }

  /**
   * Returns a directory with RocksDB's native library. Otherwise each process extracts its own
   * copy, which shares no memory with the others and stays in the temporary directory after a kill.
   */
  static Path extractRocksDbLibrary(ClusterDirectory directory) throws IOException {
    String fileName = Environment.getJniLibraryFileName("rocksdb");
    URL resource = Environment.class.getResource("/" + fileName);
    if (resource == null) {
      throw new CommandException("RocksDB has no native library for this platform: " + fileName);
    }
    Path library =
        directory
            .getRunDirectory()
            .resolve("native-" + resource.openConnection().getContentLengthLong())
            .resolve(fileName);
    if (!Files.exists(library)) {
      Path temporary = Files.createDirectories(library.getParent()).resolve("partial");
      try (InputStream input = resource.openStream();
          OutputStream output =
              Files.newOutputStream(
                  temporary,
                  StandardOpenOption.CREATE,
                  StandardOpenOption.TRUNCATE_EXISTING,
                  StandardOpenOption.SYNC)) {
        output.write(input.readAllBytes());
      }
      Files.move(temporary, library, StandardCopyOption.ATOMIC_MOVE);
    }
    return Objects.requireNonNull(library.getParent());
  }
}

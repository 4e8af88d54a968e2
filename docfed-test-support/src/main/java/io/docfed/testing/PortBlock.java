package io.docfed.testing;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Free loopback ports below the ephemeral range. A file lock reserves them against other tests,
 * also while a node that uses one is stopped.
 */
public record PortBlock(int firstPort, FileChannel lockFile) implements AutoCloseable {
  private static final Duration RESERVATION_TIMEOUT = Duration.ofMinutes(5);

  /** Closing any channel of a file drops the process's lock, so held files are not opened again. */
  private static final Set<Integer> RESERVED = ConcurrentHashMap.newKeySet();

  /** Reserves one of blockCount adjacent blocks, and waits while other tests hold all. */
  public static PortBlock reserve(int lowestPort, int portCount, int blockCount)
      throws IOException {
    long endNanos = System.nanoTime() + RESERVATION_TIMEOUT.toNanos();
    while (System.nanoTime() - endNanos < 0) {
      PortBlock block = tryReserve(lowestPort, portCount, blockCount);
      if (block != null) {
        return block;
      }
      LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
    }
    throw new IOException("no block of " + portCount + " ports from " + lowestPort + " is free");
  }

  private static synchronized @Nullable PortBlock tryReserve(
      int lowestPort, int portCount, int blockCount) throws IOException {
    int offset = ThreadLocalRandom.current().nextInt(blockCount);
    for (int index = 0; index < blockCount; index++) {
      int firstPort = lowestPort + (offset + index) % blockCount * portCount;
      if (RESERVED.contains(firstPort)) {
        continue;
      }
      Path path =
          Path.of(System.getProperty("java.io.tmpdir"), "docfed-ports-" + firstPort + ".lock");
      FileChannel lockFile =
          FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      if (lockFile.tryLock() != null
          && IntStream.range(firstPort, firstPort + portCount).allMatch(PortBlock::isFree)) {
        RESERVED.add(firstPort);
        return new PortBlock(firstPort, lockFile);
      }
      lockFile.close();
    }
    return null;
  }

  static boolean isFree(int port) {
    try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  @Override
  public void close() throws IOException {
    lockFile.close();
    RESERVED.remove(firstPort);
  }
}

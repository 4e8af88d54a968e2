package io.docfed.store.embedded.segment;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A number that has grown whenever this process can see a newly read page in a mapping.
 *
 * <p>It is Linux's {@code pgpgin}, which counts a read from a block device before the read starts.
 * It covers the whole machine, so it includes read-ahead and the reads of other processes. Reading
 * it is slow, but a page enters this process's page table only through one of its page faults, so
 * the last value is reused until there is one.
 */
public final class DiskReadCounter implements LongSupplier {
  private static final Logger LOG = LoggerFactory.getLogger(DiskReadCounter.class);

  /** The file systems that fill a page only from a block device. */
  private static final Set<String> LOCAL_FILE_SYSTEMS =
      Set.of("ext2", "ext3", "ext4", "xfs", "btrfs", "f2fs", "zfs", "overlay", "tmpfs");

  private static final String VMSTAT_PATH = "/proc/vmstat";
  private static final String COUNTER_PREFIX = "\npgpgin ";
  private static final int VMSTAT_BUFFER_BYTES = 4096;

  // The 64-bit struct rusage, as an array of longs.
  private static final int RUSAGE_LENGTH = 18;
  private static final int RU_MINFLT = 8;
  private static final int RU_MAJFLT = 9;
  private static final int RU_INBLOCK = 11;
  private static final int RUSAGE_SELF = 0;

  private static final MethodHandle GETRUSAGE = findGetrusage();
  private static final @Nullable DiskReadCounter INSTANCE = tryOpen();

  /** The faultCount was read before the readCount. */
  private record Sample(long faultCount, long readCount) {}

  /** Unlike a channel, it stays open when a reading thread is interrupted. */
  private final RandomAccessFile vmstat;

  private final byte[] buffer = new byte[VMSTAT_BUFFER_BYTES];
  private volatile Sample sample = new Sample(0, 0);

  private DiskReadCounter() throws IOException {
    vmstat = new RandomAccessFile(VMSTAT_PATH, "r");
  }

  /** Returns the counter, or one that always grows if the directory's reads are not counted. */
  public static LongSupplier forDirectory(Path directory) {

    try {
      if (INSTANCE != null && LOCAL_FILE_SYSTEMS.contains(Files.getFileStore(directory).type())) {
        return INSTANCE;
      }
    } catch (IOException e) {
      LOG.debug("Cannot determine the file system of {}", directory, e);
    }
    LOG.info("Disk reads in {} are not counted, so every read verifies its blocks", directory);
    return System::nanoTime;
  }

  @Override
  public long getAsLong() {
    long faultCount = readFaultCount();
    Sample last = sample;
    return last.faultCount() >= faultCount ? last.readCount() : refreshSample(faultCount);
  }

  private synchronized long refreshSample(long faultCount) {
    if (sample.faultCount() < faultCount) {
      sample = new Sample(faultCount, readVmstatCounter());
    }
    return sample.readCount();
  }

  private long readVmstatCounter() {
    try {
      vmstat.seek(0);
      String text =
          new String(buffer, 0, Math.max(0, vmstat.read(buffer)), StandardCharsets.ISO_8859_1);
      int prefixIndex = text.indexOf(COUNTER_PREFIX);
      int start = prefixIndex + COUNTER_PREFIX.length();
      int end = text.indexOf('\n', start);
      if (prefixIndex < 0 || end < 0) {
        throw new IOException(VMSTAT_PATH + " has no pgpgin");
      }
      return Long.parseLong(text, start, end, 10);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Includes the blocks that the process has requested, because the kernel counts a fault only
   * after other threads can see its page.
   */
  private static long readFaultCount() {
    long[] usage = new long[RUSAGE_LENGTH];
    int result;
    try {
      result = (int) GETRUSAGE.invokeExact(RUSAGE_SELF, MemorySegment.ofArray(usage));
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call getrusage", e);
    }
    if (result != 0) {
      throw new IllegalStateException("getrusage returned " + result);
    }
    return usage[RU_MINFLT] + usage[RU_MAJFLT] + usage[RU_INBLOCK];
  }

  /** Returns null unless both counters work. An emulated kernel may report zeros. */
  private static @Nullable DiskReadCounter tryOpen() {
    try {
      DiskReadCounter counter = new DiskReadCounter();
      return counter.getAsLong() > 0 ? counter : null;
    } catch (IOException | UncheckedIOException | IllegalStateException e) {
      LOG.debug("Cannot count disk reads", e);
      return null;
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle findGetrusage() {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("getrusage"),
        FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.ADDRESS),
        Linker.Option.critical(/* allowHeapAccess= */ true));
  }
}

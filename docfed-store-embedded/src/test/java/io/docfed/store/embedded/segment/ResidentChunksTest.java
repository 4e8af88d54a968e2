package io.docfed.store.embedded.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Each segment has one chunk, and the budget allows one copy. */
@EnabledOnOs(OS.LINUX)
class ResidentChunksTest {
  /** Each read verifies one block, so this many request a copy. */
  private static final int HOT_READ_COUNT = 10_000;

  /** In a block that opening the segment does not read. */
  private static final long OFFSET = 4 * BlockChecksums.BLOCK_BYTES;

  private final List<Segment> segments = new ArrayList<>();
  private ResidentMemory memory = createMemory(Duration.ZERO);
  private ReadValidator validator = new ReadValidator(Path.of("store"), memory);

  @TempDir Path directory;

  @AfterEach
  void releaseSegments() {
    segments.forEach(Segment::release);
    assertThat(memory.getCopyCount()).isZero();
  }

  @Test
  void frequentlyReadChunkIsUnaffectedByDamageToTheFile() throws Exception {
    Segment segment = openSegment();
    long expected = readWord(segment);
    assertThat(isResident(segment)).isFalse();

    readRepeatedly(segment, OFFSET);
    invertByte(segment);

    assertThat(isResident(segment)).isTrue();
    assertThat(readWord(segment)).isEqualTo(expected);
    assertThatThrownBy(() -> Segment.verify(segment.getPath()))
        .isInstanceOf(CorruptSegmentException.class);
  }

  @Test
  void damagedChunkIsNotCopied() throws Exception {
    Segment segment = openSegment();
    invertByte(segment);

    readRepeatedly(segment, 0);

    assertThat(memory.getCopyCount()).isZero();
    assertThatThrownBy(() -> readWord(segment)).isInstanceOf(CorruptSegmentException.class);
  }

  @Test
  void evictedChunkIsReadFromTheFileAndVerifiedAgain() throws Exception {
    Segment first = openSegment();
    Segment second = openSegment();
    long expected = readWord(first);

    readRepeatedly(first, OFFSET);
    readRepeatedly(second, OFFSET);

    assertThat(List.of(isResident(first), isResident(second))).containsExactly(false, true);
    assertThat(readWord(first)).isEqualTo(expected);
    invertByte(first);
    assertThatThrownBy(() -> readWord(first)).isInstanceOf(CorruptSegmentException.class);
  }

  @Test
  void findsDamageToAChunkThatIsEvictedDuringTheRead() throws Exception {
    Segment first = openSegment();
    Segment second = openSegment();
    readRepeatedly(first, OFFSET);

    assertThatThrownBy(
            () ->
                validator.runRead(
                    () -> {
                      getMemory(first).verifyRange(OFFSET, Long.BYTES);
                      readRepeatedly(second, OFFSET);
                      invertByte(first);
                      return getMemory(first).getUnverifiedLong(OFFSET);
                    }))
        .isInstanceOf(CorruptSegmentException.class);
  }

  @Test
  void copyOfDamagedFileIsNotEvicted() throws Exception {
    Segment first = openSegment();
    Segment second = openSegment();
    long expected = readWord(first);
    readRepeatedly(first, OFFSET);
    invertByte(first);

    readRepeatedly(second, OFFSET);

    assertThat(List.of(isResident(first), isResident(second))).containsExactly(true, false);
    assertThat(readWord(first)).isEqualTo(expected);
  }

  @Test
  void copyIsKeptForItsMinimumLifetime() throws Exception {
    memory = createMemory(Duration.ofDays(1));
    validator = new ReadValidator(directory, memory);
    Segment first = openSegment();
    Segment second = openSegment();

    readRepeatedly(first, OFFSET);
    readRepeatedly(second, OFFSET);

    assertThat(List.of(isResident(first), isResident(second))).containsExactly(true, false);
  }

  @Test
  void readsSeeTheSameBytesWhilePagesAreReplaced() throws Exception {
    Segment first = openSegment();
    Segment second = openSegment();
    long expected = readWord(first);
    AtomicBoolean isFinished = new AtomicBoolean();
    CompletableFuture<Void> reader =
        CompletableFuture.runAsync(
            () -> {
              while (!isFinished.get()) {
                assertThat(getMemory(first).getUnverifiedLong(OFFSET)).isEqualTo(expected);
              }
            });

    try {
      for (int i = 0; i < 20; i++) {
        readRepeatedly(i % 2 == 0 ? first : second, OFFSET);
        assertThat(isResident(first)).isEqualTo(i % 2 == 0);
      }
    } finally {
      isFinished.set(true);
      reader.join();
    }
  }

  private static ResidentMemory createMemory(Duration minLifetime) {
    return new ResidentMemory(ResidentChunks.CHUNK_BYTES, minLifetime, Runnable::run);
  }

  private Segment openSegment() throws Exception {
    Path file =
        Files.write(
            directory.resolve(segments.size() + ".segment"),
            Files.readAllBytes(ReleasedFormatTest.getSegmentPath()));
    segments.add(Segment.open(file, ReleasedFormatTest.SCHEMA, Segment.Attachment.NONE, validator));
    return segments.getLast();
  }

  private static Memory getMemory(Segment segment) {
    return segment.getData().memory();
  }

  private static boolean isResident(Segment segment) {
    return getMemory(segment).isResident(OFFSET, Long.BYTES);
  }

  private long readWord(Segment segment) {
    return validator.runRead(() -> getMemory(segment).getLong(OFFSET));
  }

  private void readRepeatedly(Segment segment, long offset) {
    for (int i = 0; i < HOT_READ_COUNT; i++) {
      validator.runRead(() -> getMemory(segment).getLong(offset));
    }
  }

  private static void invertByte(Segment segment) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(segment.getPath().toFile(), "rw")) {
      file.seek(OFFSET);
      int value = file.read();
      file.seek(OFFSET);
      file.write(~value);
    }
  }
}

package io.docfed.store.embedded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Source;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Schema;
import io.docfed.source.store.BulkLoad;
import io.docfed.source.store.conformance.RandomDocuments;
import io.docfed.source.store.conformance.RandomStoreWorkload;
import io.docfed.source.store.conformance.ReferenceStore;
import io.docfed.source.store.conformance.TestCatalog;
import io.docfed.storage.FileDamage;
import io.docfed.store.embedded.segment.CorruptSegmentException;
import io.docfed.store.embedded.segment.SegmentWriter;
import io.docfed.store.embedded.segment.StoreSchema;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes a segment's bytes under an open store, as a failing disk does. */
class SilentDamageTest {
  private static final int BLOCK_BYTES = 1024;
  private static final int SUBQUERIES_PER_BLOCK = 25;

  private final Schema schema = TestCatalog.createSchema(DataType.BIGINT);
  private final Source source = TestCatalog.createSource(schema, schema.fragments());
  private final RandomStoreWorkload workload =
      new RandomStoreWorkload(
          new RandomDocuments(schema, source, new Random(1), 1000, 300),
          new ReferenceStore(schema));

  @TempDir Path directory;

  @Test
  void answersCorrectlyOrFailsWhicheverBlockIsDamaged() throws IOException {
    try (EmbeddedStore store = openStore()) {
      Path file = importSegment(store);
      int failureCount = 0;
      int answerCount = 0;
      for (long offset = 0; offset < Files.size(file); offset += BLOCK_BYTES) {
        invertBlock(file, offset);
        for (int i = 0; i < SUBQUERIES_PER_BLOCK; i++) {
          try {
            workload.checkSubqueries(store, 1);
            answerCount++;
          } catch (CorruptSegmentException e) {
            assertThat(e).hasMessageContaining(file + " is corrupt");
            failureCount++;
          }
        }
        Throwable contentFailure = catchThrowable(() -> workload.checkContent(store));
        if (contentFailure != null) {
          assertThat(contentFailure).isInstanceOf(CorruptSegmentException.class);
        }
        invertBlock(file, offset);
      }
      assertThat(failureCount).isGreaterThan(100);
      assertThat(answerCount).isGreaterThan(failureCount);
      workload.checkContent(store);
    }
  }

  @Test
  void opensLargeSegmentWithoutReadingItAndScrubFindsDamage() throws IOException {
    Path file;
    try (EmbeddedStore store = openStore()) {
      file = importSegment(store);
    }
    invertBlock(file, Files.size(file) / 2);
    try (EmbeddedStore store = openStore()) {
      store.scrub();
      assertThatThrownBy(() -> workload.applyWrites(store, 1))
          .isInstanceOf(UncheckedIOException.class)
          .hasMessageContaining(file + " is corrupt");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsDamageInVerifiedPageThatIsReadFromDiskAgain(boolean isReadByOtherProcess)
      throws Exception {
    assumeThat(Files.getFileStore(directory).type()).isIn("ext4", "xfs", "btrfs", "overlay");
    try (EmbeddedStore store = openDefaultStore()) {
      Path file = importSegment(store);
      workload.checkContent(store);
      overwriteFirstPageOnDisk(file);
      if (isReadByOtherProcess) {
        Process reader =
            new ProcessBuilder("cat", file.toString())
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        assertThat(reader.waitFor(Duration.ofMinutes(1))).isTrue();
      }
      assertReadFails(store, file + " is corrupt");
    }
  }

  @Test
  void findsWriteOfAnotherProgram() throws IOException {
    try (EmbeddedStore store = openDefaultStore()) {
      Path file = importSegment(store);
      workload.checkContent(store);
      invertBlock(file, 0);
      assertReadFails(store, file + " is corrupt");
    }
  }

  @Test
  void reportsUnreadablePageAsDamage() throws IOException {
    try (EmbeddedStore store = openStore()) {
      Files.write(makeWritable(importSegment(store)), new byte[0]);
      assertReadFails(store, directory + " cannot be read");
    }
  }

  @Test
  void olderManifestDoesNotDeleteTheSegmentsOfALaterImport() throws IOException {
    openStore().close();
    Path manifest = directory.resolve("manifest");
    Path older = Files.move(manifest, directory.resolve("older"));
    try (EmbeddedStore store = openStore()) {
      var _ = importSegment(store);
    }
    Path newer = Files.move(manifest, directory.resolve("newer"));
    Files.move(older, manifest);
    openStore().close();

    Files.move(manifest, older);
    Files.move(newer, manifest);
    try (EmbeddedStore store = openStore()) {
      workload.checkContent(store);
      store.deleteQuarantinedFiles();
      assertThat(directory.resolve("quarantine")).doesNotExist();
    }
  }

  @Test
  void scrubFindsDamageInTheManifest() throws IOException {
    try (EmbeddedStore store = openStore()) {
      workload.applyWrites(store, 20);
    }
    try (EmbeddedStore store = openStore()) {
      for (Path file : FileDamage.listFiles(directory)) {
        if (file.toString().endsWith(".sst")) {
          invertBlock(directory.resolve(file), 0);
        }
      }
      assertThatThrownBy(store::verifyFiles).hasMessageContaining(".sst");
      assertThatThrownBy(store::checkConnection).hasMessageContaining(".sst");
    }
  }

  @Test
  void restartKeepsTheTimeOfTheLastScrub() throws IOException {
    openStore().close();
    Instant scrubTime = readScrubTime();
    openStore().close();
    assertThat(readScrubTime()).isNotNull().isEqualTo(scrubTime);
  }

  @Test
  void overdueScrubRunsAfterARestart() throws IOException {
    Path file;
    try (EmbeddedStore store = openStore()) {
      file = importSegment(store);
    }
    invertBlock(file, Files.size(file) / 2);
    try (Manifest manifest = openManifest()) {
      Manifest.Batch batch = manifest.beginBatch();
      batch.putScrubTime(Instant.now().minus(Duration.ofHours(25)));
      batch.commit();
    }
    try (EmbeddedStore store = openStore()) {
      Deadline deadline = Deadline.after(Duration.ofSeconds(20));
      assertThatThrownBy(
              () -> {
                while (!deadline.isExpired()) {
                  // A write without changes reads no segment.
                  store.write(RandomStoreWorkload.createWrite(store.getPosition()));
                  Thread.sleep(10);
                }
              })
          .hasMessageContaining(file + " is corrupt");
    }
  }

  @Test
  void finishedSegmentIsReadOnly() throws IOException {
    try (EmbeddedStore store = openStore()) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(importSegment(store))))
          .doesNotContain("w");
    }
  }

  @Test
  void scrubFindsDeletedSegment() throws IOException {
    try (EmbeddedStore store = openStore()) {
      Path file = importSegment(store);
      Files.delete(file);
      store.scrub();
      assertReadFails(store, file.toString());
    }
  }

  @Test
  void failsLoadWhoseSpoolIsDamaged() throws IOException {
    try (EmbeddedStore store = openStore();
        BulkLoad load = store.beginLoad("damaged")) {
      RandomDocuments documents = new RandomDocuments(schema, source, new Random(2), 5000, 300);
      IntStream.range(0, documents.getIdCount())
          .mapToObj(documents::nextDocument)
          .forEach(load::add);
      invertBlock(findSpoolDescriptor(), 100L * BLOCK_BYTES);
      assertThatThrownBy(load::finish)
          .isInstanceOf(CorruptSegmentException.class)
          .hasMessageContaining(".spool is corrupt");
    }
  }

  /** A spool is deleted as soon as it is open. */
  private Path findSpoolDescriptor() throws IOException {
    try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
      for (Path descriptor : descriptors) {
        Path target = Files.readSymbolicLink(descriptor);
        if (target.startsWith(directory.toRealPath()) && target.toString().contains(".spool")) {
          return descriptor;
        }
      }
    }
    throw new AssertionError("no spool is open in " + directory);
  }

  private void assertReadFails(EmbeddedStore store, String message) {
    assertThatThrownBy(() -> workload.checkContent(store))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining(message);
  }

  /** Direct I/O changes the disk's bytes and evicts the cached page. */
  private static void overwriteFirstPageOnDisk(Path file) throws Exception {
    FileTime modifiedTime = Files.getLastModifiedTime(file);
    Process writer =
        new ProcessBuilder(
                "dd",
                "if=/dev/zero",
                "of=" + makeWritable(file),
                "bs=4096",
                "count=1",
                "oflag=direct",
                "conv=notrunc")
            .start();
    assertThat(writer.waitFor(Duration.ofMinutes(1))).isTrue();
    assertThat(writer.exitValue()).isZero();
    Files.setLastModifiedTime(file, modifiedTime);
  }

  private @Nullable Instant readScrubTime() throws IOException {
    try (Manifest manifest = openManifest()) {
      return manifest.readScrubTime();
    }
  }

  private Manifest openManifest() throws IOException {
    return new Manifest(directory.resolve("manifest"), true);
  }

  static Path makeWritable(Path file) throws IOException {
    return Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
  }

  private EmbeddedStore openDefaultStore() {
    return openStore(StoreSettings.createDefault());
  }

  private EmbeddedStore openStore() {
    return openStore(
        new StoreSettings(16, 3, 2048, new SegmentWriter.Limits(10_000, 1 << 30, 1 << 20), 0));
  }

  private EmbeddedStore openStore(StoreSettings settings) {
    return EmbeddedStore.open(new StoreSchema(schema, source), directory, true, settings);
  }

  private Path importSegment(EmbeddedStore store) throws IOException {
    workload.importDocuments(store, 0.9);
    // The import's segments merge in the background.
    Deadline deadline = Deadline.after(Duration.ofMinutes(1));
    List<Path> files = listFiles();
    while (files.size() != 1) {
      deadline.check();
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
      files = listFiles();
    }
    return files.getFirst();
  }

  private List<Path> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve("segments"))) {
      return files.toList();
    }
  }

  private static void invertBlock(Path path, long offset) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(makeWritable(path).toFile(), "rw")) {
      byte[] bytes = new byte[(int) Math.min(BLOCK_BYTES, file.length() - offset)];
      file.seek(offset);
      file.readFully(bytes);
      for (int i = 0; i < bytes.length; i++) {
        bytes[i] ^= (byte) 0xFF;
      }
      file.seek(offset);
      file.write(bytes);
    }
  }
}

package io.docfed.server.request;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator archives the audit files while the mediator runs. */
class AuditFileTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesInAnEmptyFileAfterADeletionOrTruncation(boolean isDeleted) throws IOException {
    Path path = directory.resolve("audit.jsonl");
    try (AuditFile file = new AuditFile(directory, Long.MAX_VALUE)) {
      assertThat(file.enqueueAndSync("first\n".getBytes(UTF_8)).join()).isTrue();
      if (isDeleted) {
        Files.delete(path);
      } else {
        Files.writeString(path, "");
      }
      assertThat(file.enqueueAndSync("second\n".getBytes(UTF_8)).join()).isTrue();
      assertThat(path).content().isEqualTo("second\n");
    }
  }

  @Test
  void appendsToAFileThatReplacedTheOpenOne() throws IOException {
    Path path = directory.resolve("audit.jsonl");
    try (AuditFile file = new AuditFile(directory, Long.MAX_VALUE)) {
      assertThat(file.enqueueAndSync("first\n".getBytes(UTF_8)).join()).isTrue();
      Files.delete(path);
      Files.writeString(path, "replacement\n");
      assertThat(file.enqueueAndSync("second\n".getBytes(UTF_8)).join()).isTrue();
      assertThat(path).content().isEqualTo("replacement\nsecond\n");
    }
  }

  @Test
  @Timeout(120)
  void exposesOnlyCompleteCompressedFiles() throws IOException, InterruptedException {
    byte[] content = new byte[16 << 20];
    new Random(0).nextBytes(content);
    Files.write(directory.resolve("audit-1.jsonl"), content);
    Path compressedFile = directory.resolve("audit-1.jsonl.gz");
    try (var _ = new AuditFile(directory, Long.MAX_VALUE)) {
      while (Files.notExists(compressedFile)) {
        Thread.sleep(1);
      }
      assertThat(
              new GZIPInputStream(new ByteArrayInputStream(Files.readAllBytes(compressedFile)))
                  .readAllBytes()
                  .length)
          .isEqualTo(content.length);
    }
  }
}

package io.docfed.mediator.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RereadableInputTest {
  @Test
  void eachStreamHasTheWholeContentUntilTheCopyExceedsItsLimit(@TempDir Path directory)
      throws IOException {
    byte[] content = new byte[100_000];
    new Random(1).nextBytes(content);
    try (RereadableInput input =
        new RereadableInput(new ByteArrayInputStream(content), directory, 60_000)) {
      for (int length : new int[] {10, 50_000, 20_000, 60_000}) {
        assertThat(content).startsWith(input.openStream().readNBytes(length));
        assertThat(input.canReread()).isTrue();
      }
      assertThat(input.openStream().readAllBytes()).isEqualTo(content);
      assertThat(input.canReread()).isFalse();
    }
    assertThat(directory).isEmptyDirectory();
  }
}

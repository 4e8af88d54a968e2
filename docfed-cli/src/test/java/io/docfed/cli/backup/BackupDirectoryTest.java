package io.docfed.cli.backup;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupDirectoryTest {
  @Test
  void onlyOneOfTwoBackupsThatFoundTheDirectoryEmptyGetsIt(@TempDir Path root) throws IOException {
    BackupDirectory first = new BackupDirectory(root.resolve("backup"));
    BackupDirectory second = new BackupDirectory(root.resolve("backup"));
    first.checkEmpty();
    second.checkEmpty();

    first.claim();
    assertThatThrownBy(second::claim).hasMessageContaining("is not empty");
    new BackupDirectory(root.resolve("other")).claim();
  }
}

package io.docfed.cli.backup;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.objectstorage.StorageSettings;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupLocationTest {
  @Test
  void onlyOneOfTwoBackupsThatFoundTheDirectoryEmptyGetsIt(@TempDir Path root) throws IOException {
    BackupLocation first = createLocation(root.resolve("backup"));
    BackupLocation second = createLocation(root.resolve("backup"));
    first.checkEmpty();
    second.checkEmpty();

    first.claimBackup();
    assertThatThrownBy(second::claimBackup).hasMessageContaining("is not empty");
    createLocation(root.resolve("other")).claimBackup();
  }

  private static BackupLocation createLocation(Path path) throws IOException {
    return new BackupLocation(new StorageSettings(path.toString(), null, null, null, null));
  }
}

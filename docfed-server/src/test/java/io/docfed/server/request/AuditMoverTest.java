package io.docfed.server.request;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.docfed.objectstorage.EncryptedStorage;
import io.docfed.objectstorage.StorageSettings;
import io.docfed.storage.DirectoryStorage;
import io.docfed.storage.ObjectStorage;
import io.docfed.storage.StoredObject;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditMoverTest {
  private static final String NAME = "audit-2027-01-01T000000.000.jsonl.gz";

  @TempDir private Path root;

  @Test
  void keepsAFileWhoseCopyDiffers() throws IOException {
    Path file = Files.writeString(root.resolve(NAME), "records");
    ObjectStorage directory = new DirectoryStorage(root.resolve("storage"));
    ObjectStorage damaging =
        Reflection.newProxy(
            ObjectStorage.class,
            (_, method, arguments) ->
                method.getName().equals("openObject")
                    ? new ByteArrayInputStream(new byte[7])
                    : method.invoke(directory, arguments));

    assertThatThrownBy(() -> AuditMover.moveFile(file, damaging)).hasMessageContaining("differs");
    assertThat(file).hasContent("records");
  }

  @Test
  void fileStaysReadableAfterAnotherClusterHasInitializedTheStorageToo() throws IOException {
    Path keyFile = Files.write(root.resolve("key"), Base64.getEncoder().encode(new byte[32]));
    for (String name : List.of("first", "second")) {
      Files.writeString(root.resolve(NAME), name);
      StorageSettings settings =
          new StorageSettings(root.resolve(name).toString(), null, null, null, keyFile);
      try (AuditMover mover = new AuditMover(root, settings, "node")) {
        mover.moveFiles();
      }
    }
    Path idName = Path.of("node", EncryptedStorage.ID_NAME);
    Files.copy(
        root.resolve("second").resolve(idName),
        root.resolve("first").resolve(idName),
        StandardCopyOption.REPLACE_EXISTING);

    ObjectStorage storage =
        EncryptedStorage.open(new DirectoryStorage(root.resolve("first/node")), keyFile);
    assertThat(new StoredObject(storage, storage.listNames("").getFirst()).readString())
        .isEqualTo("first");
  }

  @Test
  void keepsFilesDuringAnOutageAndNeverReplacesOtherRecords() throws IOException {
    Path storage = Files.createFile(root.resolve("storage"));
    Path file = Files.writeString(root.resolve(NAME), "first");
    try (AuditMover mover =
        new AuditMover(
            root, new StorageSettings(storage.toString(), null, null, null, null), "node")) {
      assertThatThrownBy(mover::moveFiles).isInstanceOf(IOException.class);
      assertThat(file).exists();
      assertThat(mover.getWaitingFileCount()).isOne();

      Files.delete(storage);
      mover.moveFiles();
      Files.writeString(file, "second");
      mover.moveFiles();
      assertThat(file).doesNotExist();
      assertThat(mover.getWaitingFileCount()).isZero();
      assertThat(new DirectoryStorage(storage).listNames("node")).hasSize(2);
    }
  }
}

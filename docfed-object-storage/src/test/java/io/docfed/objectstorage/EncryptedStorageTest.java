package io.docfed.objectstorage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.storage.DirectoryStorage;
import io.docfed.storage.ObjectStorage;
import io.docfed.storage.StoredObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EncryptedStorageTest {
  private static final String CONTENT = "secret ".repeat(5000);

  @TempDir private Path root;

  private Path writeKey(int fillValue) throws IOException {
    byte[] key = new byte[32];
    Arrays.fill(key, (byte) fillValue);
    return Files.writeString(
        root.resolve("key-" + fillValue), Base64.getEncoder().encodeToString(key) + "\r\n");
  }

  private StoredObject writeObject(String directory, String name) throws IOException {
    DirectoryStorage storage = new DirectoryStorage(root.resolve(directory));
    StoredObject object =
        new StoredObject(
            storage.listNames("").isEmpty()
                ? EncryptedStorage.initialize(storage, writeKey(1))
                : EncryptedStorage.open(storage, writeKey(1)),
            name);
    object.writeString(CONTENT);
    return object;
  }

  private void assertRefused(StoredObject object, byte[] ciphertext) throws IOException {
    Files.write(Path.of(object.toString()), ciphertext);
    assertThatThrownBy(object::readBytes)
        .hasMessageContainingAll(object.toString(), "fails its authentication");
  }

  @Test
  void refusesEveryTruncationExtensionAndAlteration() throws IOException {
    StoredObject object = writeObject("first", "object");
    byte[] intact = Files.readAllBytes(root.resolve("first/object"));
    assertThat(new String(intact, ISO_8859_1)).doesNotContain("secret");
    assertThat(object.readString()).isEqualTo(CONTENT);

    for (int index = 0; index < intact.length; index++) {
      // Covers the header, and both sides of each segment's boundary.
      if (index % 16384 < 60 || index % 16384 > 16360 || index > intact.length - 20) {
        assertRefused(object, Arrays.copyOf(intact, index));
        byte[] altered = intact.clone();
        altered[index] ^= 1;
        assertRefused(object, altered);
      }
    }
    assertRefused(object, Arrays.copyOf(intact, intact.length + 1));
  }

  @Test
  void refusesAnObjectOfAnotherNameOrStorageWithTheSameKey() throws IOException {
    StoredObject object = writeObject("first", "object");
    for (StoredObject other :
        new StoredObject[] {writeObject("first", "other"), writeObject("second", "object")}) {
      assertRefused(object, Files.readAllBytes(Path.of(other.toString())));
    }
  }

  @Test
  void namesAWrongMissingOrUnexpectedKey() throws IOException {
    writeObject("first", "object");
    ObjectStorage encrypted = new DirectoryStorage(root.resolve("first"));
    assertThatThrownBy(() -> EncryptedStorage.open(encrypted, writeKey(2)))
        .hasMessageContaining("key-2 is not the key of");
    assertThatThrownBy(() -> EncryptedStorage.open(encrypted, null))
        .hasMessageContaining("is encrypted");
    assertThatThrownBy(() -> EncryptedStorage.open(new DirectoryStorage(root), writeKey(1)))
        .hasMessageContaining("is not encrypted");
    assertThatThrownBy(
            () -> EncryptedStorage.checkKeyFile(Files.writeString(root.resolve("bad"), "password")))
        .hasMessageContaining("expected 32 bytes");
  }
}

package io.docfed.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyValueStoreTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void scansHalfOpenRangesInUnsignedOrder(boolean isOnDisk) throws IOException {
    try (KeyValueStore store = isOnDisk ? openStore("store") : new MemoryKeyValueStore()) {
      store.write(
          List.of(
              createEntry(200),
              createEntry(1),
              createEntry(2),
              createEntry(3),
              createEntry(100),
              createEntry(250)));
      store.write(List.of(new KeyValueStore.Entry(toBytes(3), null)));

      assertThat(store.get(toBytes(3))).isNull();
      assertThat(store.scanKeys(toBytes(2), toBytes(250), true, 2))
          .containsExactly(toBytes(200), toBytes(100));
      List<byte[]> values = new ArrayList<>();
      store.scanEntries(toBytes(2), toBytes(250), (_, value) -> values.add(value));
      assertThat(values).containsExactly(toBytes(-2), toBytes(-100), toBytes(-200));
    }
  }

  @Test
  void restoreReplacesTheEntriesWithThoseOfTheCheckpoint() throws IOException {
    try (RocksKeyValueStore store = openStore("store")) {
      store.write(List.of(createEntry(1)));
      store.createCheckpoint(directory.resolve("checkpoint"));
      store.write(List.of(createEntry(2)));
      store.restoreCheckpoint(directory.resolve("checkpoint"));
    }
    try (KeyValueStore store = openStore("store")) {
      assertThat(store.scanKeys(toBytes(0), toBytes(9), false, 9)).containsExactly(toBytes(1));
    }
  }

  @Test
  void callAfterCloseThrowsTheOwnersError() throws IOException {
    KeyValueStore store = openStore("store");
    store.close();
    assertThatThrownBy(store::sync).hasMessage("store is closed");
  }

  @Test
  void storeWithoutItsCurrentFileIsRefusedAtEveryStart() throws IOException {
    writeTablesAndLog();
    Path current = directory.resolve("store/CURRENT");
    Path saved = Files.move(current, directory.resolve("saved"));
    for (int i = 0; i < 2; i++) {
      assertThatThrownBy(() -> openStore("store")).hasMessageContaining("no file named CURRENT");
    }
    Files.move(saved, current);
    assertThat(countKeys("store")).isEqualTo(4);
  }

  @Test
  void noShortenedManifestLeavesAGapInTheWrites() throws IOException {
    writeTablesAndLog();
    Path manifest = findManifest("store");
    byte[] bytes = Files.readAllBytes(manifest);
    int refusalCount = 0;
    for (int length = 0; length < bytes.length; length += 7) {
      Path copy = Files.createDirectory(directory.resolve("copy-" + length));
      for (Path file : MoreFiles.listFiles(directory.resolve("store"))) {
        Files.copy(file, copy.resolve(file.getFileName()));
      }
      Files.write(copy.resolve(manifest.getFileName()), Arrays.copyOf(bytes, length));
      try {
        assertThat(countKeys("copy-" + length)).as("length %d", length).isEqualTo(4);
      } catch (IOException _) {
        refusalCount++;
      }
    }
    assertThat(refusalCount).isPositive();
    assertThat(countKeys("store")).isEqualTo(4);
  }

  @Test
  void noShortenedManifestPassesForACheckpoint() throws IOException {
    writeTablesAndLog();
    try (RocksKeyValueStore store = openStore("store")) {
      store.createCheckpoint(directory.resolve("checkpoint"));
      Path manifest = findManifest("checkpoint");
      byte[] bytes = Files.readAllBytes(manifest);
      for (int length = 0; length < bytes.length; length += 7) {
        Files.write(manifest, Arrays.copyOf(bytes, length));
        try {
          store.restoreCheckpoint(directory.resolve("checkpoint"));
        } catch (IOException e) {
          assertThat(e).hasMessageContaining("is corrupt");
        }
        assertThat(store.scanKeys(toBytes(0), toBytes(9), false, 9)).hasSize(4);
      }
    }
  }

  /** Leaves two keys in table files, and two in the write-ahead log. */
  private void writeTablesAndLog() throws IOException {
    try (RocksKeyValueStore store = openStore("store")) {
      for (int key = 1; key <= 4; key++) {
        store.write(List.of(createEntry(key)));
        if (key <= 2) {
          store.createCheckpoint(directory.resolve("flush-" + key));
        }
      }
    }
  }

  private Path findManifest(String name) throws IOException {
    return directory
        .resolve(name)
        .resolve(Files.readString(directory.resolve(name).resolve("CURRENT")).strip());
  }

  private int countKeys(String name) throws IOException {
    try (KeyValueStore store = openStore(name)) {
      return store.scanKeys(toBytes(0), toBytes(9), false, 9).size();
    }
  }

  private RocksKeyValueStore openStore(String name) throws IOException {
    return new RocksKeyValueStore(
        directory.resolve(name),
        new RocksKeyValueStore.Settings(
            true, _ -> {}, _ -> {}, () -> new IllegalStateException(name + " is closed")));
  }

  private static KeyValueStore.Entry createEntry(int key) {
    return new KeyValueStore.Entry(toBytes(key), toBytes(-key));
  }

  private static byte[] toBytes(int value) {
    return new byte[] {(byte) value};
  }
}

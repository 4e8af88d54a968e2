package io.docfed.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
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

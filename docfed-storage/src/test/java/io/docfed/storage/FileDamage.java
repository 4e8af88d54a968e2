package io.docfed.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** The faults that a test applies to each file of a node's directory in turn. */
public enum FileDamage {
  REMOVE,
  TRUNCATE,
  FLIP_BIT;

  /** Returns the relative paths of the files, without those that RocksDB never reads. */
  public static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files
          .filter(Files::isRegularFile)
          .filter(file -> !file.getFileName().toString().matches("LOG.*|LOCK|OPTIONS-.*"))
          .map(directory::relativize)
          .sorted()
          .toList();
    }
  }

  /** Replaces the file, so that other links to it stay intact. */
  public void applyTo(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    Files.delete(file);
    if (this == TRUNCATE || (this == FLIP_BIT && bytes.length == 0)) {
      Files.write(file, Arrays.copyOf(bytes, bytes.length / 2));
    } else if (this == FLIP_BIT) {
      bytes[bytes.length / 4] ^= 1;
      Files.write(file, bytes);
    }
  }
}

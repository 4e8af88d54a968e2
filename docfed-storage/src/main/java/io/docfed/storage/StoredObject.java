package io.docfed.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;

/** The address of one object, which need not exist. */
public record StoredObject(ObjectStorage storage, String name) {
  public static StoredObject ofFile(Path file) {
    return new StoredObject(
        new DirectoryStorage(file.toAbsolutePath().resolveSibling("")),
        file.getFileName().toString());
  }

  public boolean exists() throws IOException {
    return storage.containsObject(name);
  }

  public InputStream openInput() throws IOException {
    return storage.openObject(name);
  }

  public byte[] readBytes() throws IOException {
    try (InputStream input = openInput()) {
      return input.readAllBytes();
    }
  }

  public String readString() throws IOException {
    return new String(readBytes(), UTF_8);
  }

  /** See {@link ObjectStorage#writeObject}. */
  public void writeContent(ObjectStorage.ContentWriter writer) throws IOException {
    storage.writeObject(name, writer);
  }

  public void writeString(String content) throws IOException {
    writeContent(output -> output.write(content.getBytes(UTF_8)));
  }

  @Override
  public String toString() {
    return storage.formatLocation(name);
  }
}

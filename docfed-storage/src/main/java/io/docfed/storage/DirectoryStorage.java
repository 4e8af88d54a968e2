package io.docfed.storage;

import com.google.common.io.MoreFiles;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Objects as the files of a directory, which only their owner can read. */
public record DirectoryStorage(Path root) implements ObjectStorage {
  @Override
  public String formatLocation(String name) {
    return root.resolve(name).toString();
  }

  @Override
  public void writeObject(String name, ContentWriter writer) throws IOException {
    DurableFiles.replaceFile(
        root.resolve(name),
        temporary -> {
          try (OutputStream output = new FileOutputStream(temporary.toFile())) {
            writer.writeTo(output);
          }
        });
  }

  @Override
  public boolean tryCreateEmptyObject(String name) throws IOException {
    Path file = root.resolve(name).toAbsolutePath();
    DurableFiles.createPrivateDirectory(file.resolveSibling(""));
    try {
      Files.createFile(file);
      return true;
    } catch (FileAlreadyExistsException _) {
      return false;
    }
  }

  @Override
  public InputStream openObject(String name) throws IOException {
    return Files.newInputStream(root.resolve(name));
  }

  @Override
  public boolean containsObject(String name) {
    return Files.exists(root.resolve(name));
  }

  @Override
  public List<String> listNames(String directory) throws IOException {
    Path path = root.resolve(directory);
    return Files.notExists(path) || (!directory.isEmpty() && Files.isRegularFile(path))
        ? List.of()
        : MoreFiles.listFiles(path).stream()
            .map(file -> file.getFileName().toString())
            .sorted()
            .toList();
  }

  @Override
  public ObjectStorage resolveDirectory(String directory) {
    return new DirectoryStorage(root.resolve(directory));
  }

  @Override
  public void deleteObject(String name) throws IOException {
    Files.deleteIfExists(root.resolve(name));
  }
}

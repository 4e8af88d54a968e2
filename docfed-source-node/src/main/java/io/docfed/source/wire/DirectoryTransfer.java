package io.docfed.source.wire;

import static java.util.Objects.requireNonNull;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.rpc.ResponseStream;
import io.docfed.rpc.ServerCall;
import io.docfed.storage.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.Stream;

/** Copies a directory over a stream. Each item is a file's relative path and its next bytes. */
public final class DirectoryTransfer {
  private static final int CHUNK_BYTES = 256 << 10;

  private DirectoryTransfer() {}

  /** Sends every file below the directory, none of which may change meanwhile. */
  public static void sendFiles(Path directory, ServerCall call)
      throws IOException, InterruptedException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        sendFile(file, directory.relativize(file).toString(), call);
      }
    }
  }

  private static void sendFile(Path file, String name, ServerCall call)
      throws IOException, InterruptedException {
    try (InputStream input = Files.newInputStream(file)) {
      int byteCount;
      do {
        ByteWriter item = new ByteWriter(CHUNK_BYTES + 1024);
        item.writeString(name);
        byteCount = input.readNBytes(item.reserve(CHUNK_BYTES), item.size(), CHUNK_BYTES);
        item.setSize(item.size() + byteCount);
        call.sendItem(item.toByteArray());
      } while (byteCount == CHUNK_BYTES);
    }
  }

  /** Writes the stream's files durably into a new directory. */
  public static void receiveFiles(ResponseStream stream, Path directory)
      throws IOException, InterruptedException {
    for (byte[] item = stream.readItem(); item != null; item = stream.readItem()) {
      ByteReader input = new ByteReader(item);
      Path file = directory.resolve(input.readString());
      Files.createDirectories(requireNonNull(file.getParent()));
      try (OutputStream output =
          Files.newOutputStream(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
        output.write(item, input.getPosition(), input.remaining());
      }
    }
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.toList()) {
        DurableFiles.syncFile(path);
      }
    }
  }
}

package io.docfed.storage;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.NoSuchFileException;
import java.util.List;

/**
 * Named objects, each of which is visible only once it is complete and durable. A slash in a name
 * separates directories. Thread-safe.
 */
public interface ObjectStorage extends Closeable {
  /** Produces an object's content. It may close the stream. */
  interface ContentWriter {
    void writeTo(OutputStream output) throws IOException;
  }

  /** Returns the path or the URL of an object, or of the storage for "", for messages. */
  String formatLocation(String name);

  /** Creates or replaces the object, unless the writer throws. */
  void writeObject(String name, ContentWriter writer) throws IOException;

  /** Creates an empty object. Of concurrent calls for one name, only one returns true. */
  boolean tryCreateEmptyObject(String name) throws IOException;

  /**
   * Returns the content as a stream.
   *
   * @throws NoSuchFileException if the object does not exist
   */
  InputStream openObject(String name) throws IOException;

  boolean containsObject(String name) throws IOException;

  /** Does nothing if the object does not exist. */
  void deleteObject(String name) throws IOException;

  /**
   * Returns the sorted names of a directory's objects and subdirectories, relative to it.
   *
   * @param directory "" for the root. An absent one is empty
   */
  List<String> listNames(String directory) throws IOException;

  /** Returns a subdirectory as a storage, which is usable until this one is closed. */
  ObjectStorage resolveDirectory(String directory);

  @Override
  default void close() {}
}

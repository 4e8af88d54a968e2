package io.docfed.source.store;

import java.nio.file.Path;

/** The files in a store's own directory. The defaults are those of a store without any. */
public interface FileBackedStore {
  /**
   * Fills a new directory, on the same file system, with files that open as this store after its
   * last write. Large files are shared, not copied. Only a durable embedded store supports this.
   */
  default void linkFiles(Path target) {
    throw new UnsupportedOperationException("the store has no files of its own");
  }

  /** Reads all files of the store's own, and throws if one is damaged. */
  default void verifyFiles() {}

  /**
   * Deletes the files that the store did not list when it opened. Call this once its state is known
   * to be current, because an older state lacks the files of later imports.
   */
  default void deleteQuarantinedFiles() {}
}

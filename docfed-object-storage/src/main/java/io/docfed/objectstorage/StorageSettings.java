package io.docfed.objectstorage;

import io.docfed.storage.DirectoryStorage;
import io.docfed.storage.ObjectStorage;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Where objects are stored. For each null S3 setting, the AWS environment variables and files
 * apply.
 *
 * @param location a directory, or {@code s3://BUCKET/PREFIX}
 * @param s3Profile a profile of the AWS configuration and credentials files
 * @param keyFile see {@link EncryptedStorage}, or null for no encryption
 */
public record StorageSettings(
    String location,
    @Nullable String s3Endpoint,
    @Nullable String s3Region,
    @Nullable String s3Profile,
    @Nullable Path keyFile) {
  public static boolean isUrl(String location) {
    return location.matches("(?s)[A-Za-z][A-Za-z0-9+.-]+:/.*");
  }

  /** Returns the storage without its encryption, which {@link EncryptedStorage} adds. */
  public ObjectStorage openStorage() throws IOException {
    return isUrl(location) ? S3Storage.open(this) : new DirectoryStorage(Path.of(location));
  }
}

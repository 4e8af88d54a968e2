package io.docfed.cli.backup;

import io.docfed.objectstorage.StorageSettings;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a command reaches and decrypts a directory or an {@code s3://} location. */
public final class StorageOptions {
  @Option(
      names = "--s3-endpoint",
      paramLabel = "URL",
      description =
          "The server of an s3:// location. Default: AWS_ENDPOINT_URL, or the profile's endpoint_url.")
  private @Nullable String endpoint;

  @Option(
      names = "--s3-region",
      paramLabel = "REGION",
      description = "Default: AWS_REGION, the profile's region, or us-east-1.")
  private @Nullable String region;

  @Option(
      names = "--s3-profile",
      paramLabel = "NAME",
      description =
          "The AWS profile with the credentials. Default: AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE.")
  private @Nullable String profile;

  @Option(
      names = "--encryption-key-file",
      paramLabel = "FILE",
      description = "The storage's key, as written by `openssl rand -base64 32`.")
  private @Nullable Path keyFile;

  public StorageSettings createSettings(String location) {
    return new StorageSettings(location, endpoint, region, profile, keyFile);
  }
}

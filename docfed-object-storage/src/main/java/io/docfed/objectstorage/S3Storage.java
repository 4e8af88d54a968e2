package io.docfed.objectstorage;

import com.google.common.base.CharMatcher;
import io.docfed.storage.ObjectStorage;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** The objects under one prefix of a bucket. */
final class S3Storage implements ObjectStorage {
  private static final Pattern LOCATION = Pattern.compile("s3://([\\w.-]+)(/.*)?");

  /** Bounds the memory of the parts that all uploads have in flight. */
  private static final int MAX_CONCURRENT_UPLOAD_COUNT = 8;

  /** A bucket with Object Lock refuses a write without a checksum. */
  private static final String EMPTY_MD5 = "1B2M2Y8AsgTpgAmY7PhCfg==";

  private final S3Client client;
  private final Semaphore uploadPermits;
  private final String bucket;

  /** Empty, or ends with a slash. */
  private final String prefix;

  S3Storage(S3Client client, String bucket, String prefix) {
    this(client, new Semaphore(MAX_CONCURRENT_UPLOAD_COUNT, true), bucket, prefix);
  }

  private S3Storage(S3Client client, Semaphore uploadPermits, String bucket, String prefix) {
    this.client = client;
    this.uploadPermits = uploadPermits;
    this.bucket = bucket;
    this.prefix = prefix;
  }

  static S3Storage open(StorageSettings settings) throws IOException {
    Matcher location = LOCATION.matcher(settings.location());
    if (!location.matches()) {
      throw new IOException(
          "the location is %s, expected a directory or s3://BUCKET/PREFIX"
              .formatted(settings.location()));
    }
    try {
      return new S3Storage(
          new S3Clients(settings, ProfileFile.defaultProfileFile(), System::getenv).createClient(),
          location.group(1),
          location.group(2) == null ? "" : toPrefix(location.group(2)));
    } catch (SdkException | IllegalArgumentException e) {
      throw new IOException("the AWS configuration is invalid: " + e.getMessage(), e);
    }
  }

  private static String toPrefix(String directory) {
    String trimmed = CharMatcher.is('/').trimFrom(directory);
    return trimmed.isEmpty() ? "" : trimmed + "/";
  }

  @Override
  public String formatLocation(String name) {
    return CharMatcher.is('/').trimTrailingFrom("s3://" + bucket + "/" + prefix + name);
  }

  private S3Object resolveObject(String name) {
    return new S3Object(client, bucket, prefix + name);
  }

  @Override
  public void writeObject(String name, ContentWriter writer) throws IOException {
    S3Upload upload = new S3Upload(resolveObject(name), uploadPermits);
    try {
      writer.writeTo(upload);
      upload.completeObject();
    } finally {
      upload.abortIfIncomplete();
    }
  }

  @Override
  public boolean tryCreateEmptyObject(String name) throws IOException {
    return resolveObject(name)
        .sendRequest(
            () -> {
              try {
                client.putObject(
                    request ->
                        request
                            .bucket(bucket)
                            .key(prefix + name)
                            .ifNoneMatch("*")
                            .contentMD5(EMPTY_MD5),
                    RequestBody.empty());
                return true;
              } catch (S3Exception e) {
                // 409 reports a concurrent conditional write.
                if (e.statusCode() == 412 || e.statusCode() == 409) {
                  return false;
                }
                throw e;
              }
            });
  }

  @Override
  public InputStream openObject(String name) throws IOException {
    return S3Download.open(resolveObject(name), formatLocation(name));
  }

  @Override
  public boolean containsObject(String name) throws IOException {
    return findObject(name) != null;
  }

  @Override
  public void deleteObject(String name) throws IOException {
    var _ =
        resolveObject(name)
            .sendRequest(
                () -> client.deleteObject(request -> request.bucket(bucket).key(prefix + name)));
  }

  private @Nullable HeadObjectResponse findObject(String name) throws IOException {
    try {
      return client.headObject(request -> request.bucket(bucket).key(prefix + name));
    } catch (SdkException e) {
      if (e instanceof S3Exception refusal && refusal.statusCode() == 404) {
        return null;
      }
      throw resolveObject(name).createError(e);
    }
  }

  @Override
  public List<String> listNames(String directory) throws IOException {
    String start = prefix + toPrefix(directory);
    List<String> keys = new ArrayList<>();
    try {
      for (var page :
          client.listObjectsV2Paginator(
              request -> request.bucket(bucket).prefix(start).delimiter("/"))) {
        page.contents().forEach(object -> keys.add(object.key()));
        page.commonPrefixes().forEach(common -> keys.add(common.prefix()));
      }
    } catch (SdkException e) {
      throw resolveObject(directory).createError(e);
    }
    return keys.stream()
        .map(key -> CharMatcher.is('/').trimTrailingFrom(key.substring(start.length())))
        // Web consoles create an object with a directory's own name.
        .filter(name -> !name.isEmpty())
        .sorted()
        .toList();
  }

  @Override
  public ObjectStorage resolveDirectory(String directory) {
    return new S3Storage(client, uploadPermits, bucket, prefix + toPrefix(directory));
  }

  @Override
  public void close() {
    client.close();
  }
}

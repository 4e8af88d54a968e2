package io.docfed.objectstorage;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Future;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Reads one version of an object in parallel ranges. The client repeats a range that fails, so a
 * lost connection does not end the stream.
 */
final class S3Download extends InputStream {
  /** Small, because some readers need only a file's header. */
  private static final int FIRST_RANGE_BYTES = 256 << 10;

  private static final int RANGE_BYTES = 4 << 20;
  private static final int MAX_CONCURRENT_RANGE_COUNT = 4;

  private final S3Object object;
  private final long byteCount;
  private final String entityTag;
  private final Queue<Future<byte[]>> ranges = new ArrayDeque<>();
  private long requestedByteCount;
  private ByteBuffer current;

  /** Reads the first range, whose response fixes the version, so a small object needs no other. */
  static InputStream open(S3Object object, String location) throws IOException {
    ResponseBytes<GetObjectResponse> first;
    try {
      first =
          object
              .client()
              .getObjectAsBytes(
                  request ->
                      request
                          .bucket(object.bucket())
                          .key(object.key())
                          .range("bytes=0-" + (FIRST_RANGE_BYTES - 1)));
    } catch (SdkException e) {
      int status = e instanceof S3Exception refusal ? refusal.statusCode() : 0;
      if (status == 404) {
        throw new NoSuchFileException(location);
      }
      // An empty object has no first byte.
      if (status == 416) {
        return InputStream.nullInputStream();
      }
      throw object.createError(e);
    }
    byte[] content = first.asByteArrayUnsafe();
    String range = first.response().contentRange();
    // A server may answer a range that covers the whole object without that header.
    Long byteCount =
        range == null
            ? Long.valueOf(content.length)
            : Longs.tryParse(range.substring(range.indexOf('/') + 1));
    if (byteCount == null) {
      throw new IOException(
          "the response for %s has the Content-Range %s, expected a size"
              .formatted(location, range));
    }
    return new S3Download(object, byteCount, first.response().eTag(), content);
  }

  private S3Download(S3Object object, long byteCount, String entityTag, byte[] firstRange) {
    current = ByteBuffer.wrap(firstRange);
    requestedByteCount = firstRange.length;
    this.object = object;
    this.byteCount = byteCount;
    this.entityTag = entityTag;
  }

  @Override
  public int read() throws IOException {
    return tryFillBuffer() ? Byte.toUnsignedInt(current.get()) : -1;
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    if (length > 0 && !tryFillBuffer()) {
      return -1;
    }
    int readCount = Math.min(length, current.remaining());
    current.get(bytes, offset, readCount);
    return readCount;
  }

  /** Returns false at the object's end. */
  private boolean tryFillBuffer() throws IOException {
    if (current.hasRemaining()) {
      return true;
    }

    while (ranges.size() < MAX_CONCURRENT_RANGE_COUNT && requestedByteCount < byteCount) {
      long start = requestedByteCount;
      long end = Math.min(byteCount, start + RANGE_BYTES);
      ranges.add(object.startRequest(() -> fetchRange(start, end)));
      requestedByteCount = end;
    }
    if (ranges.isEmpty()) {
      return false;
    }
    // A failed range stays first, so that no later read skips it.
    current = ByteBuffer.wrap(object.awaitResponse(ranges.element()));
    var _ = ranges.remove();
    return true;
  }

  private byte[] fetchRange(long start, long end) {
    byte[] content =
        object
            .client()
            .getObjectAsBytes(
                request ->
                    request
                        .bucket(object.bucket())
                        .key(object.key())
                        .ifMatch(entityTag)
                        .range("bytes=" + start + "-" + (end - 1)))
            .asByteArrayUnsafe();
    if (content.length != end - start) {
      throw new IllegalStateException(
          "the server sent %d bytes for a range of %d".formatted(content.length, end - start));
    }
    return content;
  }

  @Override
  public void close() {
    ranges.forEach(range -> range.cancel(true));
  }
}

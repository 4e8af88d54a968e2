package io.docfed.objectstorage;

import com.google.common.hash.Hashing;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.CompletedPart;

/** Sends an object in one request, or in parallel parts. Closing it has no effect. */
final class S3Upload extends OutputStream {
  private static final int FIRST_PART_BYTES = 8 << 20;

  /** S3 accepts 10,000 parts, so their size grows. That allows objects of 1.7 TB. */
  private static final int PARTS_PER_SIZE = 250;

  private final S3Object object;
  private final Semaphore permits;
  private final List<Future<CompletedPart>> parts = new ArrayList<>();
  private final List<CompletedPart> completedParts = new ArrayList<>();
  private byte[] buffer = new byte[0];
  private int bufferedByteCount;
  private @Nullable String uploadId;

  S3Upload(S3Object object, Semaphore permits) {
    this.object = object;
    this.permits = permits;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value});
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    for (int index = offset; index < offset + length; ) {
      if (bufferedByteCount == getPartBytes()) {
        startPart();
      }
      int byteCount = Math.min(offset + length - index, getPartBytes() - bufferedByteCount);
      int neededBytes = bufferedByteCount + byteCount;
      if (neededBytes > buffer.length) {
        buffer =
            Arrays.copyOf(
                buffer,
                parts.isEmpty() ? Math.min(2 * neededBytes, getPartBytes()) : getPartBytes());
      }
      System.arraycopy(bytes, index, buffer, bufferedByteCount, byteCount);
      bufferedByteCount = neededBytes;
      index += byteCount;
    }
  }

  private int getPartBytes() {
    return FIRST_PART_BYTES * (1 + parts.size() / PARTS_PER_SIZE);
  }

  private void startPart() throws IOException {
    if (uploadId == null) {
      uploadId =
          object
              .sendRequest(
                  () ->
                      object
                          .client()
                          .createMultipartUpload(
                              request -> request.bucket(object.bucket()).key(object.key())))
              .uploadId();
    }
    collectParts(false);
    String id = uploadId;
    byte[] content = buffer;
    int byteCount = bufferedByteCount;
    int number = parts.size() + 1;
    permits.acquireUninterruptibly();
    parts.add(object.startRequest(() -> uploadPart(id, number, content, byteCount)));
    buffer = new byte[0];
    bufferedByteCount = 0;
  }

  private CompletedPart uploadPart(String id, int number, byte[] content, int byteCount) {
    try {
      String tag =
          object
              .client()
              .uploadPart(
                  request ->
                      request
                          .bucket(object.bucket())
                          .key(object.key())
                          .uploadId(id)
                          .partNumber(number)
                          .contentMD5(computeMd5(content, byteCount)),
                  createBody(content, byteCount))
              .eTag();
      return CompletedPart.builder().partNumber(number).eTag(tag).build();
    } finally {
      permits.release();
    }
  }

  /** Throws if a part has failed. */
  private void collectParts(boolean waitsForAll) throws IOException {
    while (completedParts.size() < parts.size()
        && (waitsForAll || parts.get(completedParts.size()).isDone())) {
      completedParts.add(object.awaitResponse(parts.get(completedParts.size())));
    }
  }

  /** Makes the object visible. */
  void completeObject() throws IOException {
    if (uploadId != null) {
      startPart();
      collectParts(true);
    }
    var _ =
        object.sendRequest(
            () ->
                uploadId == null
                    ? object
                        .client()
                        .putObject(
                            request ->
                                request
                                    .bucket(object.bucket())
                                    .key(object.key())
                                    .contentMD5(computeMd5(buffer, bufferedByteCount)),
                            createBody(buffer, bufferedByteCount))
                    : object
                        .client()
                        .completeMultipartUpload(
                            request ->
                                request
                                    .bucket(object.bucket())
                                    .key(object.key())
                                    .uploadId(uploadId)
                                    .multipartUpload(upload -> upload.parts(completedParts))));
    uploadId = null;
  }

  /** Frees the parts of an upload that has failed. */
  void abortIfIncomplete() {
    if (uploadId == null) {
      return;
    }
    try {
      collectParts(true);
    } catch (IOException _) {
      // The caller reports the first failure.
    }
    try {
      object
          .client()
          .abortMultipartUpload(
              request -> request.bucket(object.bucket()).key(object.key()).uploadId(uploadId));
    } catch (SdkException _) {
      // The parts stay invisible, until the bucket's lifecycle rule deletes them.
    }
  }

  private static RequestBody createBody(byte[] content, int byteCount) {
    return RequestBody.fromContentProvider(
        () -> new ByteArrayInputStream(content, 0, byteCount),
        byteCount,
        "application/octet-stream");
  }

  @SuppressWarnings("deprecation") // The protocol specifies MD5.
  private static String computeMd5(byte[] content, int byteCount) {
    return Base64.getEncoder()
        .encodeToString(Hashing.md5().hashBytes(content, 0, byteCount).asBytes());
  }
}

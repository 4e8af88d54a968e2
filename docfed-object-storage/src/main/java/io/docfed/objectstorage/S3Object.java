package io.docfed.objectstorage;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;

/** One key of a bucket. Reports the failures of its requests as {@link IOException}s. */
record S3Object(S3Client client, String bucket, String key) {
  <T> T sendRequest(Supplier<T> request) throws IOException {
    try {
      return request.get();
    } catch (SdkException e) {
      throw createError(e);
    }
  }

  <T> Future<T> startRequest(Supplier<T> request) {
    FutureTask<T> task = new FutureTask<>(request::get);
    Thread.ofPlatform().name("s3-part").daemon().start(task);
    return task;
  }

  <T> T awaitResponse(Future<T> response) throws IOException {
    try {
      return response.get();
    } catch (ExecutionException e) {
      throw createError(e.getCause() == null ? e : e.getCause());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the transfer of " + key + " was interrupted");
    }
  }

  IOException createError(Throwable cause) {
    return new IOException(
        "the request for s3://%s/%s has failed: %s".formatted(bucket, key, cause.getMessage()),
        cause);
  }
}

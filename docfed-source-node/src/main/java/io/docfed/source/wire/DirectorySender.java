package io.docfed.source.wire;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.rpc.Routes;
import io.docfed.rpc.ServerCall;
import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Offers directories to {@link DirectoryReceiver}s. A stream carries the list of files, and keeps
 * them available until the receiver ends it. Each range is a call of its own, so the disk gets
 * several reads at once, and several threads compress. Thread-safe.
 */
public final class DirectorySender {
  /** Request: the offer's id, a file's index, an offset and a length. Response: those bytes. */
  static final int READ_METHOD = 420;

  /** The machine of a receiver that has died closes no connection. */
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(5);

  /** Platform threads, because a read from disk would block the carrier of a virtual one. */
  private static final Executor READERS =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("copy-reader-", 0).factory());

  private record Offer(List<Path> files, AtomicLong readCount) {}

  private final Map<Long, Offer> offersById = new ConcurrentHashMap<>();

  public void addRoutes(Routes routes) {
    routes.addInline(READ_METHOD, call -> READERS.execute(() -> call.runHandler(this::sendRange)));
  }

  /** Returns the bytes of the files below path. One that is deleted meanwhile counts as empty. */
  public static long sumFileBytes(Path path) {
    File[] children = path.toFile().listFiles();
    return children == null
        ? path.toFile().length()
        : Stream.of(children).mapToLong(child -> sumFileBytes(child.toPath())).sum();
  }

  /** Returns once the receiver has finished. No file below the directory may change meanwhile. */
  public void offerFiles(Path directory, ServerCall call) throws IOException, InterruptedException {
    Offer offer;
    try (Stream<Path> paths = Files.walk(directory)) {
      offer = new Offer(paths.filter(Files::isRegularFile).toList(), new AtomicLong());
    }
    long id = ThreadLocalRandom.current().nextLong();
    ByteWriter listing = new ByteWriter();
    listing.writeSignedVarLong(id);
    for (Path file : offer.files()) {
      listing.writeString(directory.relativize(file).toString());
      listing.writeVarLong(Files.size(file));
    }
    CountDownLatch end = new CountDownLatch(1);
    call.getDeadline().addCancelListener(end::countDown);
    offersById.put(id, offer);
    try {
      call.sendItem(listing.toByteArray());
      long lastReadCount = -1;
      while (lastReadCount != offer.readCount().get()) {
        lastReadCount = offer.readCount().get();
        if (end.await(IDLE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)) {
          return;
        }
      }
    } finally {
      offersById.remove(id);
    }
  }

  private void sendRange(ServerCall call) throws IOException {
    ByteReader input = new ByteReader(call.getPayload());
    Offer offer = offersById.get(input.readSignedVarLong());
    if (offer == null) {
      throw createEndedError();
    }
    offer.readCount().incrementAndGet();
    try (RandomAccessFile file =
        new RandomAccessFile(offer.files().get((int) input.readVarLong()).toFile(), "r")) {
      file.seek(input.readVarLong());
      byte[] bytes = new byte[(int) input.readVarLong()];
      file.readFully(bytes);
      call.respond(bytes);
    } catch (FileNotFoundException _) {
      throw createEndedError();
    }
  }

  private static DocfedException createEndedError() {
    return new DocfedException(
        ErrorCode.SOURCE_UNREACHABLE, "the files of this copy are no longer offered");
  }
}

package io.docfed.benchmark.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.docfed.benchmark.check.AnswerChecker;
import io.docfed.benchmark.check.WrongAnswerException;
import io.docfed.benchmark.report.Completion;
import io.docfed.benchmark.report.Outcome;
import io.docfed.benchmark.report.RunRecorder;
import io.docfed.benchmark.report.RunReport;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.SocketTimeoutException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * Fetches and checks whole 500,000-item dossiers, each on its own thread and in constant memory, so
 * that checking one never delays the reading of a search's answer.
 */
final class HugeFetcher implements AutoCloseable {
  private static final long FAILURE_BACKOFF_NANOS = 100_000_000;

  private final Workload workload;
  private final RunRecorder recorder;
  private final BlockingClient client;
  private final long[] hugeIds;
  private final ExecutorService executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("huge-fetch-", 0).daemon().factory());

  /** Starts the fetches, which continue until the recorder's end time. */
  HugeFetcher(Workload workload, RunRecorder recorder) {
    this.workload = workload;
    this.recorder = recorder;
    client = new BlockingClient(workload.target(), workload.settings().timeout());
    hugeIds = workload.data().listHugeIds();
    LoadSettings.HugeFetches settings = workload.settings().hugeFetches();
    if (settings.rate() > 0) {
      executor.execute(() -> scheduleFetches((long) (1e9 / settings.rate())));
    }
    for (int reader = 0; reader < settings.readerCount(); reader++) {
      executor.execute(() -> readContinuously("huge_reader", Double.POSITIVE_INFINITY));
    }
    for (int reader = 0; reader < settings.slowReaderCount(); reader++) {
      executor.execute(() -> readContinuously("huge_slow_reader", settings.slowBytesPerSecond()));
    }
  }

  /** Waits for the fetches in progress. */
  @Override
  public void close() {
    executor.close();
  }

  private void scheduleFetches(long intervalNanos) {
    try (ExecutorService fetches =
        Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory())) {
      for (long time = recorder.getStartTime() + intervalNanos / 2;
          time - recorder.getEndTime() < 0;
          time += intervalNanos) {
        long scheduledTime = time;
        sleepUntil(scheduledTime);
        fetches.execute(
            () -> {
              long deadline = scheduledTime + workload.settings().timeout().toNanos();
              Completion completion =
                  fetchDossier(
                      RunReport.HUGE_FETCH_SERIES,
                      scheduledTime,
                      deadline,
                      Double.POSITIVE_INFINITY);
              recorder.recordRequest(
                  RunReport.HUGE_FETCH_SERIES, scheduledTime, System.nanoTime(), completion);
            });
      }
    }
  }

  /** The fetch that the end of the run interrupts is not recorded. */
  private void readContinuously(String seriesName, double bytesPerSecond) {
    for (long start = System.nanoTime();
        start - recorder.getEndTime() < 0;
        start = System.nanoTime()) {
      Completion completion =
          fetchDossier(seriesName, start, recorder.getEndTime(), bytesPerSecond);
      long now = System.nanoTime();
      if (now - recorder.getEndTime() < 0 || completion.outcome() == Outcome.WRONG) {
        recorder.recordRequest(seriesName, start, now, completion);
      }
      if (completion.outcome() != Outcome.OK) {
        sleepUntil(now + FAILURE_BACKOFF_NANOS);
      }
    }
  }

  private Completion fetchDossier(
      String seriesName, long scheduledTime, long deadline, double bytesPerSecond) {
    long id = hugeIds[ThreadLocalRandom.current().nextInt(hugeIds.length)];
    HttpURLConnection connection = null;
    try {
      connection =
          client.connectToLiveMediator(
              "/v1/documents/dossiers/" + id, workload.settings().compression());
      if (connection.getResponseCode() != 200) {
        BlockingClient.Response response = BlockingClient.readResponse(connection);
        return Completion.ofErrorStatus(response.status(), new String(response.body(), UTF_8));
      }
      try (PacedInput input =
          new PacedInput(
              Compression.decodeBody(connection.getContentEncoding(), connection.getInputStream()),
              deadline,
              bytesPerSecond,
              () ->
                  recorder.recordRequest(
                      seriesName + "_start",
                      scheduledTime,
                      System.nanoTime(),
                      Completion.ofSuccess(0, 0)))) {
        new AnswerChecker(workload.data()).checkDossier(id, input);
        return Completion.ofSuccess(1, input.byteCount);
      }
    } catch (WrongAnswerException e) {
      return Completion.ofMiss(Outcome.WRONG, String.valueOf(e.getMessage()));
    } catch (IOException | UncheckedIOException e) {
      boolean isLate =
          e instanceof SocketTimeoutException || e.getCause() instanceof SocketTimeoutException;
      return Completion.ofMiss(isLate ? Outcome.LATE : Outcome.DISCONNECTED, e.toString());
    } finally {
      if (connection != null) {
        connection.disconnect();
      }
    }
  }

  static void sleepUntil(long time) {
    while (time - System.nanoTime() > 0) {
      LockSupport.parkNanos(time - System.nanoTime());
    }
  }

  /** Limits a body's rate and duration, and reports its first byte. */
  private static final class PacedInput extends FilterInputStream {
    private final long startTime = System.nanoTime();
    private final long deadlineNanos;
    private final double bytesPerSecond;
    private final Runnable firstByteListener;
    private long byteCount;

    PacedInput(
        InputStream input, long deadlineNanos, double bytesPerSecond, Runnable firstByteListener) {
      super(input);
      this.deadlineNanos = deadlineNanos;
      this.bytesPerSecond = bytesPerSecond;
      this.firstByteListener = firstByteListener;
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      sleepUntil(
          startTime
              + Math.min(deadlineNanos - startTime, (long) (byteCount * 1e9 / bytesPerSecond)));
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new SocketTimeoutException("the deadline passed after " + byteCount + " bytes");
      }
      int count = in.read(bytes, offset, length);
      if (count > 0 && byteCount == 0) {
        firstByteListener.run();
      }
      byteCount += Math.max(0, count);
      return count;
    }
  }
}

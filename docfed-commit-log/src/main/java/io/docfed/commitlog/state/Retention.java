package io.docfed.commitlog.state;

import io.docfed.commitlog.CommitLog;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import java.util.ArrayList;
import java.util.List;

/**
 * Tracks what has aged out, from samples of the log's progress.
 *
 * @param expired the newest sample that is older than the retention time. Its number is the horizon
 * @param recent the later samples, oldest first
 */
record Retention(Sample expired, List<Sample> recent) {
  static final Retention INITIAL = new Retention(new Sample(0, 0, 0), List.of());
  private static final long SAMPLE_INTERVAL_MILLIS = 30_000;

  /** The margin covers the time from a snapshot read to the query's first subquery. */
  private static final long RETENTION_MILLIS =
      CommitLog.SNAPSHOT_RETENTION.toMillis() + SAMPLE_INTERVAL_MILLIS;

  /** A commit that was visible, and the epoch, at a time of the log's clock. */
  record Sample(long logMillis, long number, long epoch) {
    void write(ByteWriter output) {
      output.writeVarLong(logMillis);
      output.writeVarLong(number);
      output.writeVarLong(epoch);
    }

    static Sample read(ByteReader input) {
      return new Sample(input.readVarLong(), input.readVarLong(), input.readVarLong());
    }
  }

  Retention advance(Sample now) {
    if (!recent.isEmpty()
        && now.logMillis() - recent.getLast().logMillis() < SAMPLE_INTERVAL_MILLIS) {
      return this;
    }
    List<Sample> samples = new ArrayList<>(recent);
    samples.add(now);
    Sample newestExpired = expired;
    while (now.logMillis() - samples.getFirst().logMillis() >= RETENTION_MILLIS) {
      newestExpired = samples.removeFirst();
    }
    return new Retention(newestExpired, List.copyOf(samples));
  }

  void write(ByteWriter output) {
    expired.write(output);
    Codecs.writeList(output, recent, Sample::write);
  }

  static Retention read(ByteReader input) {
    return new Retention(Sample.read(input), Codecs.readList(input, Sample::read));
  }
}

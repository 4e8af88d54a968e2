package io.docfed.source.capture;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.change.RowKey;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;

/** Follows a live source's database into a map, for the tests of a {@link CaptureProvider}. */
public class HeapMirror implements AutoCloseable {
  /** The mirror at the end of a transaction. */
  public record Checkpoint(byte[] position, NavigableMap<RowKey, CapturedRow> rows) {}

  /** The delivered barriers, except those of {@link #passBarrier}. */
  public final List<String> tokens = new ArrayList<>();

  private final long clusterId = ThreadLocalRandom.current().nextLong();
  private final NavigableMap<RowKey, CapturedRow> rows = new TreeMap<>();
  private Schema schema;
  private OwnerDatabase database;
  private ChangeStream stream;
  private byte[] position;

  /** Uses the source from the next load or resumption on. */
  public final void setSource(String federationYaml, String sourceName) {
    Federation federation = FederationLoader.parse(federationYaml);
    schema = federation.getSchema();
    database = CaptureProvider.forSource(federation, federation.findSource(sourceName));
  }

  public Schema getSchema() {
    return schema;
  }

  public OwnerDatabase getDatabase() {
    return database;
  }

  public ChangeStream getStream() {
    return stream;
  }

  public void load() {
    close();
    rows.clear();
    stream = database.createStream(clusterId, Deadline.createUnlimited());
    for (boolean hasNext = true; hasNext; ) {
      hasNext = stream.scanNextRange(rows::put);
    }
    passBarrier();
  }

  /** Continues at the last position with a new stream. */
  public void resume() {
    close();
    stream = database.resumeStream(clusterId, position, Deadline.createUnlimited());
  }

  public Checkpoint createCheckpoint() {
    return new Checkpoint(position, new TreeMap<>(rows));
  }

  /** Continues as if the later commits had been lost. */
  public void resumeAt(Checkpoint checkpoint) {
    position = checkpoint.position();
    rows.clear();
    rows.putAll(checkpoint.rows());
    resume();
  }

  public void passBarrier() {
    String token = UUID.randomUUID().toString();
    stream.emitBarrier(token);
    Deadline deadline = Deadline.after(Duration.ofMinutes(2));
    for (ChangeEvent event = null;
        !(event instanceof ChangeEvent.Commit && tokens.remove(token)); ) {
      deadline.check();
      event = applyNextEvent();
    }
    stream.verifyContinuity();
  }

  /** Returns the event, or null if none arrives within 50 ms. */
  public ChangeEvent applyNextEvent() {
    ChangeEvent event = stream.pollEvent(Duration.ofMillis(50));
    switch (event) {
      case null -> {}
      case ChangeEvent.Upsert upsert -> rows.put(upsert.key(), upsert.row());
      case ChangeEvent.Delete delete -> rows.remove(delete.key());
      case ChangeEvent.DeleteItems delete ->
          rows.keySet()
              .removeIf(
                  key ->
                      key.fragmentIndex() == delete.fragmentIndex()
                          && delete.id().equals(key.id()));
      case ChangeEvent.Truncate truncate ->
          rows.keySet().removeIf(key -> key.fragmentIndex() == truncate.fragmentIndex());
      case ChangeEvent.Barrier barrier -> tokens.add(barrier.token());
      case ChangeEvent.Commit commit -> position = commit.position();
    }
    return event;
  }

  /** Passes a barrier, and returns {@link #listRows}. */
  public List<String> readMirror() {
    passBarrier();
    return listRows();
  }

  /** Returns each row as its id and values, separated by a vertical bar. */
  public List<String> listRows() {
    return rows.entrySet().stream()
        .map(entry -> formatRow(entry.getKey(), entry.getValue()))
        .toList();
  }

  public String formatRow(RowKey key, CapturedRow row) {
    StringJoiner line =
        new StringJoiner("|").add(key.id() == null ? "invalid" : key.id().toString());
    for (Field field : schema.getFragment(key.fragmentIndex()).fields()) {
      if (!field.equals(Schema.VERSION_FIELD)) {
        line.add(
            row.isKnown(field)
                ? String.valueOf(field.type().toSqlValue(row.values().get(field)))
                : "invalid");
      }
    }
    return line.toString();
  }

  /** Asserts that the stream, and a resumed one, demand a resynchronization, and runs it. */
  public void assertDiscontinuity(String reason) {
    assertThatThrownBy(this::passBarrier)
        .isInstanceOf(ContinuityException.class)
        .hasMessageContaining(reason);
    assertResumptionFails("");
  }

  public void assertResumptionFails(String reason) {
    assertThatThrownBy(
            () -> {
              resume();
              passBarrier();
            })
        .isInstanceOf(ContinuityException.class)
        .hasMessageContaining(reason);
    load();
  }

  @Override
  public void close() {
    if (stream != null) {
      stream.close();
      stream = null;
    }
  }
}

package io.docfed.benchmark.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.docfed.benchmark.customs.CustomsGenerator;
import io.docfed.benchmark.workload.Amendment;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Every amendment that the benchmark has sent to one cluster, and its outcome. An amendment is
 * appended to the file before it is sent, so that a later run knows the cluster's data without
 * trusting the cluster's reads, even after this run is killed. Thread-safe.
 */
public final class AmendmentJournal implements Closeable {
  private static final int FORMAT_VERSION = 1;

  /** What is known about an amendment's outcome. */
  public enum State {
    UNKNOWN,
    COMMITTED,
    ABORTED
  }

  /**
   * One line of the file; the last line about an amendment holds. The numbers are 0 unless
   * committed.
   */
  public record Entry(Amendment amendment, State state, long snapshot, long version) {}

  private record FileHeader(int formatVersion, long seed, long dossierCount) {}

  private final OutputStream output;
  private final Map<String, Amendment> unknownAmendments = new LinkedHashMap<>();
  private final List<Entry> commits = new ArrayList<>();
  private long lastUsedId;
  private volatile long lastSnapshot;

  /** Loads the file if it exists. Without a file, the journal lasts for this process only. */
  public AmendmentJournal(CustomsGenerator data, @Nullable Path file) throws IOException {
    lastUsedId = data.getDossierCount();
    FileHeader header = new FileHeader(FORMAT_VERSION, data.getSeed(), data.getDossierCount());
    boolean exists = file != null && Files.exists(file) && Files.size(file) > 0;
    if (file != null && exists) {
      loadEntries(file, header);
    }
    output =
        file == null
            ? OutputStream.nullOutputStream()
            : Files.newOutputStream(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    if (!exists) {
      appendLine(header);
    }
  }

  public void recordSending(Amendment amendment) {
    recordEntry(new Entry(amendment, State.UNKNOWN, 0, 0));
  }

  /** Records the body of a 200 response. */
  public void recordCommit(Amendment amendment, JsonNode body) {
    if (!body.path("status").asText().equals("committed")
        || !body.path("snapshot").isIntegralNumber()
        || !body.path("version").isIntegralNumber()) {
      throw new WrongAnswerException("not a commit response: %s", body);
    }
    recordEntry(
        new Entry(
            amendment,
            State.COMMITTED,
            body.path("snapshot").asLong(),
            body.path("version").asLong()));
  }

  /** Every dossier of an import has its snapshot as the version. */
  public void recordImport(Amendment imported, long snapshot) {
    recordEntry(new Entry(imported, State.COMMITTED, snapshot, snapshot));
  }

  public void recordAbort(Amendment amendment) {
    recordEntry(new Entry(amendment, State.ABORTED, 0, 0));
  }

  public synchronized List<Amendment> listUnknownAmendments() {
    return List.copyOf(unknownAmendments.values());
  }

  public synchronized List<Entry> listCommits() {
    return List.copyOf(commits);
  }

  /** Returns the highest id that was generated, or that an amendment tried to create. */
  public synchronized long getLastUsedId() {
    return lastUsedId;
  }

  /** Returns the highest acknowledged snapshot, which every query sent from now on must include. */
  public long getLastSnapshot() {
    return lastSnapshot;
  }

  @Override
  public void close() throws IOException {
    output.close();
  }

  private void loadEntries(Path file, FileHeader expectedHeader) throws IOException {
    try (var lines = Files.newBufferedReader(file)) {
      FileHeader header = Json.MAPPER.readValue(lines.readLine(), FileHeader.class);
      if (!header.equals(expectedHeader)) {
        throw new IOException(
            "the amendment journal " + file + " is for " + header + ", not " + expectedHeader);
      }
      Json.MAPPER
          .readerFor(Entry.class)
          .<Entry>readValues(lines)
          .readAll()
          .forEach(this::applyEntry);
    }
  }

  private synchronized void recordEntry(Entry entry) {
    appendLine(entry);
    applyEntry(entry);
  }

  private synchronized void applyEntry(Entry entry) {
    Amendment amendment = entry.amendment();
    lastUsedId = Math.max(lastUsedId, amendment.computeLastId());
    if (entry.state() == State.UNKNOWN) {
      unknownAmendments.put(amendment.amendmentId(), amendment);
    } else if (unknownAmendments.remove(amendment.amendmentId()) != null
        && entry.state() == State.COMMITTED) {
      commits.add(entry);
      if (entry.snapshot() > lastSnapshot) {
        lastSnapshot = entry.snapshot();
      }
    }
  }

  private void appendLine(Object value) {
    try {
      output.write((Json.MAPPER.writeValueAsString(value) + "\n").getBytes(UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot append " + value + " to the amendment journal", e);
    }
  }
}

package io.docfed.benchmark.report;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.SequenceWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import io.docfed.benchmark.check.Json;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A file with one JSON line for each correct search of the measured periods. Thread-safe. */
public final class SearchTrace implements Closeable {
  private static final byte[] STATS_KEY = "\"stats\":".getBytes(StandardCharsets.UTF_8);
  private static final ObjectReader STATS_READER =
      Json.MAPPER.readerFor(Stats.class).without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  private final SequenceWriter writer;

  /**
   * One search.
   *
   * @param epochMs when it was scheduled
   * @param sendDelayMs the part of {@code latencyMs} before the driver sent it
   */
  public record Entry(
      long epochMs,
      String searchClass,
      String mediator,
      double latencyMs,
      double sendDelayMs,
      long responseBytes,
      Stats stats) {}

  /** The mediator's account of a search. */
  public record Stats(
      double elapsedMs,
      long subqueryCount,
      Map<String, Double> waitsMs,
      @Nullable String slowestShard) {
    public Stats {
      // The field is withheld under a row policy.
      waitsMs = Objects.requireNonNullElse(waitsMs, Map.of());
    }
  }

  public SearchTrace(Path file) throws IOException {
    writer =
        Json.MAPPER
            .writer()
            .without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
            .withRootValueSeparator("\n")
            .writeValues(new BufferedOutputStream(Files.newOutputStream(file)));
  }

  public static List<Entry> readEntries(Path file) throws IOException {
    try (MappingIterator<Entry> entries =
        Json.MAPPER.readerFor(Entry.class).readValues(file.toFile())) {
      return entries.readAll();
    }
  }

  /** Reads the last field of a checked answer, which is in the first {@code length} bytes. */
  public static Stats readStats(byte[] bytes, int length) {
    int end = length;
    while (!Arrays.equals(bytes, end - STATS_KEY.length, end, STATS_KEY, 0, STATS_KEY.length)) {
      end--;
    }
    try {
      return STATS_READER.readValue(bytes, end, length - end);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public synchronized void writeEntry(Entry entry) {
    try {
      writer.write(entry);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    writer.close();
  }
}

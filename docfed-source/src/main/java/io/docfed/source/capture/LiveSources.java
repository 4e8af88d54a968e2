package io.docfed.source.capture;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.Uninterruptibles;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Source;
import io.docfed.model.schema.Field;
import io.docfed.source.mapping.DateFormat;
import io.docfed.source.mapping.FieldMapping;
import io.docfed.source.mapping.FragmentMapping;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What every {@link CaptureProvider} derives from a live source's definition. */
public final class LiveSources {
  private static final int USE_SAMPLE_COUNT = 4;
  private static final Duration USE_SAMPLE_INTERVAL = Duration.ofMillis(500);

  private LiveSources() {}

  /** Returns a read-only source whose store is the owner's database instead of the mirror. */
  public static Source toDatabaseSource(Source source) {
    return new Source(
        source.name(), source.views(), source.capabilities(), true, 1, 1, source.getDatabase());
  }

  /**
   * Returns a name for the source's objects in its database: at most 43 lowercase letters, digits
   * and underscores.
   */
  public static String formatObjectName(String sourceName) {
    String name =
        sourceName.matches("[a-z0-9-]{1,36}")
            ? sourceName
            : sourceName.substring(0, Math.min(sourceName.length(), 27))
                + "_"
                + Hashing.murmur3_32_fixed().hashString(sourceName, UTF_8);
    return "docfed_" + name.replace('-', '_');
  }

  /**
   * Returns a text that changes whenever the same rows would map to other values. Positions store
   * its hash.
   */
  public static String describeMappings(List<FragmentMapping> mappings) {
    StringJoiner description = new StringJoiner(" ");
    for (FragmentMapping mapping : mappings) {
      description
          .add(mapping.ids().offset() + mapping.ids().prefix())
          .add(mapping.view().selection().toString())
          .add(describeField(mapping.identity()));
      mapping.fields().forEach(field -> description.add(describeField(field)));
      mapping.join().forEach((column, target) -> description.add(column + "=" + target));
    }
    return description.toString();
  }

  private static String describeField(FieldMapping mapping) {
    Field field = mapping.getField();
    DateFormat format = mapping.getDateFormat();
    return Arrays.toString(
        new @Nullable Object[] {
          field.index(),
          field.type(),
          field.nullable(),
          mapping.isConstant() ? Arrays.asList(mapping.getConstant()) : mapping.getName(),
          new TreeMap<>(mapping.getCodes()),
          mapping.getUnit(),
          format == null ? null : format.getPattern(),
          mapping.getTimeZone()
        });
  }

  /**
   * Refuses to release a database with prepared transactions. Only the commit log knows whether
   * they must commit.
   */
  public static void checkNothingPrepared(
      Source source, String statementNames, List<String> quotedNames) {
    if (!quotedNames.isEmpty()) {
      throw new DocfedException(
          ErrorCode.SOURCE_ERROR,
          "source %s: amendments are still prepared in its database. Start the source's nodes, which end them, or else end each with %s: %s"
              .formatted(source, statementNames, String.join(", ", quotedNames)));
    }
  }

  /**
   * Refuses to release a database while a node may need its ledger.
   *
   * @param isMarked tests for {@link OwnerWriter#markInUse}, which a node that has just reconnected
   *     repeats within a second
   */
  public static void checkNotInUse(Source source, BooleanSupplier isMarked) {
    for (int sample = 0; sample < USE_SAMPLE_COUNT; sample++) {
      if (sample > 0) {
        Uninterruptibles.sleepUninterruptibly(USE_SAMPLE_INTERVAL);
      }
      if (isMarked.getAsBoolean()) {
        throw new DocfedException(
            ErrorCode.SOURCE_ERROR,
            "source %s: a running node of this or another cluster uses its ledger; stop the source's nodes first"
                .formatted(source));
      }
    }
  }

  /** Throws SOURCE_ERROR with one line for each missing prerequisite. */
  public static void checkNoProblems(Source source, List<String> problems) {
    if (!problems.isEmpty()) {
      throw new DocfedException(
          ErrorCode.SOURCE_ERROR,
          "source %s: its database is not ready for mode: live:\n  %s"
              .formatted(source, String.join("\n  ", new LinkedHashSet<>(problems))));
    }
  }
}

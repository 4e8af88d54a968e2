package io.docfed.source.node.definition;

import com.google.common.base.Stopwatch;
import io.docfed.commitlog.CommitLog;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Shard;
import io.docfed.model.config.ConfigException;
import io.docfed.model.schema.Schema;
import io.docfed.source.mapping.Remapping;
import io.docfed.source.node.baseline.MappingChange;
import io.docfed.source.node.migration.UnrecordedMappings;
import io.docfed.source.wire.SourceDefinition;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Precedes each opening of a managed database. An opened store takes the node's columns for
 * current, but the node may have missed the validation of its mapping, and the owner may restore a
 * dump at any time. Used by one thread at a time.
 */
public final class MappingCheck {
  private static final Duration MIN_RETRY_INTERVAL = Duration.ofSeconds(1);

  /** Limits the share of the time in which a refused node scans the owner's database. */
  private static final int RETRY_INTERVAL_FACTOR = 4;

  private final Schema schema;
  private final Shard shard;
  private final Path directory;
  private final CommitLog log;
  private final Supplier<SourceDefinition> firstDefinition;
  private @Nullable ConfigException refusal;
  private Deadline refusalExpiry = Deadline.afterMillis(0);

  /**
   * Prepares the check of the shard's mapping.
   *
   * @param directory the node's data directory
   * @param firstDefinition returns the first one under which the database was managed
   */
  public MappingCheck(
      Schema schema,
      Shard shard,
      Path directory,
      CommitLog log,
      Supplier<SourceDefinition> firstDefinition) {
    this.schema = schema;
    this.shard = shard;
    this.directory = directory;
    this.log = log;
    this.firstDefinition = firstDefinition;
  }

  /**
   * Throws a ConfigException unless the mapping gives the rows that the database was written with.
   */
  public Remapping checkMapping(Deadline deadline) {
    return checkMapping(() -> false, deadline);
  }

  /** Before it refuses, compares again after the amendments that the database has missed. */
  public Remapping checkMapping(MissedMappings missed, Deadline deadline) {
    return checkMapping(() -> missed.tryReplay(deadline), deadline);
  }

  private Remapping checkMapping(BooleanSupplier replay, Deadline deadline) {
    if (refusal != null && !refusalExpiry.isExpired()) {
      throw refusal;
    }
    MappingChange change = findChange(deadline);
    if (change == null) {
      return Remapping.NONE;
    }
    Stopwatch stopwatch = Stopwatch.createStarted();
    try {
      change.checkKeepsValues();
      return change.toRemapping();
    } catch (ConfigException e) {
      if (replay.getAsBoolean()) {
        return checkMapping(deadline);
      }
      refusal = e;
      refusalExpiry =
          Deadline.after(
              MIN_RETRY_INTERVAL.plus(stopwatch.elapsed().multipliedBy(RETRY_INTERVAL_FACTOR)));
      throw e;
    }
  }

  /** Returns null if the database was written with this mapping, or has not been adopted. */
  @Nullable MappingChange findChange(Deadline deadline) {
    if (!StoredMapping.isAdopted(schema, shard)) {
      return null;
    }
    SourceDefinition written = StoredMapping.read(schema, shard);
    if (written == null) {
      written = UnrecordedMappings.find(shard, directory, log.readMetadata(deadline));
    }
    written = (written == null ? firstDefinition.get() : written).translateTo(schema);
    return MappingChange.exists(written, SourceDefinition.of(schema, shard.source()))
        ? new MappingChange(written, schema, shard, deadline)
        : null;
  }
}

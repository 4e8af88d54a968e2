package io.docfed.cli.backup;

import io.docfed.cli.node.PlacementFile;
import io.docfed.model.catalog.Shard;
import io.docfed.server.auth.Accounts;
import io.docfed.source.retention.LastBackup;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The result of a {@link LogReplay}.
 *
 * @param file a local copy of the commit log
 * @param time the log holds every commit that was acknowledged before it
 * @param unloggedRows those of the log's commits after the backup, oldest first
 * @param omittedImport the commit of the increments before which the log ends, or null
 */
record RestoredLog(
    Path file,
    long lastNumber,
    Instant time,
    PlacementFile placement,
    RestoredDefinition definition,
    List<UnloggedRows> unloggedRows,
    @Nullable UnloggedRows omittedImport) {
  /** Returns the first commit that the backup's file of the shard cannot pass, or null. */
  @Nullable UnloggedRows findUnloggedRows(Shard shard) {
    return unloggedRows.stream().filter(rows -> rows.affectsShard(shard)).findFirst().orElse(null);
  }

  /** Returns the metadata with which the log's members start. */
  UnaryOperator<Map<String, byte[]>> createMetadataEditor() throws IOException {
    LastBackup record = definition.backup().createRecord();
    return metadata -> Accounts.suspendAccess(record.addIfAbsent(metadata));
  }
}

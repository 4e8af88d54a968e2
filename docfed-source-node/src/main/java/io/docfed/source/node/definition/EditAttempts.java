package io.docfed.source.node.definition;

import io.docfed.commitlog.CommitLog;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Source;
import io.docfed.source.client.DefinitionRegistry;
import io.docfed.source.node.baseline.MappingChange;
import io.docfed.source.wire.SourceDefinition;
import java.util.Map;
import java.util.Optional;

/**
 * Records the edit for which a source's shards are committing checksums. An attempt has the number
 * of the {@link DefinitionRegistry.Entry#revision} that it would replace. A withdrawal increments
 * that revision, so no node can record the edit afterwards, and the next attempt scans again.
 */
public final class EditAttempts {
  private EditAttempts() {}

  /** Returns whether the entry's attempt is for {@code own}. If not, read the metadata again. */
  static boolean tryBegin(
      CommitLog log,
      Map<String, byte[]> metadata,
      DefinitionRegistry.Entry entry,
      SourceDefinition own,
      Deadline deadline) {
    String key = formatAttemptKey(own.source(), entry.revision());
    if (metadata.containsKey(key)) {
      return !tryWithdrawOther(log, metadata, entry, own, deadline);
    }
    log.putMetadata(key, own.encode(), deadline);
    return false;
  }

  /** Returns whether the entry has an attempt for another definition, which this withdraws. */
  static boolean tryWithdrawOther(
      CommitLog log,
      Map<String, byte[]> metadata,
      DefinitionRegistry.Entry entry,
      SourceDefinition own,
      Deadline deadline) {
    byte[] encoded = metadata.get(formatAttemptKey(own.source(), entry.revision()));
    if (encoded == null) {
      return false;
    }
    SourceDefinition attempted = SourceDefinition.decode(encoded);
    if (own.covers(attempted) && attempted.covers(own) && !MappingChange.exists(attempted, own)) {
      return false;
    }
    DefinitionRegistry.replaceEntry(
        log,
        metadata,
        entry.createSuccessor(entry.definition(), false, false),
        Map.of(formatWithdrawalKey(own.source(), entry.revision()), Optional.of(new byte[1])),
        deadline);
    return true;
  }

  public static boolean isWithdrawn(Source source, int revision, Map<String, byte[]> metadata) {
    return metadata.containsKey(formatWithdrawalKey(source, revision));
  }

  private static String formatAttemptKey(Source source, int revision) {
    return CommitLog.WRITE_ONCE_PREFIX + "edit-attempt/" + source.name() + "/" + revision;
  }

  private static String formatWithdrawalKey(Source source, int revision) {
    return CommitLog.WRITE_ONCE_PREFIX + "edit-withdrawal/" + source.name() + "/" + revision;
  }
}

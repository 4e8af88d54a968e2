package io.docfed.commitlog;

import com.google.common.hash.HashCode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Capabilities;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.StoreConfig;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** A two-source federation, and batches whose changes are recognizable. */
public final class TestAmendments {
  public static final Federation FEDERATION = createFederation();

  private TestAmendments() {}

  public static Deadline createDeadline() {
    return Deadline.after(Duration.ofSeconds(60));
  }

  /** Returns a header update at one shard that sets the text field to amendmentId. */
  public static ShardChange createChange(String shardName, long documentId, String text) {
    Row after = Row.of(ShardChange.UNASSIGNED_VERSION, text);
    return new ShardChange(
        shardName,
        new DocumentChange(DocumentId.of(documentId), List.of(new RowChange(0, null, after))));
  }

  public static AmendmentBatch.Member createMember(
      String amendmentId, AmendmentInfo.Kind kind, long epoch, ChangePart... parts) {
    AmendmentInfo info = new AmendmentInfo(amendmentId, HashCode.fromInt(1), kind, "ann", null);
    return new AmendmentBatch.Member(info, epoch, List.of(parts));
  }

  /** Returns a batch of one update at shardName, as read at head. */
  public static AmendmentBatch createBatch(
      LogHead head, String amendmentId, long documentId, String shardName) {
    ChangePart part = ChangePart.encode(createChange(shardName, documentId, amendmentId));
    return new AmendmentBatch(
        DocumentId.of(documentId),
        head.snapshot().number(),
        List.of(createMember(amendmentId, AmendmentInfo.Kind.UPDATE, head.epoch(), part)));
  }

  /** Commits one update at a fresh snapshot, and returns its number. */
  @CanIgnoreReturnValue
  public static long commitUpdate(
      CommitLog log, String amendmentId, long documentId, String shardName) {
    AmendmentBatch batch =
        createBatch(log.readHead(createDeadline()), amendmentId, documentId, shardName);
    return switch (log.commitAmendments(batch, createDeadline())) {
      case Decision.Accepted(long number) -> number;
      case Decision.Duplicate duplicate -> duplicate.number();
      case Decision rejection -> throw new AssertionError(amendmentId + ": " + rejection);
    };
  }

  private static Federation createFederation() {
    Schema schema =
        Schema.builder("notes", "note_id", DataType.BIGINT)
            .addField("text", DataType.VARCHAR, false)
            .build();
    List<Source> sources =
        Stream.of("east", "west")
            .map(
                name ->
                    new Source(
                        name,
                        List.of(FragmentView.of(schema.getHeader())),
                        Capabilities.createUnrestricted(List.of()),
                        false,
                        1,
                        1,
                        StoreConfig.EMBEDDED))
            .toList();
    return new Federation(schema, sources);
  }
}

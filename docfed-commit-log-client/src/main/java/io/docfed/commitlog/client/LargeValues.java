package io.docfed.commitlog.client;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import io.docfed.commitlog.AmendmentBatch;
import io.docfed.commitlog.ChangePart;
import io.docfed.commitlog.protocol.Command;
import io.docfed.commitlog.protocol.Query;
import io.docfed.model.Deadline;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Replaces the large values in the before-images of one batch by their hashes. An amendment usually
 * leaves such a value unchanged, so the log has it from an earlier one. See
 * journal/commit-format.md.
 */
final class LargeValues {
  /** Below this, the saving is less than the page that a sync writes anyway. */
  private static final int MIN_VALUE_BYTES = 4096;

  private final Map<HashCode, byte[]> valuesByHash = new LinkedHashMap<>();

  private LargeValues() {}

  /** Stores the values that the log lacks, and returns the batch that refers to them. */
  static AmendmentBatch storeValues(
      AmendmentBatch batch, LogConnection connection, Deadline deadline) {
    LargeValues values = new LargeValues();
    List<AmendmentBatch.Member> members =
        batch.members().stream()
            .map(
                member ->
                    new AmendmentBatch.Member(
                        member.info(),
                        member.epoch(),
                        member.parts().stream().map(values::replaceValues).toList()))
            .toList();
    if (values.valuesByHash.isEmpty()) {
      return batch;
    }
    List<HashCode> missing =
        connection.query(
            new Query.MissingValues(List.copyOf(values.valuesByHash.keySet())), 0, deadline);
    if (!missing.isEmpty()) {
      var _ =
          connection.propose(
              new Command.StoreValues(
                  Lists.transform(missing, hash -> requireNonNull(values.valuesByHash.get(hash)))),
              deadline);
    }
    return batch.withMembers(members);
  }

  private ChangePart replaceValues(ChangePart part) {
    if (!(part instanceof ChangePart.Inline inline) || inline.bytes().length < MIN_VALUE_BYTES) {
      return part;
    }
    byte[] bytes = inline.bytes();
    List<Integer> bounds = new ArrayList<>(List.of(0));
    ByteReader input = new ByteReader(bytes);
    var _ = DocumentId.read(input);
    for (int remainingCount = input.readLength(); remainingCount > 0; remainingCount--) {
      RowChange.scanBeforeValues(
          input,
          (start, end) -> {
            if (end - start >= MIN_VALUE_BYTES) {
              bounds.addAll(List.of(start, end));
            }
          });
    }
    bounds.add(bytes.length);
    List<byte[]> literals = new ArrayList<>();
    List<HashCode> hashes = new ArrayList<>();
    for (int i = 0; i + 1 < bounds.size(); i++) {
      byte[] segment = Arrays.copyOfRange(bytes, bounds.get(i), bounds.get(i + 1));
      if (i % 2 == 0) {
        literals.add(segment);
      } else {
        hashes.add(ChangePart.Deduplicated.hashValue(segment));
        valuesByHash.put(hashes.getLast(), segment);
      }
    }
    return hashes.isEmpty()
        ? part
        : new ChangePart.Deduplicated(part.shardName(), literals, hashes);
  }
}

package io.docfed.model.subquery;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import io.docfed.model.value.Row;
import java.util.List;

/**
 * The partial groups of a {@link Subquery.Aggregate}.
 *
 * @param hasOverflowed whether they exceeded its limit. There are none then, and the caller must
 *     ask for fewer documents
 */
public record AggregateResult(List<Row> groups, boolean hasOverflowed) {
  public static final AggregateResult EMPTY = new AggregateResult(List.of(), false);

  public void write(ByteWriter output) {
    Codecs.writeList(output, groups, Row::write);
    output.writeBoolean(hasOverflowed);
  }

  public static AggregateResult read(ByteReader input) {
    return new AggregateResult(Codecs.readList(input, Row::read), input.readBoolean());
  }
}

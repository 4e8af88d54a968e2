package io.docfed.definition.change;

import io.docfed.commitlog.DefinitionPrecondition;
import io.docfed.definition.ClusterDefinition;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;

/** A voter's answer to a proposal. */
public sealed interface Vote {
  /** The RPC method that takes an encoded {@link ClusterDefinition}, and returns a vote. */
  int METHOD = 401;

  /** The proposal works for the voter, as long as the precondition is met. */
  record Accepted(DefinitionPrecondition precondition) implements Vote {
    public static final Accepted UNCONDITIONAL = new Accepted(DefinitionPrecondition.NONE);
  }

  /** The proposal cannot work. */
  record Refused(String reason) implements Vote {}

  /** The voter is making progress, such as a node that copies its shard. */
  record Deferred(String reason) implements Vote {}

  /** The voter, or its database, does not answer. */
  record Unreachable(String reason) implements Vote {}

  default byte[] encode() {
    ByteWriter output = new ByteWriter();
    switch (this) {
      case Accepted(DefinitionPrecondition precondition) -> {
        output.writeByte(0);
        precondition.write(output);
      }
      case Refused(String reason) -> writeReason(output, 1, reason);
      case Deferred(String reason) -> writeReason(output, 2, reason);
      case Unreachable(String reason) -> writeReason(output, 3, reason);
    }
    return output.toByteArray();
  }

  private static void writeReason(ByteWriter output, int tag, String reason) {
    output.writeByte(tag);
    output.writeString(reason);
  }

  static Vote decode(byte[] encoded) {
    ByteReader input = new ByteReader(encoded);
    int tag = input.readByte();
    return switch (tag) {
      case 0 -> new Accepted(DefinitionPrecondition.read(input));
      case 1 -> new Refused(input.readString());
      case 2 -> new Deferred(input.readString());
      case 3 -> new Unreachable(input.readString());
      default -> throw new IllegalArgumentException("unknown vote tag " + tag);
    };
  }
}

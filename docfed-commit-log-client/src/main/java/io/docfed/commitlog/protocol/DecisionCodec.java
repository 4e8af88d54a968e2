package io.docfed.commitlog.protocol;

import io.docfed.commitlog.Decision;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;

/** The wire format of a {@link Decision}. */
public final class DecisionCodec {
  private DecisionCodec() {}

  public static byte[] encodeDecision(Decision decision) {
    ByteWriter output = new ByteWriter(32);
    switch (decision) {
      case Decision.Accepted(long firstNumber) -> {
        output.writeByte(0);
        output.writeVarLong(firstNumber);
      }
      case Decision.Conflict() -> output.writeByte(1);
      case Decision.Duplicate(int memberIndex, long number) -> {
        output.writeByte(2);
        output.writeVarLong(memberIndex);
        output.writeVarLong(number);
      }
      case Decision.Aborted(int memberIndex) -> {
        output.writeByte(3);
        output.writeVarLong(memberIndex);
      }
    }
    return output.toByteArray();
  }

  public static Decision decodeDecision(byte[] bytes) {
    ByteReader input = new ByteReader(bytes);
    int tag = input.readByte();
    return switch (tag) {
      case 0 -> new Decision.Accepted(input.readVarLong());
      case 1 -> new Decision.Conflict();
      case 2 -> new Decision.Duplicate(input.readVarInt(), input.readVarLong());
      case 3 -> new Decision.Aborted(input.readVarInt());
      default -> throw new IllegalArgumentException("unknown decision tag " + tag);
    };
  }
}

package io.docfed.model.json;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/**
 * Copies rows from the encoding of {@link io.docfed.model.value.RowCodec} to JSON members, without
 * an object for a row or a value. This is most of the work of writing an answer, so keys and
 * strings move eight bytes at a time. Immutable.
 */
public final class RowTranscoder {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private final Member[] members;

  /** A field, and the separator and key before its value, padded to whole words. */
  private record Member(
      DataType type, boolean isText, boolean nullable, long[] prefixWords, int prefixLength) {}

  /**
   * Creates a transcoder for rows of the fields.
   *
   * @param firstSeparator precedes the first member. A comma precedes the others
   */
  public RowTranscoder(List<Field> fields, char firstSeparator) {
    members = new Member[fields.size()];
    for (int i = 0; i < members.length; i++) {
      Field field = fields.get(i);
      ByteWriter prefix = new ByteWriter();
      prefix.writeByte(i == 0 ? firstSeparator : ',');
      prefix.writeBytes(JsonValues.encodeKey(field.name()));
      byte[] padded = prefix.reserve(Long.BYTES);
      long[] words = new long[Math.ceilDiv(prefix.size(), Long.BYTES)];
      Arrays.setAll(words, index -> (long) WORDS.get(padded, index * Long.BYTES));
      members[i] =
          new Member(field.type(), field.type().isText(), field.nullable(), words, prefix.size());
    }
  }

  /** Consumes one row and writes its members, without a closing brace. */
  public void transcode(ByteReader input, ByteWriter output, boolean numbersAsStrings) {
    for (Member member : members) {
      long[] words = member.prefixWords();
      byte[] target = output.reserve(words.length * Long.BYTES);
      int position = output.size();
      for (int i = 0; i < words.length; i++) {
        WORDS.set(target, position + i * Long.BYTES, words[i]);
      }
      output.setSize(position + member.prefixLength());
      if (member.isText()) {
        transcodeString(input, output);
      } else if (member.nullable() && !input.readBoolean()) {
        JsonValues.writeNull(output);
      } else {
        JsonValues.writeStoredLong(
            output, member.type(), input.readSignedVarLong(), numbersAsStrings);
      }
    }
  }

  private static void transcodeString(ByteReader input, ByteWriter output) {
    int length = input.readVarInt() - 1;
    if (length < 0) {
      JsonValues.writeNull(output);
      return;
    }
    byte[] source = input.getArray();
    int offset = input.getPosition();
    input.skip(length);
    byte[] target = output.reserve(length + Long.BYTES + 2);
    int position = output.size() + 1;
    // The last word may reach past the string, but not past the array.
    boolean isPlain = offset + length + Long.BYTES <= source.length;
    for (int i = 0; isPlain && i < length; i += Long.BYTES) {
      long word = (long) WORDS.get(source, offset + i);
      WORDS.set(target, position + i, word);
      isPlain =
          Long.numberOfTrailingZeros(findEscapedBytes(word)) / Byte.SIZE
              >= Math.min(Long.BYTES, length - i);
    }
    if (isPlain) {
      target[position - 1] = '"';
      target[position + length] = '"';
      output.setSize(position + length + 1);
    } else {
      JsonValues.writeString(output, new String(source, offset, length, StandardCharsets.UTF_8));
    }
  }

  /** Returns a word whose lowest set bit is in the first control character, quote or backslash. */
  private static long findEscapedBytes(long word) {
    return findBytesBelow(word, ' ')
        | findBytesBelow(word ^ (LOW_BITS * '"'), 1)
        | findBytesBelow(word ^ (LOW_BITS * '\\'), 1);
  }

  private static long findBytesBelow(long word, int limit) {
    return (word - LOW_BITS * limit) & ~word & HIGH_BITS;
  }
}

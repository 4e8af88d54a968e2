package io.docfed.model.json;

import static io.docfed.model.json.DigitWords.WORDS;

import com.google.common.annotations.VisibleForTesting;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Copies rows from the encoding of {@link io.docfed.model.value.RowCodec} to JSON members, without
 * an object for a row or a value. This is most of the work of writing an answer, so keys and
 * strings move eight bytes at a time, and frequent lists of fields get code of their own.
 * Thread-safe.
 */
public final class RowTranscoder {

  /** Generating and compiling the code costs about as much as this many rows do without it. */
  private static final int MIN_COMPILED_ROW_COUNT = 20_000;

  /** A prefix of up to this many words is copied without a loop. */
  private static final int MIN_PREFIX_WORD_COUNT = 3;

  private final Member[] members;

  /** Bounds a row's output, apart from the characters of its strings. */
  private final int maxFixedBytes;

  private final int maxCompiledBytes;
  private final AtomicInteger uncompiledRowCount = new AtomicInteger();
  private volatile @Nullable CompiledRow compiled;

  /** A field, and the separator and key before its value, padded to whole words. */
  record Member(
      String name,
      DataType type,
      boolean isText,
      boolean isExactNumeric,
      int scale,
      boolean nullable,
      long[] prefixWords,
      int prefixLength) {}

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
      long[] words =
          new long[Math.max(MIN_PREFIX_WORD_COUNT, Math.ceilDiv(prefix.size(), Long.BYTES))];
      byte[] padded = prefix.reserve(words.length * Long.BYTES);
      Arrays.setAll(words, index -> (long) WORDS.get(padded, index * Long.BYTES));
      DataType type = field.type();
      members[i] =
          new Member(
              field.name(),
              type,
              type.isText(),
              type.isExactNumeric(),
              type.scale(),
              field.nullable(),
              words,
              prefix.size());
    }
    maxFixedBytes =
        Arrays.stream(members)
            .mapToInt(
                member -> member.prefixWords().length * Long.BYTES + JsonValues.MAX_NUMBER_BYTES)
            .sum();
    maxCompiledBytes = maxFixedBytes + members.length * CompiledRow.MAX_TEXT_BYTES;
  }

  /**
   * Consumes one row and writes its members, without a closing brace. Returns the names for {@link
   * JsonNulls#writeMember}.
   */
  @CanIgnoreReturnValue
  public @Nullable List<String> transcode(
      ByteReader input, ByteWriter output, boolean numbersAsStrings) {
    CompiledRow row = compiled;
    if (row == null) {
      countRow();
    } else if (!numbersAsStrings) {
      int offset = input.getPosition();
      long ends =
          row.transcodeRow(
              input.getArray(), offset, output.reserve(maxCompiledBytes), output.size());
      if (ends != CompiledRow.DECLINED) {
        input.skip((int) (ends >>> Integer.SIZE) - offset);
        output.setSize((int) ends);
        return null;
      }
    }
    return interpretRow(input, output, numbersAsStrings);
  }

  private void countRow() {
    if (uncompiledRowCount.get() < MIN_COMPILED_ROW_COUNT
        && uncompiledRowCount.incrementAndGet() == MIN_COMPILED_ROW_COUNT) {
      compile();
    }
  }

  @VisibleForTesting
  void compile() {
    compiled = RowCompiler.tryCompile(List.of(members));
  }

  private @Nullable List<String> interpretRow(
      ByteReader input, ByteWriter output, boolean numbersAsStrings) {
    byte[] target = output.reserve(maxFixedBytes);
    int position = output.size();
    List<String> nullNames = null;
    for (Member member : members) {
      position = copyPrefix(member, target, position);
      if (member.isText()) {
        int length = input.readVarInt() - 1;
        int end =
            length < 0
                ? JsonValues.formatNull(target, position)
                : tryCopyString(input, length, target, position);
        if (end < 0) {
          output.setSize(position);
          JsonValues.writeString(output, input.readUtf8(length));
          target = output.reserve(maxFixedBytes);
          end = output.size();
        }
        position = end;
      } else if (!member.isExactNumeric() && member.type().isStructured()) {
        int length = input.readVarInt() - 1;
        output.setSize(position);
        String text = length < 0 ? null : input.readUtf8(length);
        JsonValues.writeStoredValue(output, member.type(), text, numbersAsStrings);
        if (JsonNulls.VALUE.equals(text)) {
          nullNames = JsonNulls.addName(nullNames, member.name());
        }
        target = output.reserve(maxFixedBytes);
        position = output.size();
      } else if (member.nullable() && !input.readBoolean()) {
        position = JsonValues.formatNull(target, position);
      } else {
        long value = input.readSignedVarLong();
        position =
            member.isExactNumeric() && !numbersAsStrings
                ? JsonValues.formatDecimal(target, position, value, member.scale())
                : JsonValues.formatLong(target, position, member.type(), value, numbersAsStrings);
      }
    }
    output.setSize(position);
    return nullNames;
  }

  private static int copyPrefix(Member member, byte[] target, int start) {
    long[] words = member.prefixWords();
    WORDS.set(target, start + 2 * Long.BYTES, words[2]);
    WORDS.set(target, start + Long.BYTES, words[1]);
    WORDS.set(target, start, words[0]);
    for (int i = MIN_PREFIX_WORD_COUNT; i < words.length; i++) {
      WORDS.set(target, start + i * Long.BYTES, words[i]);
    }
    return start + member.prefixLength();
  }

  /**
   * Returns the end offset. Returns -1 and consumes nothing if the string needs escapes, or either
   * array is too short.
   */
  private int tryCopyString(ByteReader input, int length, byte[] target, int start) {
    int end =
        length > target.length - start - maxFixedBytes
            ? -1
            : CompiledRow.tryCopyText(input.getArray(), input.getPosition(), length, target, start);
    if (end >= 0) {
      input.skip(length);
    }
    return end;
  }
}

package io.docfed.benchmark.check;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.benchmark.check.JsonScanner.Token;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Reads JSON objects of one shape into reused slots. Checks that each declared field occurs once
 * with its type, in any order, and skips other fields. Fastest when the fields come as declared.
 */
final class ObjectReader {
  private static final Token NULL = new Token("null");
  private static final Token TRUE = new Token("true");
  private static final Token FALSE = new Token("false");

  /** How a value is checked and kept. */
  enum Type {
    TEXT,
    /** A string of which only the offset is kept, as the slot's number. */
    TEXT_OFFSET,
    INTEGER,
    CENTS,
    TIMESTAMP,
    DATE,
    BOOLEAN,
    NESTED
  }

  /** One field, and its value in the object that was read last. */
  static final class Slot {
    private final String name;
    private final Token quotedName;
    private final Type type;
    private Consumer<JsonScanner> nestedReader = JsonScanner::skipValue;
    private boolean nullable;
    boolean isNull;
    long number;
    String text = "";

    private Slot(String name, Type type) {
      this.name = name;
      this.quotedName = new Token('"' + name + "\":");
      this.type = type;
    }
  }

  private final String objectName;
  private Slot[] slots = {};
  private int requiredMask;

  ObjectReader(String objectName) {
    this.objectName = objectName;
  }

  @CanIgnoreReturnValue
  Slot addField(String name, Type type) {
    requiredMask |= 1 << slots.length;
    slots = Arrays.copyOf(slots, slots.length + 1);
    slots[slots.length - 1] = new Slot(name, type);
    return slots[slots.length - 1];
  }

  @CanIgnoreReturnValue
  Slot addNullableField(String name, Type type) {
    Slot slot = addField(name, type);
    slot.nullable = true;
    return slot;
  }

  void addNestedField(String name, Consumer<JsonScanner> reader) {
    addField(name, Type.NESTED).nestedReader = reader;
  }

  void addArrayField(String name, Consumer<JsonScanner> elementReader) {
    addNestedField(name, scanner -> scanner.readArray(elementReader));
  }

  void addOptionalField(String name, Consumer<JsonScanner> reader) {
    addNestedField(name, reader);
    requiredMask &= ~(1 << (slots.length - 1));
  }

  void readObject(JsonScanner scanner) {
    scanner.refill();
    scanner.consume('{');
    int seenMask = 0;
    int index = -1;
    do {
      index = readName(scanner, index + 1);
      if (index < 0) {
        scanner.skipValue();
      } else if ((seenMask >>> index & 1) != 0) {
        throw new WrongAnswerException("%s has the field %s twice", objectName, slots[index].name);
      } else {
        seenMask |= 1 << index;
        readValue(scanner, slots[index]);
      }
    } while (scanner.tryConsume(','));
    scanner.consume('}');
    if ((requiredMask & ~seenMask) != 0) {
      throw new WrongAnswerException(
          "%s lacks the field %s",
          objectName, slots[Integer.numberOfTrailingZeros(requiredMask & ~seenMask)].name);
    }
  }

  /** Consumes a name and its colon. Returns the slot's index, or -1 for an undeclared name. */
  private int readName(JsonScanner scanner, int predictedIndex) {
    if (predictedIndex < slots.length && scanner.tryConsume(slots[predictedIndex].quotedName)) {
      return predictedIndex;
    }
    String name = scanner.readString();
    scanner.consume(':');
    int index = slots.length - 1;
    while (index >= 0 && !slots[index].name.equals(name)) {
      index--;
    }
    return index;
  }

  private static void readValue(JsonScanner scanner, Slot slot) {
    if (slot.nullable) {
      slot.isNull = scanner.peekByte() == 'n' && scanner.tryConsume(NULL);
      if (slot.isNull) {
        return;
      }
    }
    switch (slot.type) {
      case TEXT -> slot.text = scanner.readString();
      case TEXT_OFFSET -> slot.number = scanner.skipString();
      case INTEGER -> slot.number = scanner.readInteger();
      case CENTS -> slot.number = scanner.readCents();
      case TIMESTAMP -> slot.number = scanner.readTime(true);
      case DATE -> slot.number = scanner.readTime(false);
      case NESTED -> slot.nestedReader.accept(scanner);
      case BOOLEAN -> {
        slot.number = scanner.peekByte() == 't' ? 1 : 0;
        if (!scanner.tryConsume(slot.number == 1 ? TRUE : FALSE)) {
          throw new WrongAnswerException("%s is not a boolean", slot.name);
        }
      }
    }
  }
}

package io.docfed.model.change;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import java.util.List;

/**
 * A constraint, trigger or validator of a managed database. Whether it accepts a write can disclose
 * each field that it reads.
 *
 * @param name {@code TABLE.RULE}
 * @param triggeringFields the fields whose change runs it
 * @param inputFields the fields that it may read
 */
public record WriteRule(String name, List<Field> triggeringFields, List<Field> inputFields) {
  /** Returns a rule that runs when one of the fields that it reads changes. */
  public static WriteRule createConstraint(String name, List<Field> fields) {
    return new WriteRule(name, fields, fields);
  }

  public void write(ByteWriter output) {
    output.writeString(name);
    Codecs.writeList(output, triggeringFields, WriteRule::writeField);
    Codecs.writeList(output, inputFields, WriteRule::writeField);
  }

  private static void writeField(Field field, ByteWriter output) {
    output.writeVarLong(field.fragmentIndex());
    output.writeVarLong(field.index());
  }

  public static WriteRule read(Schema schema, ByteReader input) {
    return new WriteRule(input.readString(), readFields(schema, input), readFields(schema, input));
  }

  private static List<Field> readFields(Schema schema, ByteReader input) {
    return Codecs.readList(
        input, _ -> schema.getFragment(input.readVarInt()).getField(input.readVarInt()));
  }
}

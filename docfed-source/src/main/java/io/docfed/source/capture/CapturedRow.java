package io.docfed.source.capture;

import com.google.common.collect.Sets;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.value.Row;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * An owner's row, mapped to the global schema. It need not satisfy the source's view.
 *
 * @param values null for {@code _version}, and for omitted and invalid fields
 * @param omittedFields the indexes of the fields that an update has neither changed nor sent
 * @param problemsByField by field index, why the owner's value does not fit. The text quotes no
 *     data. An invalid identity has the index -1
 */
public record CapturedRow(
    Row values, Set<Integer> omittedFields, Map<Integer, String> problemsByField) {
  public static final int IDENTITY_INDEX = -1;

  public static CapturedRow of(Row values) {
    return new CapturedRow(values, Set.of(), Map.of());
  }

  public boolean isKnown(Field field) {
    return !omittedFields.contains(field.index()) && !problemsByField.containsKey(field.index());
  }

  /** Returns whether no known field fails its filter. */
  public boolean mayMatch(List<FieldFilter> filters) {
    for (FieldFilter filter : filters) {
      if (isKnown(filter.field()) && !filter.matches(values.get(filter.field()))) {
        return false;
      }
    }
    return true;
  }

  /** Returns this row with the omitted fields that {@code previous} has. */
  public CapturedRow fillFrom(CapturedRow previous) {
    if (omittedFields.isEmpty()) {
      return this;
    }
    Row filled = values;
    Map<Integer, String> problems = new HashMap<>(problemsByField);
    for (int index : omittedFields) {
      filled = filled.with(index, previous.values.get(index));
      if (previous.problemsByField.containsKey(index)) {
        problems.put(index, previous.problemsByField.get(index));
      }
    }
    return new CapturedRow(
        filled,
        Set.copyOf(Sets.intersection(omittedFields, previous.omittedFields)),
        Map.copyOf(problems));
  }

  public void write(ByteWriter output) {
    values.write(output);
    Codecs.writeList(output, omittedFields, (index, _) -> output.writeVarLong(index));
    Codecs.writeList(
        output,
        problemsByField.entrySet(),
        (problem, _) -> {
          output.writeSignedVarLong(problem.getKey());
          output.writeString(problem.getValue());
        });
  }

  public static CapturedRow read(ByteReader input) {
    Row values = Row.read(input);
    int omittedCount = input.readLength();
    Set<Integer> omittedFields = omittedCount == 0 ? Set.of() : new HashSet<>();
    for (int i = 0; i < omittedCount; i++) {
      omittedFields.add(input.readVarInt());
    }
    int problemCount = input.readLength();
    Map<Integer, String> problems = problemCount == 0 ? Map.of() : new HashMap<>();
    for (int i = 0; i < problemCount; i++) {
      problems.put((int) input.readSignedVarLong(), input.readString());
    }
    return new CapturedRow(values, omittedFields, problems);
  }
}

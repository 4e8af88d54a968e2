package io.docfed.source.wire;

import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Source;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Atom;
import io.docfed.model.value.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A source's name and views, in the encoding that the commit log stores. */
public record SourceViews(String sourceName, List<FragmentView> views) {
  public static SourceViews of(Source source) {
    return new SourceViews(source.name(), source.views());
  }

  /** Returns whether these views select every row and field that {@code other} does. */
  public boolean coversViews(SourceViews other) {
    return other.views.stream()
        .allMatch(
            view -> {
              FragmentView own = findView(view.fragment().index());
              return own != null && own.fields().containsAll(view.fields()) && coversRows(view);
            });
  }

  /** Returns whether these views select every row that {@code view} does. */
  public boolean coversRows(FragmentView view) {
    FragmentView own = findView(view.fragment().index());
    return own != null && toAtom(view).implies(toAtom(own));
  }

  /** Returns whether these views have the fragment, with a selection that excludes the row. */
  public boolean rejectsRow(int fragmentIndex, Row row) {
    FragmentView own = findView(fragmentIndex);
    return own != null && !own.selects(row);
  }

  private @Nullable FragmentView findView(int fragmentIndex) {
    return views.stream()
        .filter(view -> view.fragment().index() == fragmentIndex)
        .findFirst()
        .orElse(null);
  }

  private static Atom toAtom(FragmentView view) {
    return new Atom(view.fragment(), view.selection());
  }

  public byte[] encode() {
    ByteWriter output = new ByteWriter();
    output.writeString(sourceName);
    for (FragmentView view : views) {
      output.writeVarLong(view.fragment().index());
      output.writeVarLong(view.fields().size());
      view.fields().forEach(field -> output.writeVarLong(field.index()));
      SubqueryCodec.writeAtom(output, toAtom(view));
    }
    return output.toByteArray();
  }

  public static String decodeSourceName(byte[] encoded) {
    return new ByteReader(encoded).readString();
  }

  /** Returns null if the views have a collection or a field that {@code schema} lacks. */
  public static @Nullable SourceViews decode(Schema schema, byte[] encoded) {
    ByteReader input = new ByteReader(encoded);
    String sourceName = input.readString();
    List<FragmentView> views = new ArrayList<>();
    while (input.getRemaining() > 0) {
      int fragmentIndex = input.readVarInt();
      Fragment fragment = schema.findFragment(fragmentIndex);
      if (fragment == null) {
        return null;
      }
      List<Integer> fieldIndexes =
          Stream.generate(input::readVarInt).limit(input.readLength()).toList();
      if (fieldIndexes.stream().anyMatch(index -> fragment.findField(index) == null)) {
        return null;
      }
      views.add(
          new FragmentView(
              fragment,
              fieldIndexes.stream().map(fragment::getField).toList(),
              SubqueryCodec.readAtom(schema, input).filters()));
    }
    return new SourceViews(sourceName, views);
  }
}

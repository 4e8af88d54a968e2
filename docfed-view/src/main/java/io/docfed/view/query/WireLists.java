package io.docfed.view.query;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The encoding of a list as its size and its elements, each of at least one byte. */
final class WireLists {
  private WireLists() {}

  static <T> void write(ByteWriter output, List<T> elements, BiConsumer<ByteWriter, T> writer) {
    output.writeVarLong(elements.size());
    elements.forEach(element -> writer.accept(output, element));
  }

  static <T> List<T> read(ByteReader input, Function<ByteReader, T> reader) {
    int size = input.readLength();
    List<T> elements = new ArrayList<>(size);
    while (elements.size() < size) {
      elements.add(reader.apply(input));
    }
    return elements;
  }
}

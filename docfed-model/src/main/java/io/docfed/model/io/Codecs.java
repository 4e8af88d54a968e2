package io.docfed.model.io;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/** Encodings of collections, shared by stored formats and the wire. */
public final class Codecs {
  private Codecs() {}

  public static byte[] encode(Consumer<ByteWriter> writer) {
    ByteWriter output = new ByteWriter();
    writer.accept(output);
    return output.toByteArray();
  }

  public static <T> void writeList(
      ByteWriter output, Collection<T> elements, BiConsumer<T, ByteWriter> writer) {
    output.writeVarLong(elements.size());
    elements.forEach(element -> writer.accept(element, output));
  }

  public static <T> List<T> readList(ByteReader input, Function<ByteReader, T> reader) {
    int size = input.readLength();
    List<T> elements = new ArrayList<>(size);
    for (int i = 0; i < size; i++) {
      elements.add(reader.apply(input));
    }
    return elements;
  }

  public static <V> void writeMap(
      ByteWriter output, Map<String, V> map, BiConsumer<ByteWriter, V> valueWriter) {
    output.writeVarLong(map.size());
    map.forEach(
        (key, value) -> {
          output.writeString(key);
          valueWriter.accept(output, value);
        });
  }

  /** Keeps the written order, so that encoding the result gives the same bytes on every node. */
  public static <V> Map<String, V> readMap(ByteReader input, Function<ByteReader, V> valueReader) {
    Map<String, V> map = new LinkedHashMap<>();
    for (int remaining = input.readLength(); remaining > 0; remaining--) {
      map.put(input.readString(), valueReader.apply(input));
    }
    return Collections.unmodifiableMap(map);
  }
}

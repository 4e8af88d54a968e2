package io.docfed.source.wire;

import com.google.common.collect.Maps;
import io.docfed.model.catalog.Capabilities;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.ShardRange;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.SourceMode;
import io.docfed.model.catalog.StoreConfig;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.FieldFilter;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * All that gives a source's stored bytes their meaning, and the capabilities with which mediators
 * plan. Its encoding is a stored format.
 *
 * @param source has no replica count, no indexes, no capture settings, and of the store's options
 *     only the mapping of a managed source
 */
public record SourceDefinition(Schema schema, Source source) {
  /** The keys of {@code store.options} that decide which values a database's rows have. */
  public static final List<String> MAPPING_OPTIONS = List.of("mapping", "time_zone", "types");

  private static final String DROPPED_NAME = "";
  private static final int SCALAR_TAG = 0;
  private static final int NULL_TAG = 1;
  private static final int LIST_TAG = 2;
  private static final int AGGREGATES_FLAG = 1;
  private static final int GROUPS_FLAG = 2;
  private static final int MAP_TAG = 3;

  public static SourceDefinition of(Schema schema, Source source) {
    // The encoding omits the other settings, and spells every scalar option as text.
    return decode(new SourceDefinition(schema, source).encode());
  }

  public Map<String, Object> getMappingOptions() {
    return source.store().options();
  }

  /**
   * Returns this definition of an earlier version over a later schema: with the later names and
   * types, without the dropped parts, and with a mapping that names the same tables and columns.
   */
  public SourceDefinition translateTo(Schema later) {
    List<FragmentView> views =
        source.views().stream()
            .flatMap(view -> Stream.ofNullable(view.findCounterpart(later)))
            .toList();
    Source translated =
        new Source(
            source.name(),
            views,
            Capabilities.createDefault(
                views.stream().flatMap(view -> view.fields().stream()).toList()),
            source.mode(),
            source.ranges(),
            1,
            createStore(
                source.store().type(),
                new MappingTranslation(schema, later).translateOptions(source)),
            null);
    return new SourceDefinition(later, translated);
  }

  /** Returns a copy whose store has these options instead of its own. */
  public SourceDefinition withOptions(Map<String, Object> options) {
    return new SourceDefinition(schema, source.withDatabaseOptions(options));
  }

  private static StoreConfig createStore(String type, Map<String, Object> options) {
    return new StoreConfig(type, List.of(), List.of(), options);
  }

  public byte[] encode() {
    return Codecs.encode(this::write);
  }

  private void write(ByteWriter output) {
    output.writeByte(source.mode().ordinal());
    writeSchema(output);
    output.writeByteArray(SourceViews.of(source).encode());
    writeCapabilities(output, source.capabilities());
    Codecs.writeList(
        output,
        source.ranges(),
        (range, _) -> {
          output.writeVarLong(range.startId());
          output.writeVarLong(range.firstShardNumber());
          output.writeVarLong(range.shardCount());
        });
    output.writeString(source.store().type());
    Codecs.writeMap(
        output,
        Maps.filterKeys(
            source.store().options(), key -> !source.readOnly() && MAPPING_OPTIONS.contains(key)),
        SourceDefinition::writeOption);
  }

  public static SourceDefinition decode(byte[] encoded) {
    return read(new ByteReader(encoded));
  }

  private static SourceDefinition read(ByteReader input) {
    SourceMode mode = SourceMode.values()[input.readByte()];
    Schema schema = readSchema(input);
    SourceViews views = Objects.requireNonNull(SourceViews.decode(schema, input.readByteArray()));
    return new SourceDefinition(
        schema,
        new Source(
            views.sourceName(),
            views.views(),
            readCapabilities(input, schema),
            mode,
            Codecs.readList(
                input,
                _ ->
                    new ShardRange(
                        input.readVarLong(), input.readVarInt(), input.readVarInt(), null)),
            1,
            createStore(input.readString(), Codecs.readMap(input, SourceDefinition::readOption)),
            null));
  }

  private void writeSchema(ByteWriter output) {
    output.writeString(schema.identityName());
    writeType(output, schema.identityType());
    output.writeVarLong(schema.fragmentIndexCount());
    for (int index = 0; index < schema.fragmentIndexCount(); index++) {
      Fragment fragment = schema.findFragment(index);
      output.writeString(fragment == null ? DROPPED_NAME : fragment.name());
      int firstIndex = index == Schema.HEADER_INDEX ? 1 : 0;
      output.writeVarLong(fragment == null ? 0 : fragment.rowWidth() - firstIndex);
      for (int i = firstIndex; fragment != null && i < fragment.rowWidth(); i++) {
        Field field = fragment.findField(i);
        output.writeString(field == null ? DROPPED_NAME : field.name());
        if (field != null) {
          writeType(output, field.type());
          output.writeBoolean(field.nullable());
        }
      }
    }
  }

  private static Schema readSchema(ByteReader input) {
    String identityName = input.readString();
    DataType identityType = readType(input);
    int fragmentCount = input.readLength();
    Schema.Builder builder = Schema.builder(input.readString(), identityName, identityType);
    for (int index = 0; index < fragmentCount; index++) {
      if (index != Schema.HEADER_INDEX) {
        builder.beginCollection(input.readString());
      }
      for (int remaining = input.readLength(); remaining > 0; remaining--) {
        String name = input.readString();
        if (name.equals(DROPPED_NAME)) {
          builder.skipField();
        } else {
          builder.addField(name, readType(input), input.readBoolean());
        }
      }
    }
    return builder.build();
  }

  private static void writeType(ByteWriter output, DataType type) {
    output.writeString(type.kind().name());
    output.writeVarLong(type.precision());
    output.writeVarLong(type.scale());
  }

  private static DataType readType(ByteReader input) {
    return new DataType(
        DataType.Kind.valueOf(input.readString()), input.readVarInt(), input.readVarInt());
  }

  private static void writeCapabilities(ByteWriter output, Capabilities capabilities) {
    output.writeVarLong(capabilities.filters().size());
    capabilities
        .filters()
        .forEach(
            (field, operators) -> {
              writeField(field, output);
              Codecs.writeList(
                  output, operators, (operator, _) -> output.writeString(operator.name()));
            });
    Codecs.writeList(output, capabilities.topKFields(), SourceDefinition::writeField);
    output.writeBoolean(capabilities.count());
    output.writeByte(
        (capabilities.aggregates() ? AGGREGATES_FLAG : 0)
            | (capabilities.groups() ? GROUPS_FLAG : 0));
    output.writeVarLong(capabilities.maxBoundIds());
    output.writeBoolean(capabilities.scan());
    Codecs.writeList(output, capabilities.bindingFields(), SourceDefinition::writeField);
  }

  private static Capabilities readCapabilities(ByteReader input, Schema schema) {
    Function<ByteReader, Field> fieldReader =
        _ -> schema.getFragment(input.readVarInt()).getField(input.readVarInt());
    Map<Field, Set<FieldFilter.Operator>> filters = new HashMap<>();
    for (int remaining = input.readLength(); remaining > 0; remaining--) {
      filters.put(
          fieldReader.apply(input),
          Set.copyOf(
              Codecs.readList(input, _ -> FieldFilter.Operator.valueOf(input.readString()))));
    }
    Set<Field> topKFields = Set.copyOf(Codecs.readList(input, fieldReader));
    boolean count = input.readBoolean();
    int flags = input.readByte();
    return new Capabilities(
        filters,
        topKFields,
        count,
        (flags & AGGREGATES_FLAG) != 0,
        (flags & GROUPS_FLAG) != 0,
        input.readVarInt(),
        input.readBoolean(),
        Set.copyOf(Codecs.readList(input, fieldReader)));
  }

  private static void writeField(Field field, ByteWriter output) {
    output.writeVarLong(field.fragmentIndex());
    output.writeVarLong(field.index());
  }

  private static void writeOption(ByteWriter output, Object value) {
    switch (value) {
      case Map<?, ?> map -> {
        output.writeByte(MAP_TAG);
        Map<String, Object> entries = new LinkedHashMap<>();
        map.forEach((key, entry) -> entries.put(key.toString(), entry));
        Codecs.writeMap(output, entries, SourceDefinition::writeOption);
      }
      case List<?> list -> {
        output.writeByte(LIST_TAG);
        Codecs.writeList(output, list, (element, _) -> writeOption(output, element));
      }
      case StoreConfig.Null _ -> output.writeByte(NULL_TAG);
      default -> {
        output.writeByte(SCALAR_TAG);
        output.writeString(
            value instanceof BigDecimal number ? number.toPlainString() : value.toString());
      }
    }
  }

  private static Object readOption(ByteReader input) {
    return switch (input.readByte()) {
      case MAP_TAG -> Codecs.readMap(input, SourceDefinition::readOption);
      case LIST_TAG -> Codecs.readList(input, SourceDefinition::readOption);
      case NULL_TAG -> StoreConfig.Null.VALUE;
      default -> input.readString();
    };
  }
}

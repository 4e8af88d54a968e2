package io.docfed.source.wire;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.catalog.Shard;
import io.docfed.model.change.Snapshot;
import io.docfed.model.expression.AggregateFunction;
import io.docfed.model.expression.TextPattern;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.AggregateResult;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FetchChunkResult;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Output;
import io.docfed.model.subquery.RowGrouping;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.StatisticsResult;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The encoding of subqueries and their results. Fields and fragments are encoded as indexes. */
public final class SubqueryCodec {
  private static final int FIND = 0;
  private static final int FETCH = 1;
  private static final int COUNT = 2;
  private static final int BOUNDS = 3;
  private static final int STATISTICS = 4;
  private static final int FIND_ANY = 5;
  private static final int FETCH_CHUNK = 6;
  private static final int AGGREGATE = 7;
  private static final int HEADER_VALUE = 0;
  private static final int ITEM_COUNT = 1;
  private static final int ITEM_SUM = 2;
  private static final FieldFilter.Operator[] OPERATORS = FieldFilter.Operator.values();

  private final Schema schema;
  private final ByteReader input;

  private SubqueryCodec(Schema schema, ByteReader input) {
    this.schema = schema;
    this.input = input;
  }

  /** Returns the payload of a {@link SourceMethods#SUBQUERY} call to the shard. */
  public static byte[] encodeRequest(
      Snapshot snapshot, Shard shard, boolean bulk, Subquery<?> subquery) {
    ByteWriter output = new ByteWriter();
    output.writeVarLong(snapshot.number());
    output.writeVarLong(snapshot.getLastCommit(shard));
    output.writeBoolean(bulk);
    write(output, subquery);

    return output.toByteArray();
  }

  public static void write(ByteWriter output, Subquery<?> subquery) {
    switch (subquery) {
      case Subquery.Find find -> {
        output.writeByte(FIND);
        writeSelection(output, find.selection());
        Field orderField = find.order().field();
        output.writeBoolean(orderField != null);
        if (orderField != null) {
          output.writeVarLong(orderField.index());
        }
        output.writeBoolean(find.order().descending());
        output.writeVarLong(find.limit());
        writeList(output, find.outputs(), SubqueryCodec::writeOutput);
      }
      case Subquery.Fetch fetch -> {
        output.writeByte(FETCH);
        writeFetch(output, fetch);
      }
      case Subquery.FetchChunk(Subquery.Fetch fetch, int offset) -> {
        output.writeByte(FETCH_CHUNK);
        writeFetch(output, fetch);
        output.writeVarLong(offset);
      }
      case Subquery.FindAny any -> {
        output.writeByte(FIND_ANY);
        any.range().write(output);
        writeList(
            output,
            any.alternatives(),
            (target, atoms) -> writeList(target, atoms, SubqueryCodec::writeAtom));
        output.writeBoolean(any.descending());
        output.writeVarLong(any.limit());
      }
      case Subquery.Count(Selection selection) -> {
        output.writeByte(COUNT);
        writeSelection(output, selection);
      }
      case Subquery.Aggregate(Selection selection, RowGrouping grouping, int maxBytes) -> {
        output.writeByte(AGGREGATE);
        writeSelection(output, selection);
        writeGrouping(output, grouping);
        output.writeVarLong(maxBytes);
      }
      case Subquery.Bounds(Selection selection) -> {
        output.writeByte(BOUNDS);
        writeSelection(output, selection);
      }
      case Subquery.Statistics(int sampleSize) -> {
        output.writeByte(STATISTICS);
        output.writeVarLong(sampleSize);
      }
    }
  }

  private static void writeFetch(ByteWriter output, Subquery.Fetch fetch) {
    IdListEncoder.writeIds(output, fetch.ids());
    writeList(output, fetch.projections(), SubqueryCodec::writeProjection);
    Values.write(output, fetch.afterKey());
    output.writeVarLong(fetch.maxBytes());
  }

  private static <T> void writeList(
      ByteWriter output, List<T> elements, BiConsumer<ByteWriter, T> writer) {
    output.writeVarLong(elements.size());
    for (T element : elements) {
      writer.accept(output, element);
    }
  }

  private static void writeSelection(ByteWriter output, Selection selection) {
    selection.range().write(output);
    IdList ids = selection.ids();
    output.writeBoolean(ids != null);
    if (ids != null) {
      IdListEncoder.writeIds(output, ids);
    }
    writeList(output, selection.atoms(), SubqueryCodec::writeAtom);
  }

  public static void writeAtom(ByteWriter output, Atom atom) {
    output.writeVarLong(atom.fragment().index());
    writeList(output, atom.filters(), SubqueryCodec::writeFilter);
  }

  private static void writeFilter(ByteWriter output, FieldFilter filter) {
    output.writeVarLong(filter.field().index());
    output.writeByte(filter.getOperator().ordinal());
    switch (filter) {
      case FieldFilter.In in -> writeList(output, in.values(), Values::write);
      case FieldFilter.Range range -> {
        output.writeSignedVarLong(range.min());
        output.writeSignedVarLong(range.max());
      }
      case FieldFilter.Prefix prefix -> output.writeString(prefix.prefix());
      case FieldFilter.Text(_, TextPattern pattern) -> {
        output.writeString(pattern.getKind().name());
        output.writeString(pattern.getSource());
        output.writeVarLong(Float.floatToIntBits(pattern.getMinSimilarity()));
      }
    }
  }

  public static void writeGrouping(ByteWriter output, RowGrouping grouping) {
    writeAtom(output, grouping.rows());
    writeList(output, grouping.keyFields(), SubqueryCodec::writeGroupedField);
    writeList(
        output,
        grouping.measures(),
        (_, measure) -> {
          output.writeString(measure.function().name());
          output.writeBoolean(measure.field() != null);
          if (measure.field() != null) {
            writeGroupedField(output, measure.field());
          }
        });
    writeList(output, grouping.dayFields(), SubqueryCodec::writeGroupedField);
  }

  private static void writeGroupedField(ByteWriter output, Field field) {
    output.writeBoolean(field.isHeaderField());
    output.writeVarLong(field.index());
  }

  private static void writeOutput(ByteWriter output, Output value) {
    switch (value) {
      case Output.HeaderValue(Field field) -> {
        output.writeByte(HEADER_VALUE);
        output.writeVarLong(field.index());
      }
      case Output.ItemCount(Atom atom) -> {
        output.writeByte(ITEM_COUNT);
        writeAtom(output, atom);
      }
      case Output.ItemSum(Atom atom, Field field) -> {
        output.writeByte(ITEM_SUM);
        writeAtom(output, atom);
        output.writeVarLong(field.index());
      }
    }
  }

  private static void writeProjection(ByteWriter output, RowProjection projection) {
    writeAtom(output, projection.atom());
    writeList(output, projection.fields(), (target, field) -> target.writeVarLong(field.index()));
    output.writeVarLong(projection.maxRows());
  }

  /** Reads a subquery whose values all fit their fields, or throws IllegalArgumentException. */
  public static Subquery<?> read(Schema schema, ByteReader input) {
    return new SubqueryCodec(schema, input).readSubquery();
  }

  /** Reads what {@link #writeAtom} wrote, with the checks of {@link #read}. */
  public static Atom readAtom(Schema schema, ByteReader input) {
    return new SubqueryCodec(schema, input).readNextAtom();
  }

  /** Reads what {@link #writeGrouping} wrote, with the checks of {@link #read}. */
  public static RowGrouping readGrouping(Schema schema, ByteReader input) {
    return new SubqueryCodec(schema, input).readNextGrouping();
  }

  private Subquery<?> readSubquery() {
    int tag = input.readByte();
    return switch (tag) {
      case FIND ->
          new Subquery.Find(
              readSelection(),
              new Order(
                  input.readBoolean() ? readField(schema.getHeader()) : null, input.readBoolean()),
              input.readVarInt(),
              readList(this::readNextOutput));
      case FETCH -> readFetch();
      case FETCH_CHUNK -> new Subquery.FetchChunk(readFetch(), input.readVarInt());
      case FIND_ANY ->
          new Subquery.FindAny(
              readRange(),
              readList(() -> readList(this::readNextAtom)),
              input.readBoolean(),
              input.readVarInt());
      case AGGREGATE ->
          new Subquery.Aggregate(readSelection(), readNextGrouping(), input.readVarInt());
      case COUNT -> new Subquery.Count(readSelection());
      case BOUNDS -> new Subquery.Bounds(readSelection());
      case STATISTICS -> new Subquery.Statistics(input.readVarInt());
      default -> throw new IllegalArgumentException("unknown subquery tag " + tag);
    };
  }

  private Subquery.Fetch readFetch() {
    IdList ids = readIds();
    List<RowProjection> projections = readList(this::readProjection);
    Object afterKey = Values.read(input);
    if (afterKey != null) {
      for (RowProjection projection : projections) {
        checkArgument(
            !projection.getFragment().isHeader(), "the header has no key to continue after");
        checkType(projection.getFragment().getKeyField().type(), afterKey);
      }
    }
    return new Subquery.Fetch(ids, projections, afterKey, input.readVarInt());
  }

  private <T> List<T> readList(Supplier<T> reader) {
    int size = input.readLength();
    List<T> elements = new ArrayList<>(size);
    for (int i = 0; i < size; i++) {
      elements.add(reader.get());
    }
    return elements;
  }

  private IdRange readRange() {
    IdRange range = IdRange.read(input);
    checkId(range.start());
    checkId(range.end());
    return range;
  }

  private Selection readSelection() {
    return new Selection(
        readRange(), input.readBoolean() ? readIds() : null, readList(this::readNextAtom));
  }

  private IdList readIds() {
    IdList ids = IdList.read(input);
    checkId(ids.isEmpty() ? null : ids.getFirst());
    return ids;
  }

  private Atom readNextAtom() {
    Fragment fragment = schema.getFragment(input.readVarInt());
    return new Atom(fragment, readList(() -> readFilter(fragment)));
  }

  private FieldFilter readFilter(Fragment fragment) {
    Field field = readField(fragment);
    int ordinal = input.readByte();
    checkArgument(ordinal < OPERATORS.length, "unknown filter tag %s", ordinal);
    return switch (OPERATORS[ordinal]) {
      case EQUALITY ->
          new FieldFilter.In(field, readList(() -> checkType(field.type(), Values.read(input))));
      case RANGE ->
          new FieldFilter.Range(field, input.readSignedVarLong(), input.readSignedVarLong());
      case PREFIX -> new FieldFilter.Prefix(field, input.readString());
      case TEXT ->
          new FieldFilter.Text(
              field,
              new TextPattern(
                  TextPattern.Kind.valueOf(input.readString()),
                  input.readString(),
                  Float.intBitsToFloat(input.readVarInt())));
    };
  }

  private RowGrouping readNextGrouping() {
    Atom rows = readNextAtom();
    return new RowGrouping(
        rows,
        readList(() -> readGroupedField(rows)),
        readList(
            () ->
                new RowGrouping.Measure(
                    AggregateFunction.valueOf(input.readString()),
                    input.readBoolean() ? readGroupedField(rows) : null)),
        readList(() -> readGroupedField(rows)));
  }

  private Field readGroupedField(Atom rows) {
    return readField(input.readBoolean() ? schema.getHeader() : rows.fragment());
  }

  private Output readNextOutput() {
    int tag = input.readByte();
    if (tag == HEADER_VALUE) {
      return new Output.HeaderValue(readField(schema.getHeader()));
    }
    checkArgument(tag == ITEM_COUNT || tag == ITEM_SUM, "unknown output tag %s", tag);
    Atom atom = readNextAtom();
    return tag == ITEM_COUNT
        ? new Output.ItemCount(atom)
        : new Output.ItemSum(atom, readField(atom.fragment()));
  }

  private RowProjection readProjection() {
    Atom atom = readNextAtom();
    return new RowProjection(atom, readList(() -> readField(atom.fragment())), input.readVarInt());
  }

  private Field readField(Fragment fragment) {
    return fragment.getField(input.readVarInt());
  }

  private void checkId(@Nullable DocumentId id) {
    if (id != null) {
      checkType(schema.identityType(), id.getStoredValue());
    }
  }

  @CanIgnoreReturnValue
  private static Object checkType(DataType type, @Nullable Object value) {
    if (value == null
        || !(type.isStoredAsText() ? value instanceof String : value instanceof Long)) {
      throw new IllegalArgumentException("a value is not of type " + type);
    }
    return value;
  }

  public static byte[] encodeResult(Object result) {
    return encodeResponse(result, 0);
  }

  /** Returns the result, followed by the time that the source worked on it. */
  public static byte[] encodeResponse(Object result, long serviceNanos) {
    ByteWriter output = new ByteWriter();
    switch (result) {
      case FindResult found -> found.write(output);
      case FetchResult fetched -> {
        output.writeVarLong(serviceNanos);
        return fetched.encodeWithSuffix(output);
      }
      case FetchChunkResult chunk -> chunk.write(output);
      case AggregateResult groups -> groups.write(output);
      case Long count -> output.writeVarLong(count);
      case IdRange bounds -> bounds.write(output);
      case StatisticsResult statistics -> statistics.write(output);
      default -> throw new IllegalArgumentException("not a subquery result: " + result.getClass());
    }
    output.writeVarLong(serviceNanos);
    return output.toByteArray();
  }

  public static <R> R decodeResult(Subquery<R> subquery, byte[] payload) {
    return readResult(subquery, new ByteReader(payload));
  }

  /** Reads what follows the result. A node of release 0.1 sends nothing there. */
  public static long readServiceNanos(ByteReader input) {
    return input.getRemaining() == 0 ? 0 : input.readVarLong();
  }

  @SuppressWarnings("unchecked") // Each subquery type fixes its result type.
  public static <R> R readResult(Subquery<R> subquery, ByteReader input) {
    Object result =
        switch (subquery) {
          case Subquery.Find _, Subquery.FindAny _ -> FindResult.read(input);
          case Subquery.FetchChunk _ -> FetchChunkResult.read(input);
          case Subquery.Fetch _ -> FetchResult.read(input);
          case Subquery.Aggregate _ -> AggregateResult.read(input);
          case Subquery.Count _ -> input.readVarLong();
          case Subquery.Bounds _ -> IdRange.read(input);
          case Subquery.Statistics _ -> StatisticsResult.read(input);
        };
    return (R) result;
  }
}

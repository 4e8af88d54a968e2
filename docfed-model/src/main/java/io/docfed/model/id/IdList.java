package io.docfed.model.id;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Strings;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.value.Values;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An immutable set of ids in ascending order. Numeric ids are not boxed. */
public final class IdList implements Iterable<DocumentId> {
  private static final long[] NO_NUMBERS = {};
  public static final IdList EMPTY = new IdList(NO_NUMBERS, null, 0, 0);

  /** A list that is this many times longer than another is searched instead of merged. */
  private static final int MAX_MERGE_RATIO = 16;

  private final long[] numbers;
  private final String @Nullable [] texts;
  private final int offset;
  private final int size;

  private IdList(long[] numbers, String @Nullable [] texts, int offset, int size) {
    this.numbers = numbers;
    this.texts = texts;
    this.offset = offset;
    this.size = size;
  }

  /** Takes ownership of a range of strictly ascending values. */
  public static IdList wrap(long[] ascendingValues, int offset, int size) {
    return new IdList(ascendingValues, null, offset, size);
  }

  private static IdList wrap(LongBuffer values) {
    return wrap(values.array(), 0, values.limit());
  }

  public static IdList of(DocumentId... ids) {
    return copyOf(Arrays.asList(ids));
  }

  /** Accepts ids in any order, with duplicates. */
  public static IdList copyOf(Collection<DocumentId> ids) {
    Builder builder = new Builder(ids.size());
    ids.forEach(builder::add);
    return builder.build();
  }

  public int size() {
    return size;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  public boolean isText() {
    return texts != null;
  }

  public DocumentId get(int index) {
    Objects.checkIndex(index, size);
    return texts == null
        ? DocumentId.of(numbers[offset + index])
        : DocumentId.of(texts[offset + index]);
  }

  /** Returns a numeric id without allocation. */
  public long getLong(int index) {
    return numbers[offset + index];
  }

  public DocumentId getFirst() {
    return get(0);
  }

  public DocumentId getLast() {
    return get(size - 1);
  }

  /** Returns the smallest range that contains this non-empty list. */
  public IdRange getRange() {
    return IdRange.closed(getFirst(), getLast());
  }

  /** Compares the id at index with the id of other at otherIndex. */
  public int compare(int index, IdList other, int otherIndex) {
    return texts == null || other.texts == null
        ? Long.compare(getLong(index), other.getLong(otherIndex))
        : Values.compareStrings(texts[offset + index], other.texts[other.offset + otherIndex]);
  }

  /** Returns the index of id, or -(insertion point) - 1 if it is absent. */
  public int indexOf(DocumentId id) {
    if (size == 0) {
      return -1;
    }
    int index =
        texts == null
            ? Arrays.binarySearch(numbers, offset, offset + size, ((DocumentId.Numeric) id).value())
            : Arrays.binarySearch(
                texts,
                offset,
                offset + size,
                ((DocumentId.Text) id).value(),
                Values::compareStrings);
    return index >= 0 ? index - offset : index + offset;
  }

  public boolean contains(DocumentId id) {
    return indexOf(id) >= 0;
  }

  /** Returns the index of the first id that is at least id, or the size. */
  public int findLowerBound(DocumentId id) {
    int index = indexOf(id);
    return index >= 0 ? index : -index - 1;
  }

  /**
   * Returns the first index from fromIndex whose id is at least the id of other at otherIndex, in
   * time logarithmic in the distance.
   */
  public int advance(int fromIndex, IdList other, int otherIndex) {
    int low = fromIndex;
    int high = fromIndex;
    for (int step = 1; high < size && compare(high, other, otherIndex) < 0; step *= 2) {
      low = high + 1;
      high += step;
    }
    high = Math.min(high, size);
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (compare(middle, other, otherIndex) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  public IdList slice(int fromIndex, int toIndex) {
    Objects.checkFromToIndex(fromIndex, toIndex, size);
    return toIndex - fromIndex == size
        ? this
        : new IdList(numbers, texts, offset + fromIndex, toIndex - fromIndex);
  }

  /** Returns consecutive slices of maxSize ids, of which the last may be shorter. */
  public List<IdList> partition(int maxSize) {
    List<IdList> slices = new ArrayList<>(Math.ceilDiv(size, maxSize));
    for (int start = 0; start < size; start += maxSize) {
      slices.add(slice(start, start + Math.min(maxSize, size - start)));
    }
    return slices;
  }

  public IdList within(IdRange range) {
    int fromIndex = range.start() == null ? 0 : findLowerBound(range.start());
    int toIndex = range.end() == null ? size : findLowerBound(range.end());
    return slice(fromIndex, Math.max(fromIndex, toIndex));
  }

  /** Returns the count largest ids if descending, else the count smallest. */
  public IdList limit(int count, boolean descending) {
    return count >= size ? this : descending ? slice(size - count, size) : slice(0, count);
  }

  /** Returns the ids whose indexes satisfy the predicate, which is called in ascending order. */
  public IdList select(IntPredicate indexPredicate) {
    Builder builder = new Builder(Math.min(size, 1024));
    for (int i = 0; i < size; i++) {
      if (indexPredicate.test(i)) {
        builder.add(this, i);
      }
    }
    return builder.build();
  }

  public IdList intersect(IdList other) {
    return other.size < size
        ? other.selectByMembership(this, true)
        : selectByMembership(other, true);
  }

  public IdList subtract(IdList other) {
    return other.isEmpty() ? this : selectByMembership(other, false);
  }

  public IdList union(IdList other) {
    if (isEmpty() || other.isEmpty()) {
      return isEmpty() ? other : this;
    }
    if (texts == null) {
      return wrap(
          SortedLongs.union(numbers, offset, size, other.numbers, other.offset, other.size));
    }
    Builder builder = new Builder(size + other.size);
    int index = 0;
    int otherIndex = 0;
    while (index < size || otherIndex < other.size) {
      int comparison =
          index == size ? 1 : otherIndex == other.size ? -1 : compare(index, other, otherIndex);
      if (comparison <= 0) {
        builder.add(this, index++);
        otherIndex += comparison == 0 ? 1 : 0;
      } else {
        builder.add(other, otherIndex++);
      }
    }
    return builder.build();
  }

  public static IdList unionAll(List<IdList> lists) {
    int middle = lists.size() / 2;
    return switch (lists.size()) {
      case 0 -> EMPTY;
      case 1 -> lists.getFirst();
      default ->
          unionAll(lists.subList(0, middle)).union(unionAll(lists.subList(middle, lists.size())));
    };
  }

  private IdList selectByMembership(IdList other, boolean keepMembers) {
    if (texts == null && other.size < MAX_MERGE_RATIO * (long) size) {
      return wrap(
          SortedLongs.selectByMembership(
              numbers, offset, size, other.numbers, other.offset, other.size, keepMembers));
    }
    Builder builder = new Builder(size);
    int otherIndex = 0;
    for (int i = 0; i < size; i++) {
      otherIndex = other.advance(otherIndex, this, i);
      if ((otherIndex < other.size && compare(i, other, otherIndex) == 0) == keepMembers) {
        builder.add(this, i);
      }
    }
    return builder.build();
  }

  /** Writes numeric ids as varint deltas, and text ids without the previous id's prefix. */
  public void write(ByteWriter output) {
    output.writeBoolean(texts != null);
    output.writeVarLong(size);
    long previous = 0;
    for (int i = offset; i < offset + size; i++) {
      if (texts == null) {
        output.writeVarLong(numbers[i] - previous);
        previous = numbers[i];
      } else {
        int prefixLength = i == offset ? 0 : Strings.commonPrefix(texts[i - 1], texts[i]).length();
        output.writeVarLong(prefixLength);
        output.writeString(texts[i].substring(prefixLength));
      }
    }
  }

  public static IdList read(ByteReader input) {
    boolean isText = input.readBoolean();
    int size = input.readLength();
    Builder builder = new Builder(size);
    long previous = 0;
    String previousText = "";
    for (int i = 0; i < size; i++) {
      if (isText) {
        int prefixLength = input.readVarInt();
        checkArgument(
            prefixLength <= previousText.length(),
            "an id's prefix length %s exceeds the previous id",
            prefixLength);
        previousText = previousText.substring(0, prefixLength) + input.readString();
        builder.add(previousText);
      } else {
        previous += input.readVarLong();
        builder.add(previous);
      }
    }
    if (!builder.ascending) {
      throw new IllegalArgumentException(
          "the " + builder.size() + " encoded ids are not strictly ascending");
    }
    return builder.build();
  }

  public List<DocumentId> toList() {
    return IntStream.range(0, size).mapToObj(this::get).toList();
  }

  @Override
  public Iterator<DocumentId> iterator() {
    return IntStream.range(0, size).mapToObj(this::get).iterator();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof IdList list && toList().equals(list.toList());
  }

  @Override
  public int hashCode() {
    return toList().hashCode();
  }

  @Override
  public String toString() {
    return size <= 20 ? toList().toString() : size + " ids in " + getRange();
  }

  /**
   * Collects ids. Ascending input is cheapest; other input is sorted and deduplicated. Builds once.
   */
  public static final class Builder {
    private final int initialCapacity;
    private long[] numbers = NO_NUMBERS;
    private @Nullable List<String> texts;
    private int size;
    private boolean ascending = true;

    public Builder(int initialCapacity) {
      this.initialCapacity = Math.max(4, initialCapacity);
    }

    public int size() {
      return size;
    }

    public void add(long value) {
      if (size == numbers.length) {
        numbers = Arrays.copyOf(numbers, Math.max(initialCapacity, size * 2));
      }
      ascending &= size == 0 || numbers[size - 1] < value;
      numbers[size++] = value;
    }

    public void add(String value) {
      if (texts == null) {
        texts = new ArrayList<>(initialCapacity);
      }
      ascending &= size == 0 || Values.compareStrings(texts.getLast(), value) < 0;
      texts.add(value);
      size++;
    }

    public void add(DocumentId id) {
      switch (id) {
        case DocumentId.Numeric number -> add(number.value());
        case DocumentId.Text text -> add(text.value());
      }
    }

    public void add(IdList list, int index) {
      if (list.texts == null) {
        add(list.getLong(index));
      } else {
        add(list.texts[list.offset + index]);
      }
    }

    public IdList build() {
      if (texts != null) {
        Stream<String> sorted =
            ascending ? texts.stream() : texts.stream().sorted(Values::compareStrings).distinct();
        String[] values = sorted.toArray(String[]::new);
        return new IdList(NO_NUMBERS, values, 0, values.length);
      }
      int distinctCount = size;
      if (!ascending) {
        Arrays.sort(numbers, 0, size);
        distinctCount = 1;
        for (int i = 1; i < size; i++) {
          if (numbers[i] != numbers[distinctCount - 1]) {
            numbers[distinctCount++] = numbers[i];
          }
        }
      }
      return wrap(numbers, 0, distinctCount);
    }
  }
}

package io.docfed.model.json;

import com.google.common.base.Utf8;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.ViewGroup;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.model.value.Values;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.LongToIntFunction;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that rows have their required fields and that some source's view selects them. A failure
 * is INVALID_REQUEST. Thread-safe.
 */
public final class DocumentValidator {
  /** A commit holds a changed row before and after in one log entry of at most 16 MiB. */
  private static final int MAX_ROW_TEXT_BYTES = 15 << 19;

  /** For a row that is already larger, of which a commit holds one copy and the changed values. */
  private static final int MAX_ADOPTED_ROW_TEXT_BYTES = 14 << 20;

  /** What a user may write into a row, however many of its texts are hidden. */
  private static final int MIN_VISIBLE_TEXT_BYTES = 1 << 19;

  private final Federation federation;

  public DocumentValidator(Federation federation) {
    this.federation = federation;
  }

  /** Checks a whole header: each of its fields must have a source. */
  public void checkHeader(Row header) {
    checkRequiredFields(federation.getSchema().getHeader(), header);
    checkRowSize(federation.getSchema().getHeader(), null, header);
    for (ViewGroup group : federation.getGroups()) {
      if (group.fragment().isHeader()) {
        checkHolder(group, header, header, _ -> true);
      }
    }
  }

  /**
   * Checks the fields of one part of a header, which replaces {@code before} unless that is null.
   */
  public static void checkHeaderGroup(ViewGroup group, @Nullable Row before, Row header) {
    checkRequiredFields(group.fragment(), group.fields(), header);
    checkHolder(group, header, header, field -> isChanged(field, before, header));
  }

  /** Checks a whole item of the document that has this header. */
  public void checkItem(Fragment collection, Row header, Row item) {
    checkRowSize(collection, null, item);
    checkChangedItem(collection, null, header, null, item);
  }

  /**
   * Like {@link #checkItem}, for a header and an item that replace the given ones unless those are
   * null. It does not check the item's size.
   */
  public void checkChangedItem(
      Fragment collection, @Nullable Row headerBefore, Row header, @Nullable Row before, Row item) {
    checkRequiredFields(collection, item);
    checkHolder(
        federation.getGroup(collection),
        header,
        item,
        field ->
            field.isHeaderField()
                ? isChanged(field, headerBefore, header)
                : isChanged(field, before, item));
  }

  /** Throws LIMIT_EXCEEDED if the row is, or grows, too large for a later amendment. */
  public static void checkRowSize(Fragment fragment, @Nullable Row before, Row after) {
    checkGrowth(
        fragment,
        before,
        after,
        oldByteCount ->
            oldByteCount > MAX_ROW_TEXT_BYTES ? MAX_ADOPTED_ROW_TEXT_BYTES : MAX_ROW_TEXT_BYTES);
  }

  private static void checkGrowth(
      Fragment fragment, @Nullable Row before, Row after, LongToIntFunction limitByOldSize) {
    // A character has at most three bytes, so most rows need no count.
    if (3 * measureText(fragment.fields(), after, String::length) <= MAX_ROW_TEXT_BYTES) {
      return;
    }
    long byteCount = measureText(fragment.fields(), after, Utf8::encodedLength);
    long oldByteCount =
        before == null ? 0 : measureText(fragment.fields(), before, Utf8::encodedLength);
    int limit = limitByOldSize.applyAsInt(oldByteCount);
    if (byteCount > Math.max(limit, oldByteCount)) {
      throw new DocfedException(
          ErrorCode.LIMIT_EXCEEDED,
          "a row of %s exceeds the limit of %d bytes of text".formatted(fragment, limit));
    }
  }

  /**
   * Replaces {@link #checkRowSize} for a user who sees only some fields. The visible texts must not
   * grow into the space that the hidden ones could take, so the outcome depends on no hidden length
   * up to the limit of an adopted row.
   */
  public static void checkVisibleRowSize(
      Fragment fragment, List<Field> visibleFields, Row before, Row after) {
    long hiddenTextCount =
        fragment.fields().stream()
            .filter(field -> field.type().isStoredAsText() && !visibleFields.contains(field))
            .count();
    if (hiddenTextCount == 0) {
      checkRowSize(fragment, before, after);
      return;
    }
    long limit =
        Math.max(
            MIN_VISIBLE_TEXT_BYTES, MAX_ROW_TEXT_BYTES - hiddenTextCount * Values.MAX_STRING_BYTES);
    long byteCount = measureText(visibleFields, after, Utf8::encodedLength);
    if (byteCount > Math.max(limit, measureText(visibleFields, before, Utf8::encodedLength))) {
      throw new DocfedException(
          ErrorCode.LIMIT_EXCEEDED,
          "a row of %s has %d bytes of text in the fields that you can see, and their limit is %d"
              .formatted(fragment, byteCount, limit));
    }
    checkGrowth(fragment, before, after, _ -> MAX_ADOPTED_ROW_TEXT_BYTES + MIN_VISIBLE_TEXT_BYTES);
  }

  private static long measureText(List<Field> fields, Row row, ToIntFunction<String> length) {
    long total = 0;
    for (Field field : fields) {
      total += row.get(field) instanceof String text ? length.applyAsInt(text) : 0;
    }
    return total;
  }

  public static void checkRequiredFields(Fragment fragment, Row row) {
    checkRequiredFields(fragment, fragment.fields(), row);
  }

  private static void checkRequiredFields(Fragment fragment, List<Field> fields, Row row) {
    for (Field field : fields) {
      if (!field.nullable() && row.get(field) == null && !field.equals(Schema.VERSION_FIELD)) {
        throw new DocfedException(
            ErrorCode.INVALID_REQUEST,
            (fragment.isHeader() ? "" : fragment + ".")
                + field
                + " is required, but is null or absent");
      }
    }
  }

  /**
   * Checks every row of a document, and that the keys of each collection are distinct and
   * ascending.
   */
  public void checkDocument(Document document) {
    checkHeader(document.getHeader());
    for (Fragment collection : federation.getSchema().getCollections()) {
      Object previousKey = null;
      for (Row item : document.getRows(collection)) {
        checkItem(collection, document.getHeader(), item);
        if (previousKey != null && Values.compare(previousKey, item.getKey()) >= 0) {
          throw new DocfedException(
              ErrorCode.INVALID_REQUEST,
              collection + " has two items with " + describeValue(collection.getKeyField(), item));
        }
        previousKey = item.getKey();
      }
    }
  }

  private static boolean isChanged(Field field, @Nullable Row before, Row after) {
    return before == null || !Objects.equals(before.get(field), after.get(field));
  }

  /** The error quotes only new values, because a stored one may be hidden from the user. */
  private static void checkHolder(ViewGroup group, Row header, Row row, Predicate<Field> isNew) {
    for (Source source : group.sources()) {
      if (FieldFilter.matchesAll(source.getHeaderSelection(), header)
          && source.getView(group.fragment()).selects(row)) {
        return;
      }
    }
    String values =
        group.sources().stream()
            .flatMap(
                source ->
                    Stream.concat(
                        source.getHeaderSelection().stream(),
                        source.getView(group.fragment()).selection().stream()))
            .map(FieldFilter::field)
            .distinct()
            .sorted(Comparator.comparing(isNew.negate()::test))
            .map(
                field ->
                    isNew.test(field)
                        ? describeValue(field, field.isHeaderField() ? header : row)
                        : "its stored values")
            .distinct()
            .collect(Collectors.joining(" AND "));
    throw new DocfedException(
        ErrorCode.INVALID_REQUEST, "no source holds " + group.fragment() + " with " + values);
  }

  private static String describeValue(Field field, Row row) {
    return FieldFilter.In.of(field, Objects.requireNonNull(row.get(field))).toString();
  }
}

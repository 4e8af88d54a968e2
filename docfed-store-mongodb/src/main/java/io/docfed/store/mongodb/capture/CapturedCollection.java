package io.docfed.store.mongodb.capture;

import io.docfed.model.change.RowKey;
import io.docfed.source.capture.CapturedRow;
import io.docfed.source.capture.ChangeEvent;
import io.docfed.store.mongodb.MappedFragment;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/** A MongoDB collection, and the fragments that its documents hold. */
record CapturedCollection(String name, List<FragmentDecoder> decoders) {
  static List<CapturedCollection> groupFragments(List<MappedFragment> fragments) {
    return fragments.stream()
        .collect(
            Collectors.groupingBy(
                MappedFragment::collectionName,
                LinkedHashMap::new,
                Collectors.mapping(FragmentDecoder::new, Collectors.toList())))
        .entrySet()
        .stream()
        .map(entry -> new CapturedCollection(entry.getKey(), entry.getValue()))
        .toList();
  }

  List<MappedFragment> listFragments() {
    return decoders.stream().map(FragmentDecoder::getFragment).toList();
  }

  /** Returns the paths that the rows are read from, with {@code _id}. */
  List<String> listReadPaths() {
    return prependId(
        listFragments().stream()
            .flatMap(fragment -> fragment.listReadPaths(fragment.fields()).stream()));
  }

  /** Returns the paths that identify a document's rows, with {@code _id}. */
  List<String> listKeyPaths() {
    return prependId(
        listFragments().stream().flatMap(fragment -> fragment.listSortPaths().stream()));
  }

  private static List<String> prependId(Stream<String> paths) {
    return Stream.concat(Stream.of("_id"), paths).toList();
  }

  void decodeRows(BsonDocument document, BiConsumer<RowKey, CapturedRow> consumer) {
    decoders.forEach(decoder -> decoder.decodeRows(document, consumer));
  }

  /**
   * Passes on the events that turn the rows of one image of a document into those of another.
   *
   * @param before needs only {@link #listKeyPaths}. Null for an insert
   * @param after null for a delete
   */
  void decodeChange(
      @Nullable BsonDocument before, @Nullable BsonDocument after, Consumer<ChangeEvent> consumer) {
    for (FragmentDecoder decoder : decoders) {
      if (before != null && (after == null || !decoder.hasSameRowKey(before, after))) {
        consumer.accept(decoder.createRemoval(before));
      }
    }
    if (after != null) {
      // Either all collections of a source are nested, or none.
      boolean isNested = decoders.getLast().getFragment().arrayPath() != null;
      decodeRows(
          after,
          (key, row) ->
              consumer.accept(
                  new ChangeEvent.Upsert(key, row, before == null, isNested && key.isHeader())));
    }
  }

  /** Returns whether the index admits only one document for each valid key of the fragment. */
  static boolean isKeyIndex(BsonDocument index, MappedFragment fragment) {
    BsonDocument key = index.getDocument("key");
    return (isEnabled(index, "unique") || index.getString("name").getValue().equals("_id_"))
        && !index.containsKey("partialFilterExpression")
        && fragment.listSortPaths().containsAll(key.keySet());
  }

  /** Older servers store an index's option as the number that its creator has sent. */
  private static boolean isEnabled(BsonDocument index, String option) {
    return index.isNumber(option)
        ? index.getNumber(option).intValue() != 0
        : BsonBoolean.TRUE.equals(index.get(option));
  }
}

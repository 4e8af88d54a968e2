package io.docfed.source.node.baseline;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.docfed.commitlog.CommitLog;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.DataType;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.client.InitialRows;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.store.StoreReader;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How many rows a managed database had when its shard accepted rows that the log does not hold. A
 * rebaseline can tell from it that some are missing. Its encoding is a stored format.
 *
 * @param ids contains every counted row's id, so that rows of later ids replace no missing one
 * @param countsByFragment by the fragment's index
 */
public record RowCounts(IdRange ids, Map<Integer, Long> countsByFragment) {
  private static final String KEY_PREFIX = "row-counts/";
  private static final int PAGE_SIZE = 2048;

  /** Counts the rows of the source's views. No write may run meanwhile. */
  public static RowCounts countRows(StoreReader store, Source source, Deadline deadline) {
    IdList outerIds =
        IdList.unionAll(
            source.views().stream()
                .flatMap(
                    view ->
                        Stream.of(false, true)
                            .map(isDescending -> findOuterId(store, view, isDescending, deadline)))
                .toList());
    IdRange ids =
        outerIds.isEmpty() ? IdRange.ALL : IdRange.closed(outerIds.get(0), outerIds.getLast());
    Map<Integer, Long> counts = new TreeMap<>();
    source
        .views()
        .forEach(
            view -> counts.put(view.fragment().index(), countRows(store, view, ids, deadline)));
    return new RowCounts(ids, counts);
  }

  /** Counts the view's rows of the ids. */
  public static long countRows(
      StoreReader store, FragmentView view, IdRange ids, Deadline deadline) {
    if (ids.isEmpty()) {
      return 0;
    }
    ReadOptions options = ReadOptions.createLatest(deadline);
    Selection selection = Selection.of(createAtom(view)).withRange(ids);
    if (view.fragment().isHeader()) {
      return store.count(selection, options);
    }
    StoredRows rows =
        new StoredRows(
            store,
            new RowProjection(
                createAtom(view), List.of(view.fragment().getKeyField()), Integer.MAX_VALUE),
            deadline);
    LongAdder rowCount = new LongAdder();
    while (!selection.range().isEmpty()) {
      IdList page =
          store
              .find(
                  new Subquery.Find(selection, Order.IDENTITY_ASCENDING, PAGE_SIZE, List.of()),
                  options)
              .ids();
      if (page.isEmpty()) {
        break;
      }
      rows.forEachRow(page, (_, _) -> rowCount.increment());
      selection = selection.withRange(ids.intersect(IdRange.above(page.getLast())));
    }
    return rowCount.sum();
  }

  /** Returns at most one id. */
  private static IdList findOuterId(
      StoreReader store, FragmentView view, boolean isDescending, Deadline deadline) {
    return store
        .find(
            new Subquery.Find(
                Selection.of(createAtom(view)), new Order(null, isDescending), 1, List.of()),
            ReadOptions.createLatest(deadline))
        .ids();
  }

  private static Atom createAtom(FragmentView view) {
    return new Atom(view.fragment(), view.selection());
  }

  /** Returns the name of the rows with which a shard began, which their checksum tells apart. */
  static String formatInitialName(Shard shard, String checksum) {
    return "initial-"
        + shard.getName()
        + "-"
        + Hashing.sha256().hashString(checksum, UTF_8).asLong();
  }

  /**
   * Call this before the rows are accepted. The name is a baseline's id, or that of initial rows.
   */
  public void writeTo(CommitLog log, String name, Deadline deadline) {
    ByteWriter output = new ByteWriter();
    ids.write(output);
    countsByFragment.forEach(
        (index, count) -> {
          output.writeVarLong(index);
          output.writeVarLong(count);
        });
    log.putMetadata(KEY_PREFIX + name, output.toByteArray(), deadline);
  }

  /** Returns null if an earlier release has accepted the rows. */
  public static @Nullable RowCounts find(String name, Map<String, byte[]> metadata) {
    byte[] encoded = metadata.get(KEY_PREFIX + name);
    if (encoded == null) {
      return null;
    }
    ByteReader input = new ByteReader(encoded);
    IdRange ids = IdRange.read(input);
    Map<Integer, Long> counts = new TreeMap<>();
    while (input.getRemaining() > 0) {
      counts.put(input.readVarInt(), input.readVarLong());
    }
    return new RowCounts(ids, counts);
  }

  /** Returns the counts of the rows with which the shard began, or null if the log has none. */
  public static @Nullable RowCounts findInitial(
      Shard shard, DataType identityType, Map<String, byte[]> metadata) {
    byte[] checksum =
        metadata.get(InitialRows.formatKey(shard, InitialRows.getGeneration(shard, metadata)));
    return checksum == null || Adoption.recordsEmptyStart(shard, metadata)
        ? new RowCounts(IdRange.empty(identityType), Map.of())
        : find(formatInitialName(shard, new String(checksum, UTF_8)), metadata);
  }
}

package io.docfed.mediator.fetch;

import io.docfed.mediator.fetch.SubqueryRunner.Call;
import io.docfed.mediator.read.ResourceGovernor;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Shard;
import io.docfed.model.id.IdList;
import io.docfed.model.io.ByteReader;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.FetchChunkResult;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Subquery;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sends the fetches of one round for the same documents at a read-only shard as one subquery, so
 * that they read one transaction.
 */
public final class ReadOnlyFetches {
  /** As the maxBytes of one document's fetch at a read-only source, asks for all of its rows. */
  public static final int UNLIMITED_BYTES = Integer.MAX_VALUE;

  private static final int MAX_MERGED_BYTES = 16 << 20;
  private static final int MAX_CHUNKED_ATTEMPTS = 3;

  private record Key(Shard shard, IdList ids) {}

  private ReadOnlyFetches() {}

  /** Like {@link SubqueryRunner#attempt}. */
  @SuppressWarnings("unchecked") // A merged call replaces only calls whose result is a FetchResult.
  static <R> List<@Nullable R> attempt(SubqueryRunner runner, List<Call<R>> calls) {
    Map<Object, List<Integer>> groups = new LinkedHashMap<>();
    for (int index = 0; index < calls.size(); index++) {
      Call<R> call = calls.get(index);
      Object key =
          call.shard().source().readOnly() && call.subquery() instanceof Subquery.Fetch fetch
              ? new Key(call.shard(), fetch.ids())
              : index;
      groups.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(index);
    }
    List<Call<R>> sentCalls = new ArrayList<>(groups.size());
    for (List<Integer> group : groups.values()) {
      Call<R> first = calls.get(group.getFirst());
      sentCalls.add(group.size() > 1 || isUnlimited(first) ? (Call<R>) merge(calls, group) : first);
    }
    List<@Nullable R> sentResults = runner.attempt(sentCalls);
    List<@Nullable R> results = new ArrayList<@Nullable R>(calls.size());
    calls.forEach(_ -> results.add(null));
    int sentIndex = 0;
    for (List<Integer> group : groups.values()) {
      R result = sentResults.get(sentIndex);
      Call<R> sent = sentCalls.get(sentIndex++);
      boolean isUnlimited = isUnlimited(calls.get(group.getFirst()));
      if (isUnlimited
          && result instanceof FetchResult rows
          && rows.getByteCount() >= MAX_MERGED_BYTES) {
        result = (R) fetchInChunks(runner, sent.shard(), (Subquery.Fetch) sent.subquery(), rows);
      }
      for (int index : group) {
        results.set(
            index,
            (group.size() > 1 || isUnlimited) && result instanceof FetchResult rows
                ? (R)
                    rows.selectProjections(
                        (Subquery.Fetch) sent.subquery(),
                        (Subquery.Fetch) calls.get(index).subquery())
                : result);
      }
    }
    return results;
  }

  private static boolean isUnlimited(Call<?> call) {
    return call.subquery() instanceof Subquery.Fetch fetch
        && fetch.maxBytes() == UNLIMITED_BYTES
        && call.shard().source().readOnly();
  }

  /**
   * Reads one whole document. The chunks hold the source's placeholder for {@code _version}, so the
   * version comes from the truncated result, in which the mediator has filled it in.
   */
  private static FetchResult fetchInChunks(
      SubqueryRunner runner, Shard shard, Subquery.Fetch fetch, FetchResult truncated) {
    OptionalLong version = findVersion(fetch, truncated);
    ResourceGovernor governor = runner.getContext().getGovernor();
    for (int attempt = 0; attempt < MAX_CHUNKED_ATTEMPTS; attempt++) {
      FetchChunkResult first =
          runner.runRequired(new Call<>(shard, new Subquery.FetchChunk(fetch, 0)));
      governor.reserveMemory(first.totalLength());
      try {
        ByteBuffer encoded = ByteBuffer.allocate(first.totalLength());
        for (FetchChunkResult chunk = first; chunk.hash() == first.hash(); ) {
          if (!encoded.put(chunk.bytes()).hasRemaining()) {
            FetchResult whole = FetchResult.read(new ByteReader(encoded.array()));
            if (findVersion(fetch, whole).isEmpty()) {
              return whole;
            }
            if (version.isPresent()) {
              long knownVersion = version.getAsLong();
              return ResultVersions.replaceVersions(fetch, whole, (_, _) -> knownVersion);
            }
            // The owner added the header after the truncated read.
            version = findVersion(fetch, runner.runRequired(new Call<>(shard, fetch)));
            break;
          }
          chunk =
              runner.runRequired(
                  new Call<>(shard, new Subquery.FetchChunk(fetch, encoded.position())));
        }
      } finally {
        governor.releaseMemory(first.totalLength());
      }
    }
    throw new DocfedException(
        ErrorCode.SOURCE_ERROR,
        "a document of more than %d bytes changed in source %s during each of %d reads; run the query again"
            .formatted(MAX_MERGED_BYTES, shard.source(), MAX_CHUNKED_ATTEMPTS));
  }

  /** Returns {@code _version} from the result of a merged fetch of one document. */
  private static OptionalLong findVersion(Subquery.Fetch fetch, FetchResult result) {
    if (!Subquery.readsVersion(fetch) || result.getIds().isEmpty()) {
      return OptionalLong.empty();
    }
    return result.readRows(0, 0, fetch.projections().getFirst()).stream()
        .mapToLong(header -> header.getLong(Schema.VERSION_FIELD))
        .findFirst();
  }

  /** The header is read once, so that it has one state even in a source without transactions. */
  private static Call<FetchResult> merge(List<? extends Call<?>> calls, List<Integer> group) {
    List<Subquery.Fetch> fetches =
        group.stream().map(index -> (Subquery.Fetch) calls.get(index).subquery()).toList();
    List<RowProjection> headers = new ArrayList<>();
    Set<RowProjection> projections = new LinkedHashSet<>();
    for (Subquery.Fetch fetch : fetches) {
      for (RowProjection projection : fetch.projections()) {
        (projection.getFragment().isHeader() ? headers : projections).add(projection);
      }
    }
    List<RowProjection> merged = new ArrayList<>(projections);
    if (!headers.isEmpty()) {
      List<Field> fields =
          headers.stream()
              .flatMap(header -> header.fields().stream())
              .distinct()
              .sorted(Comparator.comparingInt(Field::index))
              .toList();
      merged.addFirst(new RowProjection(headers.getFirst().atom(), fields, 1));
    }
    return new Call<>(
        calls.get(group.getFirst()).shard(),
        new Subquery.Fetch(
            fetches.getFirst().ids(),
            merged,
            null,
            (int)
                Math.min(
                    MAX_MERGED_BYTES, fetches.stream().mapToLong(Subquery.Fetch::maxBytes).sum())));
  }
}

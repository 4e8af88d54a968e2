package io.docfed.mediator.fetch;

import io.docfed.model.io.ByteReader;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Column;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Output;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Row;
import io.docfed.model.value.RowCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Rewrites {@code _version} in the results of subqueries. */
public final class ResultVersions {
  private static final Output VERSION_OUTPUT = new Output.HeaderValue(Schema.VERSION_FIELD);

  /** Computes the version of the result's document with the index. */
  public interface Mapper {
    long mapVersion(int documentIndex, long storedVersion);
  }

  private ResultVersions() {}

  /** Returns the result with no version below {@code floor}. */
  public static <R> R applyFloor(Subquery<R> subquery, R result, long floor) {
    return floor > 0 && Subquery.readsVersion(subquery)
        ? replaceVersions(subquery, result, (_, stored) -> Math.max(stored, floor))
        : result;
  }

  /** The subquery must {@linkplain Subquery#readsVersion read versions}. */
  @SuppressWarnings("unchecked") // Each subquery type fixes its result type.
  public static <R> R replaceVersions(Subquery<R> subquery, R result, Mapper mapper) {
    return (R)
        (subquery instanceof Subquery.Find find
            ? patchFind(find, (FindResult) result, mapper)
            : patchFetch((Subquery.Fetch) subquery, (FetchResult) result, mapper));
  }

  private static FindResult patchFind(Subquery.Find find, FindResult stored, Mapper mapper) {
    List<Column> columns = new ArrayList<>(stored.columns());
    for (int i = 0; i < columns.size(); i++) {
      if (find.outputs().get(i).equals(VERSION_OUTPUT)) {
        long[] versions = new long[stored.ids().size()];
        for (int documentIndex = 0; documentIndex < versions.length; documentIndex++) {
          versions[documentIndex] =
              mapper.mapVersion(documentIndex, columns.get(i).getLong(documentIndex));
        }
        columns.set(i, new Column(versions));
      }
    }
    return new FindResult(stored.ids(), columns);
  }

  private static FetchResult patchFetch(Subquery.Fetch fetch, FetchResult stored, Mapper mapper) {
    FetchResult.Builder result = new FetchResult.Builder(fetch, stored.getByteCount() + 1024);
    for (int documentIndex = 0; documentIndex < stored.getIds().size(); documentIndex++) {
      result.addDocument(stored.getIds().get(documentIndex));
      for (int i = 0; i < fetch.projections().size(); i++) {
        RowProjection projection = fetch.projections().get(i);
        if (projection.fields().contains(Schema.VERSION_FIELD)) {
          for (Row header : stored.readRows(documentIndex, i, projection)) {
            long version = (Long) Objects.requireNonNull(header.get(Schema.VERSION_FIELD));
            RowCodec.write(
                result.getData(),
                projection.fields(),
                header.with(Schema.VERSION_FIELD, mapper.mapVersion(documentIndex, version)));
          }
        } else {
          ByteReader block = stored.openBlock(documentIndex, i);
          result.getData().writeBytes(block.getArray(), block.getPosition(), block.getRemaining());
        }
        result.endBlock(
            stored.getRowCount(documentIndex, i), stored.getTotalCount(documentIndex, i));
      }
    }
    return result.build();
  }
}

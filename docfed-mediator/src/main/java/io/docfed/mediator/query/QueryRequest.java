package io.docfed.mediator.query;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.schema.DataType;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A statement and the options of all its pages. The timeout is that of the {@link QueryContext}.
 *
 * @param parameters SQL values: Boolean, Long, BigDecimal, String, Double, LocalDate,
 *     LocalDateTime, Interval, null, or a List of those for an array. A String is converted to the
 *     type that the statement expects
 * @param parameterTypes as passed to {@link QueryService#describe}, so that the columns have the
 *     described types. If the list is empty, each parameter is typed like a literal of its value
 * @param pageSize the most rows of one page, or {@link #UNPAGED}
 * @param maxCollectionSize the most items of one collection in the output, or Integer.MAX_VALUE
 * @param useViews whether materialized views may answer instead of the sources
 * @param snapshot null for the latest
 */
public record QueryRequest(
    String sql,
    List<@Nullable Object> parameters,
    List<@Nullable DataType> parameterTypes,
    long pageSize,
    boolean allowPartial,
    int maxCollectionSize,
    boolean numbersAsStrings,
    boolean useViews,
    @Nullable Long snapshot,
    SessionTime time) {
  public static final long DEFAULT_PAGE_SIZE = 1000;
  public static final long UNPAGED = Long.MAX_VALUE;

  public QueryRequest {
    if (pageSize < 1) {
      throw new DocfedException(
          ErrorCode.INVALID_REQUEST, "page_size must be at least 1, but is " + pageSize);
    }
    if (maxCollectionSize < 0) {
      throw new DocfedException(
          ErrorCode.INVALID_REQUEST,
          "max_collection_size must not be negative, but is " + maxCollectionSize);
    }
  }

  /** Creates a request in UTC, at the time when it starts. */
  public QueryRequest(
      String sql,
      List<@Nullable Object> parameters,
      List<@Nullable DataType> parameterTypes,
      long pageSize,
      boolean allowPartial,
      int maxCollectionSize,
      boolean numbersAsStrings,
      boolean useViews,
      @Nullable Long snapshot) {
    this(
        sql,
        parameters,
        parameterTypes,
        pageSize,
        allowPartial,
        maxCollectionSize,
        numbersAsStrings,
        useViews,
        snapshot,
        SessionTime.DEFAULT);
  }

  /** Returns a request for all rows in one page, at the latest snapshot. */
  public static QueryRequest of(String sql, @Nullable Object... parameters) {
    return new QueryRequest(
        sql,
        Arrays.asList(parameters),
        List.of(),
        UNPAGED,
        false,
        Integer.MAX_VALUE,
        false,
        true,
        null);
  }

  public QueryRequest withPageSize(long size) {
    return copy(size, allowPartial, snapshot, time);
  }

  public QueryRequest withAllowPartial(boolean allowed) {
    return copy(pageSize, allowed, snapshot, time);
  }

  public QueryRequest withSnapshot(long number) {
    return copy(pageSize, allowPartial, number, time);
  }

  public QueryRequest withTimeZone(ZoneId zone) {
    return copy(pageSize, allowPartial, snapshot, new SessionTime(zone, time.now()));
  }

  /** Fixes the value of now(), as a transaction does for all its statements. */
  public QueryRequest withCurrentTime(Instant now) {
    return copy(pageSize, allowPartial, snapshot, new SessionTime(time.zone(), now));
  }

  private QueryRequest copy(
      long size, boolean allowed, @Nullable Long number, SessionTime newTime) {
    return new QueryRequest(
        sql,
        parameters,
        parameterTypes,
        size,
        allowed,
        maxCollectionSize,
        numbersAsStrings,
        useViews,
        number,
        newTime);
  }
}

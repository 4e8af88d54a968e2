package io.docfed.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import io.docfed.commitlog.CommitLog;
import io.docfed.mediator.access.Role;
import io.docfed.mediator.query.QueryRequest;
import io.docfed.mediator.query.QueryResult;
import io.docfed.mediator.query.QueryService;
import io.docfed.mediator.query.QuerySummary;
import io.docfed.mediator.query.ResultColumn;
import io.docfed.mediator.read.AssembledDocument;
import io.docfed.mediator.read.QueryContext;
import io.docfed.mediator.read.WaitTimes;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.expression.TimeZones;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.ValueParser;
import io.docfed.server.http.Exchange;
import io.docfed.server.http.Route;
import io.docfed.server.json.Json;
import io.docfed.server.json.JsonFields;
import io.docfed.server.json.MemberWriter;
import io.docfed.server.request.ActiveRequest;
import io.docfed.server.request.Operation;
import io.netty.handler.codec.http.HttpMethod;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Queries and whole documents. */
public final class QueryEndpoints {
  static final long DEFAULT_TIMEOUT_MILLIS = 30_000;
  private static final long MAX_TIMEOUT_MILLIS = Duration.ofHours(24).toMillis();
  private static final int MAX_PARAMETERS = 65_535;
  private static final List<String> FIRST_PAGE_FIELDS =
      List.of(
          "sql",
          "parameters",
          "page_size",
          "allow_partial",
          "max_collection_size",
          "numbers_as_strings",
          "use_views",
          "time_zone",
          "freshness",
          "snapshot");
  private static final List<String> QUERY_FIELDS =
      Stream.concat(
              FIRST_PAGE_FIELDS.stream(), Stream.of("cursor", "timeout_ms", "describe_columns"))
          .toList();
  private static final byte[] ROWS_START = "{\"rows\":[".getBytes(UTF_8);

  private final Supplier<Schema> schema;
  private final QueryService queries;

  public QueryEndpoints(Supplier<Schema> schema, QueryService queries) {
    this.schema = schema;
    this.queries = queries;
  }

  public List<Route> listRoutes() {
    return List.of(
        Route.of(HttpMethod.POST, "/v1/query", Role.ANALYST, Operation.QUERY, this::runQuery),
        Route.get(
            "/v1/documents/{type}/{id}", Role.ANALYST, Operation.DOCUMENT, this::getDocument));
  }

  private void runQuery(Exchange exchange) {
    JsonFields fields = new JsonFields(exchange.getBody(), QUERY_FIELDS);
    boolean describesColumns = fields.getBoolean("describe_columns", false);
    try (QueryResult result = startPage(exchange, fields)) {
      // The buffer is taken after the search, so that few are in use and they stay in the caches.
      boolean hasRow = result.next();
      ByteWriter output = exchange.getBuffer();
      output.writeBytes(
          describesColumns ? encodeStartWithColumns(result.getColumns()) : ROWS_START);
      long rowCount = 0;
      for (; hasRow; hasRow = result.next()) {
        if (rowCount++ > 0) {
          output.writeByte(',');
        }
        result.writeRow(exchange);
        exchange.flushIfFull();
      }
      QuerySummary summary = result.getSummary();
      exchange.request().recordResult(rowCount, summary.snapshot());
      writeSummary(exchange, summary);
    }
  }

  private QueryResult startPage(Exchange exchange, JsonFields fields) {
    ActiveRequest request = exchange.request();
    if (!fields.has("cursor")) {
      QueryRequest query = describeQuery(exchange, fields);
      return queries.execute(query, exchange.getPrincipal(), startQuery(exchange, fields));
    }
    for (String name : FIRST_PAGE_FIELDS) {
      if (fields.has(name)) {
        throw JsonFields.createInvalid(
            name, "cannot be sent with \"cursor\", which fixes the query and its options");
      }
    }
    String cursor = fields.getString("cursor");
    QueryRequest query = queries.decodeCursor(cursor, exchange.getPrincipal());
    request.describe("/* next page */ " + query.sql(), query.parameters());
    return queries.resume(cursor, exchange.getPrincipal(), request.start(getTimeoutMillis(fields)));
  }

  /** Parses the query, and names it for the audit log. */
  static QueryRequest describeQuery(Exchange exchange, JsonFields fields) {
    exchange.checkOrdinaryBodySize();
    QueryRequest query = parseQuery(fields);
    exchange.request().describe(query.sql(), query.parameters());
    return query;
  }

  static QueryContext startQuery(Exchange exchange, JsonFields fields) {
    return startRequest(exchange, fields, getTimeoutMillis(fields));
  }

  private static long getTimeoutMillis(JsonFields fields) {
    return fields.getLong("timeout_ms", 1, MAX_TIMEOUT_MILLIS, DEFAULT_TIMEOUT_MILLIS);
  }

  private static QueryContext startRequest(
      Exchange exchange, JsonFields fields, long timeoutMillis) {
    String freshness = fields.has("freshness") ? fields.getString("freshness") : "bounded";
    boolean requiresCurrentData = freshness.equals("current");
    if (!requiresCurrentData && !freshness.equals("bounded")) {
      throw JsonFields.createInvalid("freshness", "must be \"bounded\" or \"current\"");
    }
    if (requiresCurrentData && fields.has("snapshot")) {
      throw JsonFields.createInvalid("freshness", "cannot be \"current\" at a given \"snapshot\"");
    }
    QueryContext context = exchange.request().start(timeoutMillis);
    if (requiresCurrentData) {
      context.getFreshness().requireCurrentData();
    }
    return context;
  }

  @SuppressWarnings("NullAway") // NullAway misses type annotations on a compact constructor.
  static QueryRequest parseQuery(JsonFields fields) {
    List<JsonNode> nodes = fields.getArray("parameters");
    if (nodes.size() > MAX_PARAMETERS) {
      throw new DocfedException(
          ErrorCode.LIMIT_EXCEEDED, "a query has at most " + MAX_PARAMETERS + " parameters");
    }
    List<@Nullable Object> parameters = new ArrayList<>(nodes.size());
    for (JsonNode node : nodes) {
      int index = parameters.size();
      parameters.add(
          node.isArray()
              ? node.valueStream()
                  .<@Nullable Object>map(element -> parseParameter(element, index))
                  .toList()
              : parseParameter(node, index));
    }
    return new QueryRequest(
            fields.getString("sql"),
            parameters,
            List.of(),
            fields.getLong("page_size", 1, Long.MAX_VALUE, QueryRequest.DEFAULT_PAGE_SIZE),
            fields.getBoolean("allow_partial", false),
            (int) fields.getLong("max_collection_size", 0, Integer.MAX_VALUE, Integer.MAX_VALUE),
            fields.getBoolean("numbers_as_strings", false),
            fields.getBoolean("use_views", true),
            fields.findLong("snapshot", 0, Long.MAX_VALUE))
        .withTimeZone(parseTimeZone(fields));
  }

  private static ZoneId parseTimeZone(JsonFields fields) {
    if (!fields.has("time_zone")) {
      return ZoneOffset.UTC;
    }
    String name = fields.getString("time_zone");
    try {
      return TimeZones.parse(name);
    } catch (DocfedException e) {
      throw new DocfedException(ErrorCode.INVALID_REQUEST, "time_zone: " + e.getMessage(), e);
    }
  }

  private static @Nullable Object parseParameter(JsonNode node, int index) {
    return switch (node.getNodeType()) {
      case NULL -> null;
      case STRING -> node.textValue();
      case BOOLEAN -> node.booleanValue();
      case OBJECT -> node.toString();
      case NUMBER ->
          node.isIntegralNumber() && node.canConvertToLong()
              ? (Object) node.longValue()
              : SqlValues.cast(node.decimalValue().toString(), DataType.NUMERIC);
      default ->
          throw JsonFields.createInvalid(
              "parameters[" + index + "]",
              "must be a string, a number, a boolean, an object, null or an array of those");
    };
  }

  /** Ends the array of rows, and the body. */
  private static void writeSummary(Exchange exchange, QuerySummary summary) {
    exchange.getBuffer().writeByte(']');
    // These members continue the object that holds the rows.
    MemberWriter trailer = new MemberWriter(exchange.getBuffer(), ',');
    writeOutcome(trailer, exchange, summary);
    trailer.addString("next_cursor", summary.nextCursor());

    if (summary.plan() != null) {
      trailer.addValue("plan", summary.plan());
    }
    MemberWriter stats =
        trailer
            .beginObject("stats")
            .addMillis("elapsed_ms", exchange.request().getElapsedNanos())
            .addLong("subquery_count", summary.stats().subqueryCount())
            .addLong("bytes_from_sources", summary.stats().bytesFromSources())
            .addStrings("sources_contacted", summary.stats().sourcesContacted());
    WaitTimes waitTimes = summary.stats().waitTimes();
    if (waitTimes != null) {
      MemberWriter waits = stats.beginObject("waits_ms");
      for (WaitTimes.Cause cause : WaitTimes.Cause.values()) {
        waits.addMillis(cause.getLabel(), waitTimes.getTotalNanos(cause));
      }
      waits.endObject();
      stats.addString("slowest_shard", waitTimes.findSlowestShardName());
    }
    stats.endObject();
    trailer.endObject();
  }

  static void writeOutcome(MemberWriter output, Exchange exchange, QuerySummary summary) {
    output
        .addLong("snapshot", summary.snapshot())
        .addBoolean("complete", summary.isComplete())
        .addStrings("unreachable_sources", summary.unreachableSources());
    if (!summary.unversionedSources().isEmpty()) {
      output.addStrings("unversioned_sources", summary.unversionedSources());
    }
    Map<String, Instant> timesBySource = exchange.request().getFreshnessBySource();
    if (!timesBySource.isEmpty()) {
      output.addValue("fresh_as_of", timesBySource);
    }
  }

  /** The columns precede the rows, because a streaming client needs their types first. */
  private static byte[] encodeStartWithColumns(List<ResultColumn> columns) {
    ArrayNode output = Json.MAPPER.createArrayNode();
    List<String> keys = ResultColumn.toJsonKeys(columns.stream().map(ResultColumn::name).toList());
    for (int i = 0; i < keys.size(); i++) {
      DataType type = columns.get(i).type();
      output
          .addObject()
          .put("name", keys.get(i))
          .put("type", type == null ? null : type.toString());
    }
    return ("{\"columns\":" + output + ",\"rows\":[").getBytes(UTF_8);
  }

  private void getDocument(Exchange exchange) {
    DocumentId id = parseDocumentPath(schema.get(), exchange);
    JsonFields parameters =
        exchange.getQueryParameters("snapshot", "freshness", "numbers_as_strings", "timeout_ms");
    Long snapshot = parameters.findLong("snapshot", 0, Long.MAX_VALUE);
    boolean numbersAsStrings = parameters.getBoolean("numbers_as_strings", false);
    long timeoutMillis =
        parameters.getLong(
            "timeout_ms", 1, MAX_TIMEOUT_MILLIS, CommitLog.SNAPSHOT_RETENTION.toMillis());
    QueryContext context = startRequest(exchange, parameters, timeoutMillis);
    AssembledDocument document =
        queries.getDocument(id, snapshot, exchange.getPrincipal(), context);
    setUnversionedHeader(exchange, context);
    Map<String, Instant> timesBySource = context.getFreshness().getTimesBySource();
    if (!timesBySource.isEmpty()) {
      exchange.setHeader("docfed-fresh-as-of", Collections.min(timesBySource.values()).toString());
    }
    document.writeDocument(exchange, numbersAsStrings);
  }

  static void setUnversionedHeader(Exchange exchange, QueryContext context) {
    List<String> unversionedSources = context.getUnversionedSources();
    if (!unversionedSources.isEmpty()) {
      exchange.setHeader("docfed-unversioned-sources", String.join(", ", unversionedSources));
    }
  }

  /** Returns the id in a path whose parameters are the document type and the id. */
  static DocumentId parseDocumentPath(Schema schema, Exchange exchange) {
    String type = exchange.getPathParameter(0);
    if (!type.equals(schema.name())) {
      throw new DocfedException(
          ErrorCode.INVALID_REQUEST,
          "unknown document type %s; this federation holds \"%s\""
              .formatted(SqlValues.quote(type), schema.name()));
    }
    return ValueParser.parseId(schema, exchange.getPathParameter(1));
  }
}

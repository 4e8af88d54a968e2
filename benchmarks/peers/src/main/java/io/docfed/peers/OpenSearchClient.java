package io.docfed.peers;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.benchmark.check.Json;
import io.docfed.benchmark.customs.CustomsGenerator;
import io.docfed.benchmark.workload.QueryClass;
import io.docfed.benchmark.workload.Search;
import io.docfed.peers.OpenSearchDocument.Flag;
import java.io.IOException;

/** Runs each search as one request on the fields of {@link OpenSearchDocument}. */
record OpenSearchClient(OpenSearchConnection connection, CustomsGenerator data)
    implements PeerDriver.Client {
  private static final String PORT_COUNTS =
      """
      "size":0,"aggs":{"ports":{"terms":{"field":"port","size":1000,"order":{"_key":"asc"}}}}""";

  @Override
  public String runSearch(Search search) throws IOException {
    if (search.queryClass() == QueryClass.LOOKUP && search.mrn() == null) {
      return connection.sendRequest("GET", "/_doc/" + search.dossierId() + "?realtime=false", "");
    }
    return connection.sendRequest(
        "POST",
        "/_search?allow_partial_search_results=false",
        "{\"track_total_hits\":false,"
            + formatOutput(search)
            + ",\"query\":"
            + formatConjunction(formatFilters(search) + formatWindow(search))
            + "}");
  }

  @Override
  public String extractRows(String response) throws IOException {
    JsonNode body = Json.MAPPER.readTree(response);
    ArrayNode rows = Json.MAPPER.createArrayNode();
    for (JsonNode source : body.findValues("_source")) {
      rows.add(((ObjectNode) source).<JsonNode>without(OpenSearchDocument.DERIVED_FIELD));
    }
    for (JsonNode bucket : body.at("/aggregations/ports/buckets")) {
      rows.addObject()
          .put("port", bucket.required("key").asText())
          .put("dossier_count", bucket.required("doc_count").asLong());
    }
    return rows.toString();
  }

  /** The index is sorted by descending id, so a search in that order ends at its last row. */
  private static String formatOutput(Search search) {
    String page = "\"size\":" + Search.RESULT_LIMIT + ",\"sort\":[";
    String byId = "{\"dossier_id\":\"desc\"}]";
    return switch (search.queryClass()) {
      case COUNT_BY_PORT -> PORT_COUNTS;
      case LOOKUP -> "\"size\":1";
      case TRADER_HISTORY -> page + "{\"derived.lodged\":\"desc\"}," + byId;
      case TOP_VALUE -> page + "{\"derived.value\":\"desc\"}," + byId;
      default -> page + byId;
    };
  }

  private static String formatFilters(Search search) {
    String carrier = formatTerm("carrier", search.carrier());
    String failed = formatFlag(Flag.FAILED);
    return switch (search.queryClass()) {
      case CARRIER_FAILED_UNPAID ->
          String.join(",", carrier, failed, formatAmount(Flag.UNPAID_DUTY, search));
      case LOOKUP -> formatTerm("mrn", search.getParameter("mrn"));
      case TRADER_HISTORY -> formatTrader(search);
      case COMMODITY_UNPAID ->
          formatTerm(
              "derived.unpaid_commodities",
              search.commodity().origin() + search.commodity().codePrefix());
      case RARE_INSPECTION ->
          String.join(
              ",",
              formatFlag(Flag.RADIOLOGICAL),
              formatTerm("transport_mode", search.transportMode()),
              formatThreshold("value", search));
      case NEVER_INSPECTED ->
          String.join(",", carrier, formatFlag(Flag.UNINSPECTED), formatThreshold("value", search));
      case EITHER_RISK ->
          formatTerm("port", search.port())
              + ",{\"bool\":{\"should\":["
              + failed
              + ","
              + formatConjunction(formatAmount(Flag.DISPUTED, search))
              + "]}}";
      case TOP_VALUE -> failed;
      case DUTY_GAP -> formatTrader(search) + "," + formatAmount(Flag.DUTY_GAP, search);
      case COUNT_BY_PORT -> carrier + "," + failed;
    };
  }

  /** Adds the window's id range, which is a range of document numbers in the sorted index. */
  private String formatWindow(Search search) {
    Search.Window window = search.window();
    return window == null
        ? ""
        : ","
            + formatRange(
                "dossier_id",
                Math.min(data.getDossierCount(), data.computeMinId(window.start())),
                data.computeMaxId(window.end()))
            + ","
            + formatRange("derived.lodged", window.start(), window.end() - 1);
  }

  /** The flag's postings select the few candidates whose amount is then read. */
  private static String formatAmount(Flag flag, Search search) {
    return formatFlag(flag)
        + ","
        + formatThreshold(OpenSearchDocument.getAmountField(flag), search);
  }

  private static String formatThreshold(String derivedField, Search search) {
    return formatRange("derived." + derivedField, search.threshold() * 100 + 1, Long.MAX_VALUE);
  }

  private static String formatTrader(Search search) {
    return formatTerm("parties.trader_id", search.getParameter("trader"));
  }

  private static String formatFlag(Flag flag) {
    return formatTerm("derived.flags", flag);
  }

  private static String formatConjunction(String filters) {
    return "{\"bool\":{\"filter\":[" + filters + "]}}";
  }

  private static String formatRange(String field, long min, long max) {
    return "{\"range\":{\"" + field + "\":{\"gte\":" + min + ",\"lte\":" + max + "}}}";
  }

  /** Generated text needs no escaping. */
  private static String formatTerm(String field, Object value) {
    return "{\"term\":{\"" + field + "\":\"" + value + "\"}}";
  }
}

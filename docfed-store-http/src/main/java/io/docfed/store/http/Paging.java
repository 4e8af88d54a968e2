package io.docfed.store.http;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.primitives.Longs;
import io.docfed.model.schema.Fragment;
import io.docfed.source.mapping.StoreOptions;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How an endpoint continues a long answer.
 *
 * @param parameter carries the offset, page number or cursor
 * @param first the first offset or page number
 * @param next the cursor or URL in a response; null for the Link header, or if the type needs none
 * @param total the number of records in all pages, in a response
 * @param pageSize the number of records in every page but the last, or 0 if unknown
 * @param isMonotonic whether the service adds records only at the end, or never removes one
 * @param hasStableOrder whether records keep their relative order, which isMonotonic implies
 * @param hasStableCursor whether a cursor or link keeps its position when earlier records change
 * @param version identifies the state of the whole list in each page
 */
record Paging(
    Type type,
    String parameter,
    int first,
    @Nullable JsonPointer next,
    @Nullable JsonPointer total,
    int pageSize,
    boolean isMonotonic,
    boolean hasStableOrder,
    boolean hasStableCursor,
    @Nullable VersionLocation version) {
  /** The second is the registered relation's URI, which Atom treats as equal. */
  private static final Set<String> NEXT_RELATIONS =
      Set.of("next", "http://www.iana.org/assignments/relation/next");

  /** The ways of paging. */
  enum Type {
    NONE,
    OFFSET,
    PAGE,
    CURSOR,
    LINK
  }

  static Paging read(StoreOptions options) {
    Type type =
        switch (options.getString("type")) {
          case "none" -> Type.NONE;
          case "offset" -> Type.OFFSET;
          case "page" -> Type.PAGE;
          case "cursor" -> Type.CURSOR;
          case "link" -> Type.LINK;
          default ->
              throw options.createError("type", "expected one of none, offset, page, cursor, link");
        };
    List<String> keys = new ArrayList<>(List.of("type", "total", "page_size"));
    if (type != Type.NONE) {
      keys.addAll(List.of("monotonic", "stable_order", "version", "version_header"));
    }
    keys.addAll(
        switch (type) {
          case NONE -> List.<String>of();
          case OFFSET, PAGE -> List.of("parameter", "first");
          case CURSOR -> List.of("parameter", "next", "stable_cursor");
          case LINK -> List.of("next", "stable_cursor");
        });
    options.checkKeys(keys);
    if (type == Type.PAGE && options.findString("first").isEmpty()) {
      throw options.createError(
          "first", "is required: 0 or 1. A wrong default would skip the service's first page");
    }
    boolean isMonotonic = options.getBoolean("monotonic", false);
    VersionLocation version = VersionLocation.read(options, "version");
    if (type == Type.PAGE && !isMonotonic && version == null) {
      throw options.createError(
          "monotonic",
          "must be true unless version or version_header is set. It asserts that the service adds records only at the end of its order, or never removes one; otherwise page numbers can skip a row undetected");
    }
    Optional<String> next =
        type == Type.CURSOR ? Optional.of(options.getString("next")) : options.findString("next");
    Paging paging =
        new Paging(
            type,
            type == Type.NONE || type == Type.LINK ? "" : options.getString("parameter"),
            options.getInt("first", 0, 0, 1),
            next.map(Endpoint::toPointer).orElse(null),
            options.findString("total").map(Endpoint::toPointer).orElse(null),
            options.getInt("page_size", 0, 0, Integer.MAX_VALUE),
            isMonotonic,
            options.getBoolean("stable_order", false) || isMonotonic,
            options.getBoolean("stable_cursor", false),
            version);
    if (type == Type.LINK && next.isEmpty() && paging.total == null && paging.pageSize == 0) {
      throw options.createError(
          "page_size",
          "is required unless total is set, to verify a response without a Link header");
    }
    return paging;
  }

  /** Only an empty page ends such pages, since a service may send fewer records than it could. */
  boolean isNumbered() {
    return type == Type.OFFSET || type == Type.PAGE;
  }

  /** Returns whether pages are tied together by {@code monotonic}, for lack of a stronger fact. */
  boolean reliesOnMonotonicList() {
    return isMonotonic && version == null && !hasStableCursor;
  }

  /** Returns whether the options declare no fact that proves any two pages adjacent. */
  boolean lacksProof() {
    return type != Type.NONE && !hasStableOrder && !hasStableCursor && version == null;
  }

  /** Returns whether one list may consist of pages from different states. */
  boolean maySpanStates() {
    return type != Type.NONE && version == null;
  }

  /**
   * Returns the URL of the page or record at an index from 0. Other types have only the index 0.
   */
  URI createUrl(ServiceClient client, Request request, long index) {
    return client.createUrl(
        (isNumbered() ? request.with(parameter, Long.toString(first + index)) : request).format());
  }

  /** Follows a cursor or a link. Returns null after the last page. */
  @Nullable URI findNextUrl(ServiceClient client, Request request, ServiceClient.Page page) {
    String position =
        type == Type.NONE
            ? null
            : next == null ? findLinkHeader(client, page) : readText(client, page.body().at(next));
    return position == null
        ? null
        : type == Type.LINK
            ? client.resolveLink(page.url(), position)
            : client.createUrl(request.with(parameter, position).format());
  }

  /**
   * Throws SOURCE_ERROR unless a first page without a successor is evidently complete. A misspelled
   * {@code next} is absent from every response, so its absence alone proves nothing.
   */
  void checkOnlyPage(
      ServiceClient client, Fragment fragment, ServiceClient.Page page, int recordCount) {
    if (findLinkHeader(client, page) != null) {
      throw client.createError(
          "a response for %s has a next page in its Link header, which paging does not follow"
              .formatted(fragment));
    }
    if (total != null
        || recordCount == 0
        || (next != null && !page.body().at(next).isMissingNode())) {
      return;
    }
    if (pageSize > 0 && recordCount >= pageSize) {
      throw client.createError(
          "a response for %s is a full page (page_size %d) but names no next one; check paging, or set paging.total"
              .formatted(fragment, pageSize));
    }
    if (pageSize == 0 && next != null) {
      throw client.createError(
          "a response for %s has nothing at paging.next (%s); correct that, or set paging.page_size or paging.total if the service omits it from the last page"
              .formatted(fragment, next));
    }
  }

  OptionalLong readTotalCount(ServiceClient client, ServiceClient.Page page) {
    if (total == null) {
      return OptionalLong.empty();
    }
    Long count = Longs.tryParse(page.body().at(total).asText());
    if (count == null) {
      throw client.createError("a response has no integer at paging.total (" + total + ")");
    }
    return OptionalLong.of(count);
  }

  private @Nullable String readText(ServiceClient client, JsonNode value) {
    if (value.isContainerNode() || value.isBoolean()) {
      throw client.createError(next + " in a response is neither text, a number nor null");
    }
    return value.isMissingNode() || value.isNull() || value.asText().isEmpty()
        ? null
        : ServiceClient.formatScalar(value);
  }

  /** Returns the target of the first next link whose context is the page itself. */
  private static @Nullable String findLinkHeader(ServiceClient client, ServiceClient.Page page) {
    for (String header : page.headers().allValues("Link")) {
      List<LinkHeader.Link> links = LinkHeader.parseLinks(header);
      if (links == null && Ascii.toLowerCase(header).contains("next")) {
        throw client.createError(
            "a Link header that may name the next page is not valid by RFC 8288");
      }
      for (LinkHeader.Link link : Objects.requireNonNullElse(links, List.<LinkHeader.Link>of())) {
        if (!Collections.disjoint(link.relations(), NEXT_RELATIONS)
            && (link.anchor() == null
                || page.url()
                    .equals(ServiceClient.tryResolveReference(page.url(), link.anchor())))) {
          return link.target();
        }
      }
    }
    return null;
  }
}

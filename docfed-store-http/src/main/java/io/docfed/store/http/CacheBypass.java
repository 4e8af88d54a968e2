package io.docfed.store.http;

import com.google.common.primitives.Longs;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.UnprovenReadException;
import io.docfed.source.mapping.StoreOptions;
import io.docfed.store.http.ServiceClient.Page;
import java.net.URI;
import java.net.http.HttpHeaders;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gets one endpoint's responses from the service instead of a cache. A cache may ignore {@code
 * no-cache}, but has no response for a URL with a unique parameter. A service may refuse that
 * parameter or take it for a filter, so it is added only where a cache may exist, and trusted only
 * once a response to it had records. Thread-safe.
 */
final class CacheBypass {
  private static final String PARAMETER = "_";
  private static final Pattern ECHOED_PARAMETER =
      Pattern.compile("(?<=[?&])_=docfed-[0-9a-f-]{36}(&|$)");
  private static final List<String> CACHE_STATUS_HEADERS =
      List.of("Cache-Status", "X-Cache", "X-Cache-Status", "CF-Cache-Status");
  private static final Pattern CACHE_HIT =
      Pattern.compile("(?i)(\\b|_)(hit|stale|updating)\\b(?!-)");
  private static final Pattern NOT_SHARED =
      Pattern.compile("(?i)(^|,)\\s*(no-store|no-cache|private)\\s*(,|$)");
  private static final Pattern FRESHNESS_LIFETIME =
      Pattern.compile("(?i)\\bpublic\\b|max-?age=\"?0*[1-9]");

  /** These servers cache without a header that says so. */
  private static final Pattern SILENT_PROXY = Pattern.compile("(?i)nginx|openresty|tengine");

  /** The values of {@code cache_policy}. */
  enum Policy {
    DETECT,
    BYPASS,
    TRUST;

    static Policy read(StoreOptions options) {
      return switch (options.findString("cache_policy").orElse("detect")) {
        case "detect" -> DETECT;
        case "bypass" -> BYPASS;
        case "trust" -> TRUST;
        default ->
            throw options.createError("cache_policy", "expected one of detect, bypass, trust");
      };
    }
  }

  private final ServiceClient client;
  private final Policy policy;
  private final String pathTemplate;
  private final boolean comparesReads;
  private final Predicate<Page> hasRecords;
  private volatile boolean isParameterAccepted;
  private volatile boolean isParameterRefused;

  /** With comparesReads, a proof depends on a later response being newer than an earlier one. */
  CacheBypass(
      ServiceClient client,
      Policy policy,
      String pathTemplate,
      boolean comparesReads,
      Predicate<Page> hasRecords) {
    this.client = client;
    this.policy = policy;
    this.pathTemplate = pathTemplate;
    this.comparesReads = comparesReads;
    this.hasRecords = hasRecords;
    isParameterAccepted = policy == Policy.BYPASS;
  }

  /** Like {@link ServiceClient#fetchPage}. The result has the given URL. */
  Page fetchPage(URI url, boolean allowsNotFound, Deadline deadline) {
    if (isParameterAccepted) {
      return fetchUncachedPage(url, allowsNotFound, deadline);
    }
    Page page = client.fetchPage(url, pathTemplate, allowsNotFound, deadline);
    if (policy == Policy.TRUST) {
      if (comparesReads && isFromCache(page)) {
        throw createRefusal(
            "came from a cache, so monotonic and document_version prove nothing; remove cache_policy: trust");
      }
      return page;
    }
    boolean mayBeCached = mayBeCached(page);
    if (!mayBeCached && (!comparesReads || isParameterRefused)) {
      return page;
    }
    Page uncached = tryFetchUncachedPage(page, allowsNotFound, deadline);
    if (uncached == null && mayBeCached) {
      throw createRefusal(
          "may have come from a cache, and the request failed or had no records with the unique parameter _; send Cache-Control: no-store from the service, or set cache_policy: trust");
    }
    return Objects.requireNonNullElse(uncached, page);
  }

  /** Removes the parameter from a link in which the service has repeated it. */
  static URI removeParameter(URI url) {
    String text = ECHOED_PARAMETER.matcher(url.toString()).replaceAll("");
    return text.equals(url.toString()) ? url : URI.create(text.replaceFirst("[?&]$", ""));
  }

  /** Repeats the page's request. Returns null if the parameter may have changed the response. */
  private @Nullable Page tryFetchUncachedPage(
      Page page, boolean allowsNotFound, Deadline deadline) {
    try {
      Page uncached = fetchUncachedPage(page.url(), allowsNotFound, deadline);
      if (uncached.isFound() && hasRecords.test(uncached)) {
        isParameterAccepted = true;
        return uncached;
      }
      return !page.isFound() || (uncached.isFound() && !hasRecords.test(page)) ? uncached : null;
    } catch (DocfedException e) {
      if (e.getCode() != ErrorCode.SOURCE_ERROR || e instanceof UnprovenReadException) {
        throw e;
      }
      isParameterRefused = true;
      return null;
    }
  }

  /** A cache rounds dates to seconds, so a new response occasionally has an Age of 1. */
  private Page fetchUncachedPage(URI url, boolean allowsNotFound, Deadline deadline) {
    for (int attempt = 0; attempt < 2; attempt++) {
      URI uniqueUrl =
          URI.create(
              "%s%s%s=docfed-%s"
                  .formatted(
                      url, url.getRawQuery() == null ? "?" : "&", PARAMETER, UUID.randomUUID()));
      Page page = client.fetchPage(uniqueUrl, pathTemplate, allowsNotFound, deadline);
      if (!isFromCache(page)) {
        return page.withUrl(url);
      }
    }
    throw createRefusal(
        "came from a cache that ignores no-cache and the query string; set a url without that cache, or cache_policy: trust");
  }

  private UnprovenReadException createRefusal(String problem) {
    return client.createRefusal("a response to GET " + pathTemplate + " " + problem);
  }

  /** The Age of a new response includes the time that its request took. */
  private static boolean isFromCache(Page page) {
    Long ageSeconds = Longs.tryParse(page.headers().firstValue("Age").orElse("0"));
    return (ageSeconds != null && ageSeconds > page.latency().toSeconds())
        || CACHE_STATUS_HEADERS.stream().anyMatch(name -> matches(page.headers(), name, CACHE_HIT));
  }

  private static boolean mayBeCached(Page page) {
    HttpHeaders headers = page.headers();
    return isFromCache(page)
        || (!matches(headers, "Cache-Control", NOT_SHARED)
            && (matches(headers, "Cache-Control", FRESHNESS_LIFETIME)
                || matches(headers, "Server", SILENT_PROXY)
                || Stream.concat(Stream.of("Age", "Expires", "Via"), CACHE_STATUS_HEADERS.stream())
                    .anyMatch(name -> headers.firstValue(name).isPresent())));
  }

  private static boolean matches(HttpHeaders headers, String name, Pattern pattern) {
    return headers.allValues(name).stream().anyMatch(pattern.asPredicate());
  }
}

package io.docfed.store.http;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.net.UrlEscapers;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.UnprovenReadException;
import io.docfed.model.catalog.Source;
import io.docfed.model.json.JsonInput;
import io.docfed.source.mapping.StoreOptions;
import io.docfed.source.mapping.StoredValueException;
import io.docfed.source.store.Hosts;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends GET requests to one service within its rate and concurrency limits, and retries those that
 * may succeed later. Thread-safe.
 */
final class ServiceClient implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ServiceClient.class);
  private static final ObjectReader JSON =
      JsonInput.MAPPER
          .reader()
          .with(
              DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS,
              DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
  private static final Set<Integer> RETRIED_STATUSES = Set.of(408, 429, 500, 502, 503, 504);

  /** The parser's limit on a number's length. It keeps 1e999999999 from expanding to a gigabyte. */
  private static final int MAX_PLAIN_SCALE = StreamReadConstraints.DEFAULT_MAX_NUM_LEN;

  private static final Pattern ORIGIN = Pattern.compile("(\\w+:)?//[^/?#]*");
  private static final Pattern UNESCAPED_CHARACTERS =
      Pattern.compile("[^\\w.~:/?#@!$&'()*+,;=%-]+|%(?!\\p{XDigit}{2})");
  private static final Pattern DOT_SEGMENT = Pattern.compile("/\\.\\.?(/|$)");
  private static final int NOT_FOUND = 404;
  private static final int MAX_BODY_BYTES = 32 << 20;
  private static final long FIRST_BACKOFF_MILLIS = 50;
  private static final long SLOT_POLL_MILLIS = 50;

  /**
   * A successful response.
   *
   * @param isFound false for an allowed 404, whose body is not parsed
   */
  record Page(URI url, JsonNode body, HttpHeaders headers, boolean isFound, Duration latency) {
    Page withUrl(URI newUrl) {
      return new Page(newUrl, body, headers, isFound, latency);
    }
  }

  /**
   * Has neither a response nor a failure if the whole response did not arrive within the timeout.
   */
  private record Outcome(
      @Nullable HttpResponse<byte[]> response, @Nullable Throwable failure, Duration latency) {}

  private final Source source;
  private final URI baseUrl;
  private final Map<String, String> headers = new HashMap<>();
  private final int maxAttempts;
  private final int maxConcurrency;
  private final Duration timeout;
  private final RequestSchedule schedule;
  private final Semaphore slots;
  private final HttpClient client;

  ServiceClient(Source source, StoreOptions options) {
    this.source = source;
    baseUrl = parseBaseUrl(options);
    Optional<String> tokenHeader = options.findString("token_header");
    headers.put("Accept", "application/json");
    headers.put("Accept-Encoding", "identity");
    headers.put("Cache-Control", "no-cache");
    options
        .findSecret("token")
        .ifPresent(
            token ->
                headers.put(
                    tokenHeader.orElse("Authorization"),
                    tokenHeader.isPresent() ? token : "Bearer " + token));
    try {
      headers.forEach(HttpRequest.newBuilder()::header);
    } catch (IllegalArgumentException e) {
      // The exception's message would quote the token.
      throw options.createError(
          "token_header", "the name or the token is not valid in an HTTP header");
    }
    maxAttempts = options.getInt("max_attempts", 4, 1, 10);
    maxConcurrency = options.getInt("max_concurrency", 8, 1, 1000);
    timeout = Duration.ofMillis(options.getInt("timeout_ms", 5000, 1, 600_000));
    schedule =
        new RequestSchedule(source, options.getInt("requests_per_second", 100, 1, 1_000_000));
    slots = new Semaphore(maxConcurrency, true);
    // A redirect is not followed, because it would carry the token to another server.
    client =
        HttpClient.newBuilder()
            .followRedirects(HttpClient.Redirect.NEVER)
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(timeout)
            .build();
  }

  int getMaxConcurrency() {
    return maxConcurrency;
  }

  /** The path and query must be percent-encoded. */
  URI createUrl(String pathAndQuery) {
    return URI.create(baseUrl + pathAndQuery);
  }

  /**
   * Resolves a link that the service sent. Throws SOURCE_ERROR unless it has the configured scheme,
   * host and port.
   */
  URI resolveLink(URI pageUrl, String link) {
    URI url = tryResolveReference(pageUrl, link.replaceFirst("#.*", ""));
    if (url == null) {
      throw createError("the link to the next page is not a valid URL");
    }
    if (!baseUrl.getScheme().equalsIgnoreCase(url.getScheme())
        || !baseUrl.getHost().equalsIgnoreCase(url.getHost())
        || getPort(baseUrl) != getPort(url)) {
      throw createError(
          "the link to the next page leaves the configured url's scheme, host or port");
    }
    return url;
  }

  /**
   * Resolves a URI reference by RFC 3986, or returns null if it is invalid. {@link URI#resolve}
   * follows RFC 2396, which drops the last path segment before an empty path, and keeps dot
   * segments in an absolute path and above the root.
   */
  static @Nullable URI tryResolveReference(URI pageUrl, String reference) {
    String escaped = escapeLink(reference);
    try {
      URI url =
          escaped.isEmpty() || escaped.startsWith("#")
              ? new URI(pageUrl + escaped)
              : pageUrl.resolve(
                  new URI(escaped.startsWith("?") ? pageUrl.getRawPath() + escaped : escaped));
      if (url.getRawPath() != null && DOT_SEGMENT.matcher(url.getRawPath()).find()) {
        url =
            new URI(
                url.normalize().toString().replaceFirst("^([^/]*//[^/]*)(/\\.\\.(?=/))+", "$1"));
      }
      return CacheBypass.removeParameter(url);
    } catch (URISyntaxException e) {
      return null;
    }
  }

  /** Percent-encodes, as a browser does, the characters that a service has left unescaped. */
  private static String escapeLink(String link) {
    Matcher origin = ORIGIN.matcher(link.strip());
    String prefix = origin.lookingAt() ? origin.group() : "";
    return prefix
        + UNESCAPED_CHARACTERS
            .matcher(link.strip().substring(prefix.length()))
            .replaceAll(match -> UrlEscapers.urlPathSegmentEscaper().escape(match.group()));
  }

  /**
   * Throws SOURCE_ERROR for a status other than 200, or 404 if that is allowed.
   *
   * @param pathTemplate replaces the URL's path, which may hold an id, in the errors that clients
   *     get
   */
  Page fetchPage(URI url, String pathTemplate, boolean allowsNotFound, Deadline deadline) {
    for (int attempt = 1; ; attempt++) {
      Outcome outcome = send(url, deadline);
      HttpResponse<byte[]> response = outcome.response();
      int status = response == null ? 0 : response.statusCode();
      if (response != null) {
        if (!RETRIED_STATUSES.contains(status)) {
          boolean isFound = status != NOT_FOUND || !allowsNotFound;
          JsonNode body =
              isFound ? parseBody(url, pathTemplate, response) : MissingNode.getInstance();
          return new Page(url, body, response.headers(), isFound, outcome.latency());
        }
        response
            .headers()
            .firstValue("Retry-After")
            .ifPresent(value -> schedule.pause(value, status));
      }
      if (attempt == maxAttempts) {
        if (outcome.failure() != null) {
          LOG.warn("The service of source {} failed: {}", source, outcome.failure().toString());
        }
        String problem =
            response != null
                ? "answered " + status
                : outcome.failure() == null
                    ? "did not answer"
                    : "failed with " + outcome.failure().getClass().getSimpleName();
        throw schedule.createRefusal(
            status, "its service %s in %d attempts".formatted(problem, attempt));
      }
      long backoffMillis = FIRST_BACKOFF_MILLIS << (attempt - 1);
      RequestSchedule.sleep(
          TimeUnit.MILLISECONDS.toNanos(
              ThreadLocalRandom.current().nextLong(backoffMillis / 2, backoffMillis)),
          deadline);
    }
  }

  DocfedException createError(String problem) {
    return new DocfedException(ErrorCode.SOURCE_ERROR, describeProblem(problem));
  }

  UnprovenReadException createRefusal(String reason) {
    return UnprovenReadException.create(source.name(), reason);
  }

  StoredValueException createDocumentError(String problem, Object id) {
    return StoredValueException.createForDocument(describeProblem(problem), id);
  }

  private StoredValueException createResponseError(
      URI url, String pathTemplate, UnaryOperator<String> problemByPath) {
    return new StoredValueException(
        describeProblem(problemByPath.apply(url.getRawPath())),
        describeProblem(problemByPath.apply(baseUrl.getRawPath() + pathTemplate)));
  }

  private String describeProblem(String problem) {
    return "source " + source + ": " + problem;
  }

  @Override
  public void close() {
    client.shutdownNow();
  }

  private Outcome send(URI url, Deadline deadline) {
    acquireSlot(deadline);
    try {
      schedule.awaitSlot(deadline);
      HttpRequest.Builder request = HttpRequest.newBuilder(url);
      headers.forEach(request::header);
      long startNanos = System.nanoTime();
      AtomicBoolean hasHeaders = new AtomicBoolean();
      CompletableFuture<HttpResponse<byte[]>> exchange =
          client.sendAsync(
              request.build(),
              _ -> {
                hasHeaders.set(true);
                return HttpResponse.BodySubscribers.limiting(
                    HttpResponse.BodySubscribers.ofByteArray(), MAX_BODY_BYTES);
              });
      try {
        return deadline.await(
            exchange
                .handle(
                    (response, failure) -> {
                      if (failure != null
                          && hasHeaders.get()
                          && String.valueOf(failure.getMessage()).contains("exceeds capacity")) {
                        throw createError(
                            "a response exceeds " + MAX_BODY_BYTES + " bytes; configure paging");
                      }
                      return new Outcome(
                          response,
                          failure instanceof CompletionException ? failure.getCause() : failure,
                          Duration.ofNanos(System.nanoTime() - startNanos));
                    })
                .completeOnTimeout(
                    new Outcome(null, null, timeout), timeout.toNanos(), TimeUnit.NANOSECONDS));
      } finally {
        // Only an interrupting cancellation closes the connection.
        exchange.cancel(true);
      }
    } finally {
      slots.release();
    }
  }

  private void acquireSlot(Deadline deadline) {
    try {
      do {
        deadline.check();
      } while (!slots.tryAcquire(SLOT_POLL_MILLIS, TimeUnit.MILLISECONDS));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw deadline.toException();
    }
  }

  private JsonNode parseBody(URI url, String pathTemplate, HttpResponse<byte[]> response) {
    if (response.statusCode() != 200) {
      throw createResponseError(
          url,
          pathTemplate,
          path -> "its service answered " + response.statusCode() + " to GET " + path);
    }
    try {
      return JSON.readTree(response.body());
    } catch (JacksonException e) {
      throw createResponseError(
          url, pathTemplate, path -> "the response to GET " + path + " is not valid JSON");
    } catch (NumberFormatException e) {
      throw createResponseError(
          url,
          pathTemplate,
          path -> "the response to GET " + path + " has a number that is out of range");
    } catch (IOException e) {
      throw createResponseError(
          url, pathTemplate, path -> "the response to GET " + path + " is not valid text");
    }
  }

  /** Returns the text of a value in a response. A number has no exponent up to MAX_PLAIN_SCALE. */
  static String formatScalar(JsonNode value) {
    return value.isBigDecimal() && Math.abs((long) value.decimalValue().scale()) <= MAX_PLAIN_SCALE
        ? value.decimalValue().toPlainString()
        : value.asText();
  }

  private static int getPort(URI url) {
    return url.getPort() >= 0
        ? url.getPort()
        : "https".equalsIgnoreCase(url.getScheme()) ? 443 : 80;
  }

  private static URI parseBaseUrl(StoreOptions options) {
    try {
      URI url = new URI(options.getString("url").replaceFirst("/$", ""));
      if (String.valueOf(url.getScheme()).matches("https?")
          && url.getHost() != null
          && url.getRawUserInfo() == null
          && url.getRawQuery() == null
          && url.getRawFragment() == null) {
        if (url.getScheme().equals("http")
            && !Hosts.isLoopback(url.getHost())
            && !options.getBoolean("allow_plaintext", false)) {
          throw options.createError(
              "url", "needs https off loopback, or allow_plaintext: true on a trusted network");
        }
        return url;
      }
    } catch (URISyntaxException e) {
      throw options.createError("url", "is not a valid URL: " + e.getReason());
    }
    throw options.createError(
        "url",
        "expected http or https, a host and an optional path, without credentials or a query");
  }
}

package io.docfed.server;

import com.google.common.base.Ascii;
import com.google.common.base.Enums;
import io.docfed.mediator.admission.AdmissionLimits;
import io.docfed.mediator.query.EarlyReadPolicy;
import io.docfed.model.config.ConfigNode;
import io.docfed.objectstorage.StorageSettings;
import io.docfed.server.auth.OidcSettings;
import io.docfed.server.request.QueryTracer;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The {@code mediator} section of a cluster file.
 *
 * @param tls the certificate presented to clients, or null
 * @param allowPlaintext whether a mediator without a certificate may listen off loopback
 * @param documentCacheBytes the size of the document cache, outside the heap, or 0 for none
 * @param auditMaxBytes the size of all rotated audit files together, or 0 to write no audit log
 * @param auditStorage where the closed audit files move, or null
 * @param drainGrace how long a stopping mediator keeps serving while it reports itself unhealthy
 * @param warmUpTime how long a mediator runs sample searches before it reports itself healthy
 */
public record ServerOptions(
    @Nullable ClientTls tls,
    boolean allowPlaintext,
    @Nullable OidcSettings oidc,
    QueryTracer.@Nullable Settings tracing,
    AdmissionLimits limits,
    long documentCacheBytes,
    EarlyReadPolicy.Mode earlyReads,
    long auditMaxBytes,
    @Nullable StorageSettings auditStorage,
    Duration slowQueryThreshold,
    Duration drainGrace,
    Duration warmUpTime) {
  private static final int MAX_SLOTS = 100_000;
  private static final int MAX_DEFAULT_CACHE_MIB = 2048;
  private static final int MAX_MILLIS = 3_600_000;

  /** A certificate chain and its PKCS #8 key, both in PEM files. */
  public record ClientTls(Path certificate, Path privateKey) {}

  public static ServerOptions createDefault() {
    return parse(ConfigNode.parse("defaults", "{}"), Path.of(""));
  }

  /** Parses the section. Relative file names are resolved against baseDirectory. */
  public static ServerOptions parse(ConfigNode section, Path baseDirectory) {
    section.checkKeys(
        "tls",
        "allow_plaintext",
        "oidc",
        "tracing",
        "interactive_slots",
        "bulk_slots",
        "memory_budget_mib",
        "document_cache_mib",
        "early_reads",
        "audit_max_mib",
        "audit_storage",
        "slow_query_ms",
        "drain_grace_ms",
        "warm_up_ms",
        // Release 0.1.0 had these keys. They have no effect.
        "cache_mib",
        "cache_min_query_count");
    AdmissionLimits defaults = AdmissionLimits.createForThisProcess();
    int defaultMemoryMib = (int) (defaults.getBudgetBytes() >> 20);
    // The JVM limits direct buffers to the heap's size, and the network needs some of them.
    int maxCacheMib = (int) ((Runtime.getRuntime().maxMemory() / 2) >> 20);
    int defaultCacheMib = Math.min(maxCacheMib / 3, MAX_DEFAULT_CACHE_MIB);
    return new ServerOptions(
        section.find("tls").map(node -> parseTls(node, baseDirectory)).orElse(null),
        section.find("allow_plaintext").map(ConfigNode::asBoolean).orElse(false),
        section.find("oidc").map(ServerOptions::parseOidc).orElse(null),
        section.find("tracing").map(ServerOptions::parseTracing).orElse(null),
        AdmissionLimits.createForBudget(
            getInt(section, "interactive_slots", 1, MAX_SLOTS, defaults.interactiveSlots()),
            getInt(section, "bulk_slots", 1, MAX_SLOTS, defaults.bulkSlots()),
            defaults.amendmentSlots(),
            (long) getInt(section, "memory_budget_mib", 16, 1 << 20, defaultMemoryMib) << 20),
        (long) getInt(section, "document_cache_mib", 0, maxCacheMib, defaultCacheMib) << 20,
        section
            .find("early_reads")
            .map(ServerOptions::parseEarlyReads)
            .orElse(EarlyReadPolicy.Mode.AUTO),
        (long) getInt(section, "audit_max_mib", 0, Integer.MAX_VALUE, Integer.MAX_VALUE) << 20,
        parseAuditStorage(section, baseDirectory),
        Duration.ofMillis(getInt(section, "slow_query_ms", 0, MAX_MILLIS, 1000)),
        Duration.ofMillis(getInt(section, "drain_grace_ms", 0, MAX_MILLIS, 2000)),
        Duration.ofMillis(getInt(section, "warm_up_ms", 0, MAX_MILLIS, 5000)));
  }

  /**
   * Returns these options with the cluster's choice, unless they make their own.
   *
   * @param nodeCertificate null if the cluster file turns TLS off, or has only loopback addresses
   */
  public ServerOptions withClusterTls(@Nullable ClientTls nodeCertificate) {
    return tls != null || allowPlaintext
        ? this
        : new ServerOptions(
            nodeCertificate,
            nodeCertificate == null,
            oidc,
            tracing,
            limits,
            documentCacheBytes,
            earlyReads,
            auditMaxBytes,
            auditStorage,
            slowQueryThreshold,
            drainGrace,
            warmUpTime);
  }

  private static int getInt(ConfigNode section, String key, int min, int max, int defaultValue) {
    return section.find(key).map(node -> node.asInt(min, max)).orElse(defaultValue);
  }

  private static EarlyReadPolicy.Mode parseEarlyReads(ConfigNode node) {
    return Enums.getIfPresent(EarlyReadPolicy.Mode.class, Ascii.toUpperCase(node.asString()))
        .toJavaUtil()
        .orElseThrow(() -> node.createError("must be auto, always or never"));
  }

  private static ClientTls parseTls(ConfigNode node, Path baseDirectory) {
    node.checkKeys("certificate", "private_key");
    return new ClientTls(
        baseDirectory.resolve(node.get("certificate").asString()),
        baseDirectory.resolve(node.get("private_key").asString()));
  }

  private static @Nullable StorageSettings parseAuditStorage(
      ConfigNode section, Path baseDirectory) {
    ConfigNode node = section.find("audit_storage").orElse(null);
    if (node == null) {
      return null;
    }
    if (section.find("audit_max_mib").isPresent()) {
      throw node.createError(
          "cannot be combined with audit_max_mib, which deletes records that have not been moved");
    }
    node.checkKeys("location", "s3_endpoint", "s3_region", "s3_profile", "encryption_key_file");
    String location = node.get("location").asString();
    return new StorageSettings(
        StorageSettings.isUrl(location) ? location : baseDirectory.resolve(location).toString(),
        node.find("s3_endpoint").map(ConfigNode::asString).orElse(null),
        node.find("s3_region").map(ConfigNode::asString).orElse(null),
        node.find("s3_profile").map(ConfigNode::asString).orElse(null),
        node.find("encryption_key_file")
            .map(file -> baseDirectory.resolve(file.asString()))
            .orElse(null));
  }

  private static QueryTracer.Settings parseTracing(ConfigNode node) {
    ConfigNode endpoint = node.checkKeys("endpoint", "sample_one_in").get("endpoint");
    try {
      URI url = new URI(endpoint.asString());
      if (url.getHost() != null
          && ("http".equals(url.getScheme()) || "https".equals(url.getScheme()))) {
        return new QueryTracer.Settings(
            url, getInt(node, "sample_one_in", 1, Integer.MAX_VALUE, 100));
      }
    } catch (URISyntaxException _) {
      // Reported below.
    }
    throw endpoint.createError("expected a URL such as http://collector:4318/v1/traces");
  }

  private static OidcSettings parseOidc(ConfigNode node) {
    node.checkKeys("issuer", "audience", "jwks_url", "user_claim", "role_claim", "console");
    String issuer = node.get("issuer").asString();
    String audience = node.get("audience").asString();
    String userClaim = node.find("user_claim").map(ConfigNode::asString).orElse("sub");
    String roleClaim = node.find("role_claim").map(ConfigNode::asString).orElse(null);
    return new OidcSettings(
        issuer,
        audience,
        parseProviderUrl(node.get("jwks_url")),
        userClaim,
        roleClaim,
        node.find("console").map(ServerOptions::parseConsoleClient).orElse(null));
  }

  private static OidcSettings.ConsoleClient parseConsoleClient(ConfigNode node) {
    node.checkKeys("client_id", "authorization_url", "token_url", "scope");
    return new OidcSettings.ConsoleClient(
        node.get("client_id").asString(),
        parseProviderUrl(node.get("authorization_url")),
        parseProviderUrl(node.get("token_url")),
        node.find("scope").map(ConfigNode::asString).orElse("openid"));
  }

  private static URI parseProviderUrl(ConfigNode node) {
    try {
      return OidcSettings.parseUrl(node.asString());
    } catch (IllegalArgumentException e) {
      throw node.createError(String.valueOf(e.getMessage()));
    }
  }
}

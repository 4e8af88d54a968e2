package io.docfed.store.mysql.protocol;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import io.docfed.source.store.Hosts;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The address of a database and the login to it.
 *
 * @param hosts the servers of which one is the primary
 * @param rootCertificateFile null for the JVM's trust store
 * @param password is called for each new connection
 */
public record Endpoint(
    List<HostAndPort> hosts,
    String databaseName,
    TlsMode tlsMode,
    @Nullable Path rootCertificateFile,
    String user,
    Supplier<String> password) {
  public static final String URL_FORM = "mysql://HOST:PORT/DATABASE";

  private static final int DEFAULT_PORT = 3306;
  private static final String SCHEME = "(?:jdbc:)?(?:mysql|mariadb)://";
  private static final Pattern URL = Pattern.compile(SCHEME + "([^/?]+)/([^/?]+)(?:\\?(.*))?");

  /** The values of {@code sslmode}, as in PostgreSQL. */
  public enum TlsMode {
    DISABLE,
    REQUIRE,
    VERIFY_CA,
    VERIFY_FULL;

    private String formatName() {
      return Ascii.toLowerCase(name()).replace('_', '-');
    }
  }

  public static boolean hasScheme(String url) {
    return url.matches("(?s)" + SCHEME + ".*");
  }

  /** Throws an IllegalArgumentException whose message quotes no secret. */
  public static Endpoint parse(String url, String user, Supplier<String> password) {
    if (url.matches("(?is).*([?&]password=|//[^/?]*@).*")) {
      throw new IllegalArgumentException(
          "must hold no password or user@; pass the password in a file or a variable");
    }
    Matcher parts = URL.matcher(url);
    if (!parts.matches()) {
      throw new IllegalArgumentException("expected " + URL_FORM);
    }
    Map<String, String> parameters =
        Splitter.on('&')
            .omitEmptyStrings()
            .withKeyValueSeparator('=')
            .split(Objects.requireNonNullElse(parts.group(3), ""));
    if (!Set.of("sslmode", "sslrootcert").containsAll(parameters.keySet())) {
      throw new IllegalArgumentException(
          "takes only the parameters sslmode and sslrootcert, but has " + parameters.keySet());
    }
    List<HostAndPort> hosts =
        Splitter.on(',')
            .splitToStream(parts.group(1))
            .map(host -> HostAndPort.fromString(host).withDefaultPort(DEFAULT_PORT))
            .toList();
    if (!parameters.containsKey("sslmode")
        && !hosts.stream().map(HostAndPort::getHost).allMatch(Hosts::isLoopback)) {
      throw new IllegalArgumentException(
          "needs ?sslmode=verify-full off loopback, or another sslmode on a trusted network");
    }
    String rootCertificate = parameters.get("sslrootcert");
    TlsMode tlsMode = parseTlsMode(parameters.getOrDefault("sslmode", "disable"));
    if (rootCertificate != null && tlsMode.compareTo(TlsMode.VERIFY_CA) < 0) {
      throw new IllegalArgumentException("sslrootcert needs the sslmode verify-ca or verify-full");
    }
    return new Endpoint(
        hosts,
        decodeText(parts.group(2)),
        tlsMode,
        rootCertificate == null ? null : Path.of(decodeText(rootCertificate)),
        user,
        password);
  }

  private static String decodeText(String text) {
    return URLDecoder.decode(text.replace("+", "%2B"), StandardCharsets.UTF_8);
  }

  private static TlsMode parseTlsMode(String name) {
    List<String> names = Arrays.stream(TlsMode.values()).map(TlsMode::formatName).toList();
    if (!names.contains(name)) {
      throw new IllegalArgumentException("sslmode must be one of " + names);
    }
    return TlsMode.values()[names.indexOf(name)];
  }

  @Override
  public String toString() {
    return hosts + "/" + databaseName;
  }
}

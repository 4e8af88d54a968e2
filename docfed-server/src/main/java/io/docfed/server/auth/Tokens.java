package io.docfed.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.regex.Pattern;

/** Creates and hashes bearer tokens. A token has 256 random bits, so a fast hash suffices. */
public final class Tokens {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int RANDOM_BYTES = 32;
  private static final Pattern TOKEN = Pattern.compile("docfed_[\\w-]{43}");
  private static final Pattern FOREIGN_TOKEN =
      Pattern.compile(
          "(?<=[?&;]access_token=)[^&]+|(?<![\\w-])eyJ[\\w-]{12,}+\\.eyJ[\\w-]++\\.[\\w-]{40,}+");

  private Tokens() {}

  public static String generateToken() {
    byte[] bytes = new byte[RANDOM_BYTES];
    RANDOM.nextBytes(bytes);
    return "docfed_" + Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }

  /** Returns the SHA-256 hash of the token in lowercase hexadecimal. */
  public static String hashToken(String token) {
    return Hashing.sha256().hashString(token, UTF_8).toString();
  }

  /** Returns the id of tokenOrId if it is a token, and otherwise tokenOrId. */
  public static String resolveId(String tokenOrId) {
    return TOKEN.matcher(tokenOrId).matches() ? StoredToken.toId(hashToken(tokenOrId)) : tokenOrId;
  }

  /** Replaces each token by its id, and removes JWTs and the value of {@code access_token}. */
  public static String redactUri(String uri) {
    // Each pattern needs an underscore or the start of a JWT.
    if (uri.indexOf('_') < 0 && !uri.contains("eyJ")) {
      return uri;
    }
    return TOKEN
        .matcher(FOREIGN_TOKEN.matcher(uri).replaceAll("[redacted]"))
        .replaceAll(token -> "[token " + resolveId(token.group()) + "]");
  }
}

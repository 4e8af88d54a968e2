package io.docfed.server.auth;

import com.fasterxml.jackson.annotation.JsonIgnore;

/** What is stored about a token. The token itself is not. */
public record StoredToken(
    String hash, String user, String incarnation, long issuedAtMillis, long expiresAtMillis) {
  private static final int ID_LENGTH = 16;

  /** Returns the public name by which the token is listed and revoked. */
  @JsonIgnore
  public String getId() {
    return toId(hash);
  }

  public static String toId(String hash) {
    return hash.substring(0, ID_LENGTH);
  }
}

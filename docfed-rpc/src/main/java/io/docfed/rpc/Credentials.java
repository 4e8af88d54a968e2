package io.docfed.rpc;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a node presents to its peers: the cluster secret and, for mutual TLS, a certificate. */
public final class Credentials {
  private static final int MIN_SECRET_LENGTH = 16;
  private static final String TLS_PROTOCOL = "TLSv1.3";

  record Tls(Supplier<SslContext> client, Supplier<SslContext> server) {}

  private final HashFunction hmac;
  private final @Nullable Tls tls;

  private Credentials(HashFunction hmac, @Nullable Tls tls) {
    this.hmac = hmac;
    this.tls = tls;
  }

  /** Returns credentials without TLS. Whitespace around {@code secret} is ignored. */
  public static Credentials ofSecret(String secret) {
    String key = secret.strip();
    checkArgument(
        key.length() >= MIN_SECRET_LENGTH,
        "the cluster secret has %s characters, but needs at least %s",
        key.length(),
        MIN_SECRET_LENGTH);
    return new Credentials(Hashing.hmacSha256(key.getBytes(UTF_8)), null);
  }

  /**
   * Returns these credentials with mutual TLS. All files are PEM, and the key is PKCS #8. A
   * certificate must be valid for the host that the topology gives for its node. New connections
   * use the files as they are then.
   */
  public Credentials withTls(Path authority, Path certificate, Path privateKey) throws IOException {
    try {
      List<Path> files = List.of(authority, certificate, privateKey);
      ReloadingTlsContext.Loader client =
          () ->
              SslContextBuilder.forClient()
                  .protocols(TLS_PROTOCOL)
                  .keyManager(certificate.toFile(), privateKey.toFile())
                  .trustManager(authority.toFile())
                  .endpointIdentificationAlgorithm("HTTPS")
                  .build();
      ReloadingTlsContext.Loader server =
          () ->
              SslContextBuilder.forServer(certificate.toFile(), privateKey.toFile())
                  .protocols(TLS_PROTOCOL)
                  .trustManager(authority.toFile())
                  .clientAuth(ClientAuth.REQUIRE)
                  .build();
      return new Credentials(
          hmac,
          new Tls(new ReloadingTlsContext(files, client), new ReloadingTlsContext(files, server)));
    } catch (IllegalArgumentException unreadableFile) {
      throw new IOException(unreadableFile.getMessage(), unreadableFile);
    }
  }

  @Nullable Tls getTls() {
    return tls;
  }

  /**
   * Returns the proof that one side of a handshake knows the secret. It covers the server's name,
   * so a client never takes another node that listens on the address for the one it asked for.
   */
  byte[] computeProof(byte frameType, String serverName, byte[] clientNonce, byte[] serverNonce) {
    return hmac.newHasher()
        .putByte(frameType)
        .putBytes(clientNonce)
        .putBytes(serverNonce)
        .putString(serverName, UTF_8)
        .hash()
        .asBytes();
  }

  /** Returns a 256-bit key that all nodes share, and that differs for each purpose. */
  public byte[] deriveKey(String purpose) {
    return hmac.hashString("derived key: " + purpose, UTF_8).asBytes();
  }
}

package io.docfed.store.mysql.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.HostAndPort;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.MessageDigest;
import java.security.spec.X509EncodedKeySpec;
import java.util.Base64;
import javax.crypto.Cipher;

/** Logs in by {@code caching_sha2_password} or {@code mysql_native_password}. */
final class Handshake {
  private static final String NATIVE_PLUGIN = "mysql_native_password";
  private static final String SHA2_PLUGIN = "caching_sha2_password";

  /**
   * LONG_PASSWORD, FOUND_ROWS, LONG_FLAG, PROTOCOL_41, TRANSACTIONS, SECURE_CONNECTION,
   * MULTI_STATEMENTS, MULTI_RESULTS and PLUGIN_AUTH.
   */
  private static final int CAPABILITIES =
      0x1 | 0x2 | 0x4 | 0x200 | 0x2000 | 0x8000 | 0x10000 | 0x20000 | 0x80000;

  private static final int TLS_CAPABILITY = 0x800;
  private static final int UTF8MB4_COLLATION_ID = 45;
  private static final int RESPONSE_HEADER_BYTES = 32;
  private static final int NONCE_BYTES = 20;
  private static final int FIRST_NONCE_PART_BYTES = 8;
  private static final int GREETING_FILLER_BYTES = 16;
  private static final int OK_MARKER = 0;
  private static final int PLUGIN_SWITCH_MARKER = 0xFE;
  private static final int PUBLIC_KEY_REQUEST = 2;
  private static final int PASSWORD_REQUEST = 4;

  private final PacketChannel channel;
  private final Endpoint endpoint;
  private final boolean usesTls;
  private final byte[] password;

  Handshake(PacketChannel channel, Endpoint endpoint) {
    this.channel = channel;
    this.endpoint = endpoint;
    usesTls = endpoint.tlsMode() != Endpoint.TlsMode.DISABLE;
    password = endpoint.password().get().getBytes(UTF_8);
  }

  /** Returns the server's version, as its greeting spells it. */
  String logIn(HostAndPort host) throws IOException, GeneralSecurityException {
    ByteBuffer greeting = channel.readPacket().position(1);
    String version = WireFormat.readTerminatedText(greeting);
    WireFormat.skipBytes(greeting, Integer.BYTES);
    byte[] nonce = WireFormat.readBytes(greeting, FIRST_NONCE_PART_BYTES);
    WireFormat.skipBytes(greeting, 1);
    boolean offersTls = (greeting.getShort() & TLS_CAPABILITY) != 0;
    WireFormat.skipBytes(greeting, GREETING_FILLER_BYTES);
    nonce =
        Bytes.concat(nonce, WireFormat.readBytes(greeting, NONCE_BYTES - FIRST_NONCE_PART_BYTES));
    WireFormat.skipBytes(greeting, 1);
    String plugin =
        WireFormat.readTerminatedText(greeting).equals(SHA2_PLUGIN) ? SHA2_PLUGIN : NATIVE_PLUGIN;

    byte[] header =
        WireFormat.wrapBytes(new byte[RESPONSE_HEADER_BYTES])
            .putInt(CAPABILITIES | (usesTls ? TLS_CAPABILITY : 0))
            .putInt(PacketChannel.MAX_PACKET_BYTES)
            .put((byte) UTF8MB4_COLLATION_ID)
            .array();
    if (usesTls) {
      if (!offersTls) {
        throw new GeneralSecurityException("the server offers no TLS, which sslmode demands");
      }
      channel.writePacket(header);
      channel.startTls(endpoint, host);
    }
    byte[] proof = computeProof(plugin, nonce);
    channel.writePacket(
        Bytes.concat(
            header,
            terminateText(endpoint.user()),
            new byte[] {(byte) proof.length},
            proof,
            terminateText(plugin)));
    answerChallenges(nonce);
    return version;
  }

  private void answerChallenges(byte[] firstNonce) throws IOException, GeneralSecurityException {
    byte[] nonce = firstNonce;
    while (true) {
      ByteBuffer packet = channel.readPacket();
      int marker = WireFormat.readUnsignedByte(packet);
      if (marker == OK_MARKER) {
        return;
      }
      if (marker == PLUGIN_SWITCH_MARKER) {
        String plugin = WireFormat.readTerminatedText(packet);
        nonce = WireFormat.readBytes(packet, Math.min(NONCE_BYTES, packet.remaining()));
        channel.writePacket(computeProof(plugin, nonce));
      } else if (packet.get() == PASSWORD_REQUEST) {
        byte[] terminated = terminateText(new String(password, UTF_8));
        channel.writePacket(usesTls ? terminated : encryptForServer(xorBytes(terminated, nonce)));
      }
    }
  }

  private byte[] encryptForServer(byte[] plaintext) throws IOException, GeneralSecurityException {
    channel.writePacket(new byte[] {PUBLIC_KEY_REQUEST});
    ByteBuffer packet = channel.readPacket().position(1);
    byte[] key =
        Base64.getMimeDecoder()
            .decode(WireFormat.readTerminatedText(packet).replaceAll("-----[A-Z ]+-----", ""));
    Cipher cipher = Cipher.getInstance("RSA/ECB/OAEPWithSHA-1AndMGF1Padding");
    cipher.init(
        Cipher.ENCRYPT_MODE,
        KeyFactory.getInstance("RSA").generatePublic(new X509EncodedKeySpec(key)));
    return cipher.doFinal(plaintext);
  }

  private byte[] computeProof(String plugin, byte[] nonce) throws GeneralSecurityException {
    boolean isNative = plugin.equals(NATIVE_PLUGIN);
    if (!isNative && !plugin.equals(SHA2_PLUGIN)) {
      throw new GeneralSecurityException(
          "the account uses the plugin %s; only %s and %s are supported"
              .formatted(plugin, SHA2_PLUGIN, NATIVE_PLUGIN));
    }
    if (password.length == 0) {
      return password;
    }
    MessageDigest digest = MessageDigest.getInstance(isNative ? "SHA-1" : "SHA-256");
    byte[] hash = digest.digest(password);
    byte[] storedHash = digest.digest(hash);
    return xorBytes(
        hash,
        digest.digest(
            isNative ? Bytes.concat(nonce, storedHash) : Bytes.concat(storedHash, nonce)));
  }

  private static byte[] xorBytes(byte[] bytes, byte[] repeatedMask) {
    byte[] result = new byte[bytes.length];
    for (int index = 0; index < bytes.length; index++) {
      result[index] = (byte) (bytes[index] ^ repeatedMask[index % repeatedMask.length]);
    }
    return result;
  }

  private static byte[] terminateText(String text) {
    return (text + '\0').getBytes(UTF_8);
  }
}

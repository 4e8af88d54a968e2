package io.docfed.mediator.query;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.docfed.mediator.access.AccessPolicy;
import io.docfed.mediator.access.Principal;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.Objects;
import java.util.TreeSet;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;

/**
 * Encodes cursors as signed text that is valid only for one user and policy. A cursor is not
 * encrypted: it holds only the user's own request and values from a row that the user may read.
 */
final class CursorCodec {
  private static final int FORMAT_VERSION = 5;
  private static final int MIN_COMPRESSED_BYTES = 4096;
  private static final int SIGNATURE_BYTES = 32;

  private final HashFunction hmac;

  /** Derives a key of its own, so that the secret can have other uses. */
  CursorCodec(byte[] secret) {
    hmac =
        Hashing.hmacSha256(
            Hashing.hmacSha256(secret).hashString("cursor", StandardCharsets.UTF_8).asBytes());
  }

  String encode(Cursor cursor, Principal user) {
    ByteWriter output = new ByteWriter();
    output.writeByte(FORMAT_VERSION);
    output.writeString(user.name());
    output.writeByteArray(hashPolicy(user.policy()));
    ByteWriter content = new ByteWriter();
    cursor.write(content);
    byte[] bytes = content.toByteArray();
    boolean isCompressed = bytes.length >= MIN_COMPRESSED_BYTES;
    output.writeBoolean(isCompressed);
    output.writeByteArray(
        isCompressed ? readFully(new DeflaterInputStream(new ByteArrayInputStream(bytes))) : bytes);
    output.writeBytes(hmac.hashBytes(output.getArray(), 0, output.size()).asBytes());
    String text = Base64.getUrlEncoder().withoutPadding().encodeToString(output.toByteArray());
    if (text.length() > QueryService.MAX_CURSOR_LENGTH) {
      throw new DocfedException(
          ErrorCode.LIMIT_EXCEEDED,
          "the statement and its parameters need a cursor of more than "
              + QueryService.MAX_CURSOR_LENGTH
              + " characters; ask for one large page");
    }
    return text;
  }

  /** Checks the signature before it decodes anything else. */
  Cursor decode(String text, Principal user) {
    byte[] bytes;
    try {
      bytes = Base64.getUrlDecoder().decode(text);
    } catch (IllegalArgumentException _) {
      throw createInvalidError();
    }
    int length = bytes.length - SIGNATURE_BYTES;
    if (length <= 0
        || !MessageDigest.isEqual(
            hmac.hashBytes(bytes, 0, length).asBytes(),
            Arrays.copyOfRange(bytes, length, bytes.length))
        || bytes[0] != FORMAT_VERSION) {
      throw createInvalidError();
    }
    ByteReader input = new ByteReader(bytes, 1, length - 1);
    if (!input.readString().equals(user.name())) {
      throw new DocfedException(ErrorCode.FORBIDDEN, "the cursor belongs to another user");
    }
    if (!Arrays.equals(input.readByteArray(), hashPolicy(user.policy()))) {
      throw new DocfedException(
          ErrorCode.FORBIDDEN,
          "the access policy has changed since the cursor was issued; run the query again");
    }
    boolean isCompressed = input.readBoolean();
    byte[] content = input.readByteArray();
    return Cursor.read(
        new ByteReader(
            isCompressed
                ? readFully(new InflaterInputStream(new ByteArrayInputStream(content)))
                : content));
  }

  private static byte[] readFully(InputStream stream) {
    try (stream) {
      return stream.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static DocfedException createInvalidError() {
    return new DocfedException(
        ErrorCode.INVALID_REQUEST, "cursor is not an unchanged next_cursor of this federation");
  }

  static byte[] hashPolicy(AccessPolicy policy) {
    ByteWriter encoded = new ByteWriter();
    encoded.writeString(Objects.requireNonNullElse(policy.rowFilter(), ""));
    new TreeSet<>(policy.hiddenFields()).forEach(encoded::writeString);
    return Hashing.sha256().hashBytes(encoded.toByteArray()).asBytes();
  }
}

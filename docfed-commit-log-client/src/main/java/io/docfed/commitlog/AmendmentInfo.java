package io.docfed.commitlog;

import com.google.common.hash.HashCode;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.value.Values;
import org.jspecify.annotations.Nullable;

/**
 * Who made an amendment, and why.
 *
 * @param bodyHash identifies the request's content, to distinguish a retry from a reused
 *     amendmentId
 */
public record AmendmentInfo(
    String amendmentId, HashCode bodyHash, Kind kind, String user, @Nullable String reason) {
  /** The effect on the document's existence. The ordinals are part of the stored format. */
  public enum Kind {
    UPDATE,
    CREATE,
    DROP
  }

  /** Describes a change by a live source's owner, whom its database does not identify. */
  public static AmendmentInfo ofCapture(Kind kind, String reason) {
    return new AmendmentInfo("", HashCode.fromInt(0), kind, "owner", reason);
  }

  AmendmentInfo withKind(Kind otherKind) {
    return new AmendmentInfo(amendmentId, bodyHash, otherKind, user, reason);
  }

  public void write(ByteWriter output) {
    output.writeString(amendmentId);
    output.writeByteArray(bodyHash.asBytes());
    output.writeByte(kind.ordinal());
    output.writeString(user);
    Values.write(output, reason);
  }

  public static AmendmentInfo read(ByteReader input) {
    return new AmendmentInfo(
        input.readString(),
        HashCode.fromBytes(input.readByteArray()),
        Kind.values()[input.readByte()],
        input.readString(),
        (String) Values.read(input));
  }
}

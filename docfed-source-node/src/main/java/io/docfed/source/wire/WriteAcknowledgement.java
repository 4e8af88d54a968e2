package io.docfed.source.wire;

/** A replica's response to a prepare, or to a step of an import. */
public enum WriteAcknowledgement {
  /** The shard's write quorum suffices. */
  UNCONDITIONAL,
  /** The write holds values of a constraint. Only a majority excludes every conflicting write. */
  NEEDS_MAJORITY;

  public static WriteAcknowledgement of(boolean needsMajority) {
    return needsMajority ? NEEDS_MAJORITY : UNCONDITIONAL;
  }

  public static WriteAcknowledgement decode(byte[] payload) {
    return of(payload.length > 0);
  }

  public byte[] encode() {
    return this == NEEDS_MAJORITY ? new byte[] {1} : new byte[0];
  }
}

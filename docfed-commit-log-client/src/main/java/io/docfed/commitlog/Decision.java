package io.docfed.commitlog;

/** The state machine's answer to a write. A rejection holds for every copy of that write. */
public sealed interface Decision {
  /** The write took effect. A batch's members have the numbers from firstNumber upward. */
  record Accepted(long firstNumber) implements Decision {}

  /** The data changed after the read snapshot, or that snapshot is below the horizon. */
  record Conflict() implements Decision {}

  /** An id of the batch has already committed, possibly through an earlier copy of this write. */
  record Duplicate(int memberIndex, long number) implements Decision {}

  /** An id of the batch was aborted after its request read the epoch. */
  record Aborted(int memberIndex) implements Decision {}
}

package io.docfed.commitlog.raft;

import static java.util.Objects.requireNonNull;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a restarted member from acting on a disk that may be old or empty. Thread-safe.
 *
 * <p>Raft assumes that a member persists its votes and the entries that it acknowledged. A
 * restarted member cannot know that it does, so it first asks the other members for their term and
 * log end, and until then takes no part. {@link RecoveryProtocol} decides when their maximum bounds
 * what it may have lost. From then on it:
 *
 * <ul>
 *   <li>neither votes nor starts an election in a term up to that maximum, and accepts no leader of
 *       a lower one;
 *   <li>supports only candidates, itself included, whose log reaches that log end.
 * </ul>
 *
 * <p>The rules need no leader, so a restart of all members recovers too.
 */
public final class RecoveryGate {
  private volatile @Nullable Probe floor;

  /** The term and index of a log's last entry, in Raft's order of being up to date. */
  public record LogEnd(long term, long index) implements Comparable<LogEnd> {
    public static final LogEnd EMPTY = new LogEnd(0, 0);

    @Override
    public int compareTo(LogEnd other) {
      return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }

    public LogEnd max(LogEnd other) {
      return compareTo(other) >= 0 ? this : other;
    }
  }

  /** What a member holds. A leader includes the entries that are not yet on its own disk. */
  public record Probe(long term, LogEnd logEnd) {
    public byte[] encode() {
      ByteWriter output = new ByteWriter();
      output.writeVarLong(term);
      output.writeVarLong(logEnd.term());
      output.writeVarLong(logEnd.index());
      return output.toByteArray();
    }

    public static Probe decode(byte[] bytes) {
      ByteReader input = new ByteReader(bytes);
      return new Probe(input.readVarLong(), new LogEnd(input.readVarLong(), input.readVarLong()));
    }
  }

  /**
   * Takes sufficient answers, all requested after this member started. Later answers replace the
   * log end, which may have been an uncommitted entry that no longer exists anywhere.
   */
  public synchronized void acceptProbes(Collection<Probe> probes) {
    long term = probes.stream().mapToLong(Probe::term).max().orElse(0);
    LogEnd logEnd = probes.stream().map(Probe::logEnd).reduce(LogEnd.EMPTY, LogEnd::max);
    Probe previous = floor;
    // The first answers bound all the lost state, so later ones never raise the floor.
    floor =
        previous == null
            ? new Probe(term, logEnd)
            : new Probe(previous.term(), Collections.min(List.of(previous.logEnd(), logEnd)));
  }

  /**
   * Returns the gate for a member that has stopped and deletes its data, given its last term and
   * the greatest log end that it has held since its start. With this floor, they bound all that it
   * has promised, so the result is open if this gate is.
   */
  RecoveryGate createSuccessor(long term, LogEnd maxLogEnd) {
    RecoveryGate successor = new RecoveryGate();
    Probe current = floor;
    if (current != null) {
      successor.acceptProbes(List.of(current, new Probe(term, maxLogEnd)));
    }
    return successor;
  }

  /** Returns whether enough members have answered. */
  public boolean isOpen() {
    return floor != null;
  }

  /** Returns an upper bound of the terms in which this member has voted. Needs {@link #isOpen}. */
  public long getEffectiveTerm(long storedTerm) {
    return Math.max(storedTerm, requireNonNull(floor).term());
  }

  public boolean permitsLeader(long term) {
    Probe current = floor;
    return current != null && term >= current.term();
  }

  /** Returns whether this member may vote for a candidate, or start an election itself. */
  public boolean permitsVote(long term, LogEnd candidateLogEnd) {
    Probe current = floor;
    return current != null && term > current.term() && isCaughtUp(candidateLogEnd);
  }

  public boolean isCaughtUp(LogEnd logEnd) {
    Probe current = floor;
    return current != null && logEnd.compareTo(current.logEnd()) >= 0;
  }
}

package io.docfed.commitlog.protocol;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import java.util.Collection;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The names of the members that vote. While they change, each decision needs a majority of both
 * sets.
 *
 * @param previousVoters empty unless a change is in progress
 */
public record Membership(Set<String> voters, Set<String> previousVoters) {
  public static final Membership NONE = of(Set.of());

  public Membership {
    voters = ImmutableSortedSet.copyOf(voters);
    previousVoters = ImmutableSortedSet.copyOf(previousVoters);
  }

  public static Membership of(Collection<String> voters) {
    return new Membership(Set.copyOf(voters), Set.of());
  }

  public boolean isChanging() {
    return !previousVoters.isEmpty();
  }

  /** Returns the members of both sets. */
  public Set<String> listNames() {
    return isChanging() ? Sets.union(voters, previousVoters) : voters;
  }

  /** Returns whether the members that pass the test can elect a leader or commit an entry. */
  public boolean isQuorum(Predicate<String> isIncluded) {
    return isMajority(voters, isIncluded)
        && (!isChanging() || isMajority(previousVoters, isIncluded));
  }

  /** Returns whether every majority of either set has a member that passes the test. */
  public boolean intersectsEveryMajority(Predicate<String> isIncluded) {
    return !isMajority(voters, isIncluded.negate())
        && !isMajority(previousVoters, isIncluded.negate());
  }

  private static boolean isMajority(Set<String> names, Predicate<String> isIncluded) {
    int includedCount = 0;
    for (String name : names) {
      includedCount += isIncluded.test(name) ? 1 : 0;
    }
    return includedCount > names.size() / 2;
  }

  /** Returns a positive hash of both sets. */
  public long computeFingerprint() {
    return (Hashing.farmHashFingerprint64().hashBytes(Codecs.encode(this::write)).asLong() >>> 1)
        | 1;
  }

  public void write(ByteWriter output) {
    Codecs.writeList(output, voters, (name, _) -> output.writeString(name));
    Codecs.writeList(output, previousVoters, (name, _) -> output.writeString(name));
  }

  public static Membership read(ByteReader input) {
    return new Membership(
        Set.copyOf(Codecs.readList(input, ByteReader::readString)),
        Set.copyOf(Codecs.readList(input, ByteReader::readString)));
  }
}

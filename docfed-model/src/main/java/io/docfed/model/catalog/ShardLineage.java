package io.docfed.model.catalog;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The numbers and names of the shards that splits create. A root is a shard of a {@link
 * ShardRange}. Its descendants form a binary tree, and each level uses one more bit of an id's
 * stripe. Part of the stored format. See journal/shard-splits.md.
 */
public final class ShardLineage {
  public static final int MAX_DEPTH = 8;

  /** A number is its root's, plus this times its breadth-first index in the root's tree. */
  private static final int TREE_INDEX_FACTOR = 10_000;

  /** Precedes the 0 or 1 with which a child's name ends. */
  private static final String CHILD_INFIX = ".h";

  private ShardLineage() {}

  public static int getRoot(int number) {
    return number % TREE_INDEX_FACTOR;
  }

  public static boolean isRoot(int number) {
    return number < TREE_INDEX_FACTOR;
  }

  /** Returns the child that takes the ids whose next bit is {@code bit}. */
  public static int getChild(int number, int bit) {
    return getRoot(number) + TREE_INDEX_FACTOR * (2 * (number / TREE_INDEX_FACTOR) + 1 + bit);
  }

  public static int getParent(int number) {
    checkArgument(!isRoot(number), "shard %s has no parent", number);
    return getRoot(number) + TREE_INDEX_FACTOR * ((number / TREE_INDEX_FACTOR - 1) / 2);
  }

  /** Returns the number of splits that have led to the shard. */
  public static int getDepth(int number) {
    return 31 - Integer.numberOfLeadingZeros(number / TREE_INDEX_FACTOR + 1);
  }

  /** Returns whether the shard is {@code ancestorNumber}, or descends from it. */
  public static boolean inherits(int number, int ancestorNumber) {
    return number == ancestorNumber
        || (number > ancestorNumber
            && !isRoot(number)
            && inherits(getParent(number), ancestorNumber));
  }

  /** Like {@link #inherits(int, int)}, for names. */
  public static boolean inherits(String name, String ancestorName) {
    for (String own = name; own != null; own = findParentName(own)) {
      if (own.equals(ancestorName)) {
        return true;
      }
    }
    return false;
  }

  /** Returns null for a root. */
  public static @Nullable String findParentName(String name) {
    int index = name.length() - CHILD_INFIX.length() - 1;
    return name.startsWith(CHILD_INFIX, index) ? name.substring(0, index) : null;
  }

  /** Returns the largest value that the map has for the shard or an ancestor, or 0. */
  public static long findMaxValue(Map<String, Long> valuesByShard, String name) {
    String parentName = findParentName(name);
    long value = valuesByShard.getOrDefault(name, 0L);
    return parentName == null ? value : Math.max(value, findMaxValue(valuesByShard, parentName));
  }

  /** Does not change when a range is added, or another shard is split. */
  public static String formatName(String sourceName, List<ShardRange> ranges, int number) {
    return (getRoot(number) == 0 && ranges.getFirst().shardCount() == 1
            ? sourceName
            : sourceName + ".s" + getRoot(number))
        + formatPath(number);
  }

  /** Returns what a shard's name has after its root's. */
  static String formatPath(int number) {
    return isRoot(number)
        ? ""
        : formatPath(getParent(number)) + CHILD_INFIX + ((number / TREE_INDEX_FACTOR - 1) & 1);
  }
}

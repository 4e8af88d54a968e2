package io.docfed.mediator.operator;

import java.nio.file.Path;

/**
 * The limits of sorts and groupings.
 *
 * @param directory for temporary files, which are deleted when their query ends
 * @param operatorMemoryBytes the heap that one sort or grouping uses before it spills
 * @param maxSpillBytes the disk space that one query may hold
 */
public record SpillSettings(Path directory, long operatorMemoryBytes, long maxSpillBytes) {
  public static SpillSettings createDefault(Path directory) {
    return new SpillSettings(directory, 8L << 20, 16L << 30);
  }
}

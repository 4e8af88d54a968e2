package io.docfed.store.embedded.segment;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Replaces the pages of a mapping atomically, while other threads read them. Does nothing except on
 * Linux, on the architectures whose constants are declared here.
 */
final class PageMappings {
  private static final boolean IS_SUPPORTED =
      "Linux".equals(System.getProperty("os.name"))
          && Set.of("amd64", "aarch64").contains(System.getProperty("os.arch"));

  private static final int PROT_READ_WRITE = 0x1 | 0x2;
  private static final int MAP_PRIVATE_ANONYMOUS = 0x2 | 0x20;
  private static final int MREMAP_MAYMOVE_FIXED = 0x1 | 0x2;
  private static final long MAP_FAILED = -1;

  private PageMappings() {}

  /**
   * Replaces the target, which starts at a page, by a copy in anonymous memory.
   *
   * @param verifier receives the copy first, and rejects it by throwing
   */
  @SuppressWarnings("restricted")
  static boolean tryReplaceWithCopy(MemorySegment target, Consumer<MemorySegment> verifier) {
    if (!IS_SUPPORTED) {
      return false;
    }
    long size = target.byteSize();
    long address = invoke(Functions.MMAP, 0L, size, PROT_READ_WRITE, MAP_PRIVATE_ANONYMOUS, -1, 0L);
    if (address == MAP_FAILED) {
      return false;
    }
    boolean isMoved = false;
    try {
      MemorySegment copy = MemorySegment.ofAddress(address).reinterpret(size);
      MemoryAdvice.adviseHugePages(copy);
      verifier.accept(copy.copyFrom(target));
      isMoved = tryRemap(address, size, target);
      return isMoved;
    } finally {
      if (!isMoved) {
        var _ = invoke(Functions.MUNMAP, address, size);
      }
    }
  }

  /** Replaces the target by another mapping of the pages of source, a shared mapping of a file. */
  static boolean tryReplaceWithAlias(MemorySegment target, MemorySegment source) {
    // An old size of 0 duplicates the mapping instead of moving it.
    return IS_SUPPORTED && tryRemap(source.address(), 0, target);
  }

  private static boolean tryRemap(long address, long oldSize, MemorySegment target) {
    return invoke(
            Functions.MREMAP,
            address,
            oldSize,
            target.byteSize(),
            MREMAP_MAYMOVE_FIXED,
            target.address())
        != MAP_FAILED;
  }

  private static long invoke(MethodHandle function, Object... arguments) {
    try {
      return ((Number) function.invokeWithArguments(arguments)).longValue();
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call " + function, e);
    }
  }

  /** Linked on first use. */
  private static final class Functions {
    static final MethodHandle MMAP =
        linkFunction(
            "mmap",
            FunctionDescriptor.of(
                JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
    static final MethodHandle MUNMAP =
        linkFunction("munmap", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG));
    static final MethodHandle MREMAP =
        linkFunction(
            "mremap",
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_LONG),
            Linker.Option.firstVariadicArg(4));

    @SuppressWarnings("restricted")
    private static MethodHandle linkFunction(
        String name, FunctionDescriptor signature, Linker.Option... options) {
      Linker linker = Linker.nativeLinker();
      return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
    }
  }
}

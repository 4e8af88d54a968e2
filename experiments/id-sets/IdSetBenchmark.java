import io.docfed.model.id.IdList;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Random;
import java.util.function.IntSupplier;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.buffer.ImmutableRoaringBitmap;

/**
 * Compares varint deltas with Roaring bitmaps for sending two id sets and intersecting them. Run
 * with {@code java -cp 'docfed-cli/target/runtime/*' experiments/id-sets/IdSetBenchmark.java}.
 */
final class IdSetBenchmark {
  private static final int ID_COUNT = 131_072;
  private static final int REPETITION_COUNT = 200;

  public static void main(String[] arguments) {
    System.out.println("density  varint: bytes/id  ns/id  bitmap: bytes/id  ns/id");
    for (double density : new double[] {0.0001, 0.001, 0.004, 0.03, 0.2}) {
      long[] left = drawIds(density, new Random(1));
      long[] right = drawIds(density, new Random(2));
      double varintNanos =
          measure(() -> decode(encode(left)).intersect(decode(encode(right))).size());
      double bitmapNanos =
          measure(
              () ->
                  ImmutableRoaringBitmap.and(
                          new ImmutableRoaringBitmap(encodeBitmap(left)),
                          new ImmutableRoaringBitmap(encodeBitmap(right)))
                      .toArray()
                      .length);
      System.out.printf(
          "%7.4f  %16.2f  %5.1f  %16.2f  %5.1f%n",
          density,
          (double) encode(left).size() / ID_COUNT,
          varintNanos,
          (double) encodeBitmap(left).remaining() / ID_COUNT,
          bitmapNanos);
    }
  }

  private static long[] drawIds(double density, Random random) {
    long[] ids = new long[ID_COUNT];
    long id = 0;
    for (int i = 0; i < ids.length; i++) {
      id += 1 + (long) (Math.log(1 - random.nextDouble()) / Math.log(1 - density));
      ids[i] = id;
    }
    return ids;
  }

  private static ByteWriter encode(long[] ids) {
    ByteWriter output = new ByteWriter();
    IdList.wrap(ids, 0, ids.length).write(output);
    return output;
  }

  private static IdList decode(ByteWriter encoded) {
    return IdList.read(new ByteReader(encoded.array(), 0, encoded.size()));
  }

  private static ByteBuffer encodeBitmap(long[] ids) {
    int[] values = new int[ids.length];
    for (int i = 0; i < ids.length; i++) {
      values[i] = Math.toIntExact(ids[i]);
    }
    RoaringBitmap bitmap = RoaringBitmap.bitmapOf(values);
    ByteBuffer buffer = ByteBuffer.allocate(bitmap.serializedSizeInBytes());
    bitmap.serialize(buffer);
    return buffer.flip();
  }

  /** Returns the least CPU time for each id of both sets. */
  private static double measure(IntSupplier task) {
    long bestNanos = Long.MAX_VALUE;
    for (int repetition = 0; repetition < REPETITION_COUNT; repetition++) {
      long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      if (task.getAsInt() < 0) {
        throw new AssertionError("a negative size");
      }
      bestNanos =
          Math.min(
              bestNanos, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos);
    }
    return bestNanos / (2.0 * ID_COUNT);
  }
}

package io.docfed.benchmark.customs;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/** Writes the data set as JSON Lines in id order, encoding on all cores. */
public final class JsonLinesExport {
  private static final int CHUNK_SIZE = 250;
  private static final int BATCH_SIZE = CHUNK_SIZE * 64;

  private JsonLinesExport() {}

  /** Calls {@code progress} with the number of dossiers written so far. Leaves the output open. */
  public static void writeDossiers(
      CustomsGenerator generator, OutputStream output, LongConsumer progress) throws IOException {
    for (long batchStart = 1; batchStart <= generator.getDossierCount(); batchStart += BATCH_SIZE) {
      long batchEnd = Math.min(batchStart + BATCH_SIZE, generator.getDossierCount() + 1);
      List<byte[]> chunks =
          LongStream.iterate(batchStart, id -> id < batchEnd, id -> id + CHUNK_SIZE)
              .boxed()
              .toList()
              .parallelStream()
              .map(start -> encodeChunk(generator, start, Math.min(start + CHUNK_SIZE, batchEnd)))
              .toList();
      for (byte[] chunk : chunks) {
        output.write(chunk);
      }
      progress.accept(batchEnd - 1);
    }
  }

  /** Writes the dossiers from firstId to lastId on the calling thread. */
  public static void writeRange(
      CustomsGenerator generator, long firstId, long lastId, OutputStream output)
      throws IOException {
    for (long start = firstId; start <= lastId; start += CHUNK_SIZE) {
      output.write(encodeChunk(generator, start, Math.min(start + CHUNK_SIZE, lastId + 1)));
    }
  }

  private static byte[] encodeChunk(CustomsGenerator generator, long startId, long endId) {
    return DossierJson.toBytes(
        json -> {
          for (long id = startId; id < endId; id++) {
            DossierJson.writeDossier(json, generator.generateDossier(id), Integer.MAX_VALUE);
            json.writeRaw('\n');
          }
        });
  }
}

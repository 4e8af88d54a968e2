package io.docfed.store.embedded.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.docfed.model.catalog.Federation;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.id.DocumentId;
import io.docfed.model.value.Row;
import io.docfed.model.value.RowCodec;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SegmentWriterTest {
  /** The rows take 20 MB, so the writer checks the free space once, at 16 MiB. */
  private static final int ROW_COUNT = 2000;

  private static final String TEXT = "x".repeat(10_000);

  private final Federation federation =
      FederationLoader.parse(
          """
          document: notes
          identity: {id: BIGINT}
          fields: {body: VARCHAR}
          sources:
            archive: {view: "SELECT id, body FROM notes"}
          """);
  private final AtomicLong freeMebibytes = new AtomicLong(900);

  @ParameterizedTest
  @CsvSource({"601, 1", "599, 2"})
  void endsASegmentOnceAThirdOfTheFreeSpaceIsUsed(
      long laterFreeMebibytes, int expectedSegmentCount, @TempDir Path directory)
      throws IOException {
    StoreSchema schema =
        new StoreSchema(federation.getSchema(), federation.getSources().getFirst());
    SegmentWriter.Limits limits = new SegmentWriter.Limits(1 << 20, 1 << 30, 1 << 26);
    try (SegmentWriter writer =
        new SegmentWriter(fakeFreeSpace(directory), schema, limits, false)) {
      for (int id = 0; id < ROW_COUNT; id++) {
        writer.beginDocument(DocumentId.of(id), 0);
        RowCodec.write(
            writer.beginRow(0), federation.getSchema().getHeader().fields(), Row.of(0L, TEXT));
        writer.endDocument();
        freeMebibytes.set(laterFreeMebibytes);
      }
      assertThat(writer.finish()).hasSize(expectedSegmentCount);
    }
  }

  /** Returns {@code directory}, on a disk that reports {@link #freeMebibytes} as its free space. */
  private Path fakeFreeSpace(Path directory) {
    File file =
        new File(directory.toString()) {
          private static final long serialVersionUID = 1;

          @Override
          public long getUsableSpace() {
            return freeMebibytes.get() << 20;
          }
        };
    return Reflection.newProxy(
        Path.class,
        (_, method, arguments) ->
            method.getName().equals("toFile") ? file : method.invoke(directory, arguments));
  }
}

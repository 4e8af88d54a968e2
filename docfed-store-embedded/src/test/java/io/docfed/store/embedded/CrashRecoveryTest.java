package io.docfed.store.embedded;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.catalog.Source;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Schema;
import io.docfed.source.store.Store;
import io.docfed.source.store.StoreWrite;
import io.docfed.source.store.conformance.RandomDocuments;
import io.docfed.source.store.conformance.RandomStoreWorkload;
import io.docfed.source.store.conformance.ReferenceStore;
import io.docfed.source.store.conformance.TestCatalog;
import io.docfed.store.embedded.segment.StoreSchema;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kills a process that writes, flushes and merges without pause. */
class CrashRecoveryTest {
  private static final Schema SCHEMA = TestCatalog.createSchema(DataType.BIGINT);
  private static final Source SOURCE = TestCatalog.createSource(SCHEMA, SCHEMA.fragments());
  private static final String ACKNOWLEDGEMENT = "applied ";

  @TempDir Path directory;

  @Test
  void recoversEveryAcknowledgedWriteAndNoPartialOne() throws Exception {
    ReferenceStore reference = new ReferenceStore(SCHEMA);
    RandomStoreWorkload workload = createWorkload(reference);
    for (int writeCount : List.of(40, 110, 170, 230)) {
      long acknowledged = runAndKillWriter(reference.getPosition() + writeCount);
      try (Store store = openStore(directory)) {
        assertThat(store.getPosition()).isGreaterThanOrEqualTo(acknowledged);
        while (reference.getPosition() < store.getPosition()) {
          workload.nextWrite();
        }
        workload.checkContent(store);
        List<String> journal = new ArrayList<>();
        store.scanJournal("", (key, _) -> journal.add(key));
        assertThat(journal).containsExactly(Long.toString(store.getPosition()));
      }
    }
  }

  /**
   * Continues the same sequence of writes from the store's position, until the process is killed.
   */
  public static final class Writer {
    private Writer() {}

    public static void main(String[] arguments) {
      RandomStoreWorkload workload = createWorkload(new ReferenceStore(SCHEMA));
      try (Store store = openStore(Path.of(arguments[0]))) {
        while (!System.out.checkError()) {
          StoreWrite write = workload.nextWrite();
          long position = write.position();
          if (position > store.getPosition()) {
            store.write(
                new StoreWrite(
                    position,
                    write.changes(),
                    null,
                    Map.of(Long.toString(position), new byte[0]),
                    List.of(Long.toString(position - 1)),
                    true));
            System.out.println(ACKNOWLEDGEMENT + position);
          }
        }
      }
    }
  }

  private long runAndKillWriter(long position) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "--enable-native-access=ALL-UNNAMED",
                "-Xmx256m",
                "-XX:TieredStopAtLevel=1",
                "-Djava.io.tmpdir=" + directory,
                "-cp",
                System.getProperty("java.class.path"),
                Writer.class.getName(),
                directory.toString())
            .redirectErrorStream(true)
            .start();
    BufferedReader output = process.inputReader();
    try {
      List<String> lines = new ArrayList<>();
      for (String line = output.readLine();
          !(ACKNOWLEDGEMENT + position).equals(line);
          line = output.readLine()) {
        assertThat(line).as("the writer ended after %s", lines).isNotNull();
        lines.add(line);
      }
      return position;
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  private static RandomStoreWorkload createWorkload(ReferenceStore reference) {
    return new RandomStoreWorkload(
        new RandomDocuments(SCHEMA, SOURCE, new Random(1), 600, 2000), reference);
  }

  private static Store openStore(Path path) {
    return EmbeddedStore.open(
        new StoreSchema(SCHEMA, SOURCE),
        path.resolve("store"),
        true,
        SmallSegmentsConformanceTest.SETTINGS);
  }
}

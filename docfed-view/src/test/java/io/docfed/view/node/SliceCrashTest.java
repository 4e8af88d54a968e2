package io.docfed.view.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.docfed.commitlog.LogPosition;
import io.docfed.model.catalog.MaterializedView;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import io.docfed.source.store.BulkLoad;
import io.docfed.view.storage.Slice;
import io.docfed.view.storage.SliceDescriptor;
import io.docfed.view.storage.SliceState;
import io.docfed.view.storage.StoredView;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SliceCrashTest {
  @Test
  void sliceOpensAfterACrashDuringAWriteOfSeveralDocuments(@TempDir Path directory)
      throws IOException {
    MaterializedView definition =
        FederationLoader.parse(Orders.CONFIG).getMaterializedViews().getFirst();
    SliceDescriptor descriptor = new SliceDescriptor(IdRange.ALL, 1);
    try (StoredView view = new StoredView(definition, directory)) {
      Slice slice = view.createSlice(descriptor);
      try (BulkLoad load = slice.beginLoad()) {
        load.finish();
      }
      slice.completeBuild(IdRange.ALL, LogPosition.START, List.of());
      view.addSlice(slice);
      List<Path> crashImages = new ArrayList<>();
      // Each read of a part saves the files that a crash at that moment would leave.
      List<DocumentChange> parts =
          Lists.transform(
              List.of(1L, 2L, 3L),
              id -> {
                crashImages.add(view.createSlicePath());
                assertThat(slice.tryLinkFiles(crashImages.getLast())).isTrue();
                Row header =
                    new Row(createHeaderValues(definition))
                        .with(definition.schema().getHeader().getField("region"), "N")
                        .with(definition.schema().getHeader().getField("code"), "code");
                return new DocumentChange(
                    DocumentId.of(id), List.of(new RowChange(Schema.HEADER_INDEX, null, header)));
              });

      slice.writeParts(SliceState.toVersion(1), parts, LogPosition.createUnverified(1), List.of());

      assertThat(crashImages).isNotEmpty();
      for (Path image : crashImages) {
        Slice reopened = view.openCopy(image, descriptor);
        assertThat(reopened.getDocumentCount()).isIn(0L, 3L);
        reopened.close();
      }
    }
  }

  /** The version, the stored counts and the sums are numbers. */
  private static Object[] createHeaderValues(MaterializedView definition) {
    Object[] values = new Object[definition.schema().getHeader().rowWidth()];
    Arrays.fill(values, 1L);
    return values;
  }
}

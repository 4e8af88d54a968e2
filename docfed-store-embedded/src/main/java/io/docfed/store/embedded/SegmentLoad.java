package io.docfed.store.embedded;

import io.docfed.model.catalog.FragmentView;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.model.value.RowCodec;
import io.docfed.source.store.BulkLoad;
import io.docfed.store.embedded.segment.SegmentWriter;
import io.docfed.store.embedded.state.SegmentView;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Stages documents as segments. Unordered input gives overlapping segments, which are merged at the
 * end.
 */
final class SegmentLoad implements BulkLoad {
  private final String importId;
  private final SegmentDirectory directory;
  private final ImportStaging staging;
  private final Manifest manifest;

  /**
   * A segment takes its {@code _version} from the attaching write only as a whole, so such
   * documents are kept apart.
   */
  private final SegmentWriter unversioned;

  private final SegmentWriter versioned;
  private final List<Path> ownedFiles = new ArrayList<>();

  SegmentLoad(
      String importId, SegmentDirectory directory, ImportStaging staging, Manifest manifest) {
    this.importId = importId;
    this.directory = directory;
    this.staging = staging;
    this.manifest = manifest;
    unversioned = directory.createWriter();
    versioned = directory.createWriter();
  }

  @Override
  public void add(Document document) {
    List<Row> headers = document.rowsByFragment().getFirst();
    boolean needsVersion =
        !headers.isEmpty()
            && !(headers.getFirst().get(Schema.VERSION_FIELD) instanceof Long version
                && version != 0);
    SegmentWriter writer = needsVersion ? unversioned : versioned;
    List<FragmentView> views = directory.schema().getViews();
    boolean begun = false;
    try {
      for (int viewNumber = 0; viewNumber < views.size(); viewNumber++) {
        FragmentView view = views.get(viewNumber);
        for (Row row : document.getRows(view.fragment())) {
          if (!begun) {
            writer.beginDocument(document.id(), 0);
            begun = true;
          }
          RowCodec.write(
              writer.beginRow(viewNumber),
              view.fields(),
              needsVersion && view.fragment().isHeader()
                  ? row.with(Schema.VERSION_FIELD, 0L)
                  : row);
        }
      }
      if (begun) {
        writer.endDocument();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void finish() {
    try {
      finishWriter(unversioned);
      finishWriter(versioned);
      staging.add(importId, List.copyOf(ownedFiles));
      ownedFiles.clear();
      manifest.sync();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    try (unversioned;
        versioned) {
      SegmentDirectory.delete(ownedFiles);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void finishWriter(SegmentWriter writer) throws IOException {
    List<Path> files = writer.finish();
    ownedFiles.addAll(files);
    List<SegmentView> views = directory.open(files, 0);
    try {
      List<SegmentView> remaining = new ArrayList<>(views);
      for (List<SegmentView> group = MergePolicy.selectOverlapping(remaining, 1);
          !group.isEmpty();
          group = MergePolicy.selectOverlapping(remaining, 1)) {
        ownedFiles.addAll(directory.merge(group, () -> false));
        List<Path> merged = group.stream().map(view -> view.segment().getPath()).toList();
        SegmentDirectory.delete(merged);
        ownedFiles.removeAll(merged);
        remaining.removeAll(group);
      }
    } finally {
      SegmentDirectory.release(views);
    }
  }
}

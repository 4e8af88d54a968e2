package io.docfed.store.embedded.segment;

import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;

/** Turns one spool into one segment file, in two passes. */
final class SegmentBuilder {
  private final StoreSchema schema;
  private final TableBuilder[] tables;
  private final BoundsBuilder numericIds = new BoundsBuilder();
  private final BoundsBuilder importPositions = new BoundsBuilder();
  private long textIdByteCount;

  SegmentBuilder(StoreSchema schema, long maxHeapBytes) {
    this.schema = schema;
    tables =
        schema.getViews().stream()
            .map(view -> new TableBuilder(view, schema, maxHeapBytes))
            .toArray(TableBuilder[]::new);
  }

  void build(DocumentSpool spool, double fill, Path path, boolean durable) throws IOException {
    int[] order = spool.sort();
    spool.read(order, new AnalysisPass());
    SegmentLayout layout =
        new SegmentLayout(
            schema.getConfiguration(),
            fill,
            order.length,
            numericIds.build(),
            schema.schema().identityType().isText()
                ? new SegmentLayout.Strings(order.length, textIdByteCount)
                : null,
            importPositions.build(),
            Arrays.stream(tables)
                .filter(table -> !table.isEmpty())
                .map(table -> table.getLayout(order.length))
                .toList());
    SegmentFile.write(
        path,
        schema.schema(),
        layout,
        durable,
        data -> {
          for (TableBuilder table : tables) {
            table.beginWrite(data);
          }
          spool.read(order, new WritePass(data));
          for (Table table : data.tables()) {
            if (table != null) {
              table.buildSummaries();
              table.buildIndexes();
            }
          }
        });
  }

  private final class AnalysisPass implements DocumentSpool.Visitor {
    @Override
    public void visitRow(int ordinal, int viewNumber, ByteReader input) {
      tables[viewNumber].analyzeRow(ordinal, input);
    }

    @Override
    public void endDocument(int ordinal, DocumentId id, long importPosition) {
      switch (id) {
        case DocumentId.Numeric number -> numericIds.add(number.value());
        case DocumentId.Text text ->
            textIdByteCount += text.value().getBytes(StandardCharsets.UTF_8).length;
      }
      importPositions.add(importPosition);
      for (TableBuilder table : tables) {
        table.endAnalyzedDocument(ordinal);
      }
    }
  }

  private final class WritePass implements DocumentSpool.Visitor {
    private final SegmentData data;

    WritePass(SegmentData data) {
      this.data = data;
    }

    @Override
    public void visitRow(int ordinal, int viewNumber, ByteReader input) {
      tables[viewNumber].writeRow(ordinal, input);
    }

    @Override
    public void endDocument(int ordinal, DocumentId id, long importPosition) {
      switch (data.ids()) {
        case IdIndex.Numeric ids -> ids.set(ordinal, ((DocumentId.Numeric) id).value());
        case IdIndex.Text ids -> ids.set(ordinal, id.toString());
      }
      data.importPositions().set(ordinal, importPosition);
      for (TableBuilder table : tables) {
        table.endWrittenDocument(ordinal);
      }
    }
  }
}

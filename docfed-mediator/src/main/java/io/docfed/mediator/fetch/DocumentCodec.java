package io.docfed.mediator.fetch;

import io.docfed.mediator.read.AssembledDocument;
import io.docfed.mediator.read.Scan;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.RowProjection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Encodes fetched documents of one plan, for the same query to decode. */
public final class DocumentCodec {
  private final SubqueryRunner runner;
  private final FetchPlan plan;
  private final List<Origin> origins = new ArrayList<>();

  private final Map<Origin, Integer> originIndexes = new HashMap<>();

  private record Origin(
      Shard shard, RowProjection projection, @Nullable CopyContinuation continuation) {}

  DocumentCodec(SubqueryRunner runner, FetchPlan plan) {
    this.runner = runner;
    this.plan = plan;
  }

  public void write(ByteWriter output, FetchedDocument document) {
    FetchedParts parts = document.getParts();
    List<Source> sources = runner.getFederation().getSources();
    for (FetchPlan.Part part : plan.parts()) {
      output.writeVarLong(parts.getMissingSources(part).size());
      parts.getMissingSources(part).forEach(source -> output.writeVarLong(sources.indexOf(source)));
      output.writeVarLong(parts.getBlocks(part).size());
      for (RowBlock block : parts.getBlocks(part)) {
        Origin origin = new Origin(block.shard(), block.projection(), block.continuation());
        if (originIndexes.putIfAbsent(origin, origins.size()) == null) {
          origins.add(origin);
        }
        output.writeVarLong(Objects.requireNonNull(originIndexes.get(origin)));
        block.result().selectBlock(block.documentIndex(), block.projectionIndex()).write(output);
      }
    }
  }

  /** The document refers to the input's array. */
  public AssembledDocument read(DocumentId id, ByteReader input) {
    FetchedParts parts = new FetchedParts(runner, plan);
    for (FetchPlan.Part part : plan.parts()) {
      for (int count = input.readVarInt(); count > 0; count--) {
        parts.addMissingSource(part, runner.getFederation().getSources().get(input.readVarInt()));
      }
      for (int count = input.readVarInt(); count > 0; count--) {
        Origin origin = origins.get(input.readVarInt());
        parts.addBlock(
            part,
            new RowBlock(
                origin.shard(),
                origin.projection(),
                FetchResult.read(input),
                0,
                0,
                origin.continuation()));
      }
    }
    return new FetchedDocument(new Scan.Position(null, id), List.of(parts));
  }
}

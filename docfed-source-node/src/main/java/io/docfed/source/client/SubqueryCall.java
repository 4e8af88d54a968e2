package io.docfed.source.client;

import io.docfed.model.catalog.Source;
import io.docfed.model.id.IdList;
import io.docfed.model.io.ByteReader;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.wire.IdConflict;
import io.docfed.source.wire.SourceMethods;
import io.docfed.source.wire.SubqueryCodec;

/** One subquery to one shard of a source. */
final class SubqueryCall<R> extends ReplicatedCall<SourceClient.Response<R>> {
  private final ReplicaSet replicaSet;
  private final Subquery<R> subquery;

  SubqueryCall(ReplicaSet replicaSet, Subquery<R> subquery, SourceClient.CallOptions options) {
    super(
        replicaSet,
        new Request(
            selectMethod(replicaSet.shard.source(), options),
            SubqueryCodec.encodeRequest(
                options.snapshot(), replicaSet.shard, options.bulk(), subquery),
            options.bulk(),
            options.deadline(),
            options.queryId(),
            options.responseBudget()));
    this.replicaSet = replicaSet;
    this.subquery = subquery;
  }

  private static int selectMethod(Source source, SourceClient.CallOptions options) {
    if (source.readOnly()) {
      return options.reportsIdConflicts()
          ? SourceMethods.CONFLICT_REPORTING_SUBQUERY
          : SourceMethods.SUBQUERY;
    }
    return options.includesHiddenRows()
        ? SourceMethods.STORED_ROWS_SUBQUERY
        : SourceMethods.SUBQUERY;
  }

  @Override
  SourceClient.Response<R> decodeResponse(byte[] payload, long latencyNanos) {
    ByteReader input = new ByteReader(payload);
    R result = SubqueryCodec.readResult(subquery, input);
    long serviceNanos = SubqueryCodec.readServiceNanos(input);
    if (subquery instanceof Subquery.Find find && result instanceof FindResult found) {
      IdList boundIds = find.selection().ids();
      replicaSet.costEstimator.addSample(
          boundIds == null ? 0 : boundIds.size(), found.ids().size(), serviceNanos, latencyNanos);
    }
    return new SourceClient.Response<>(
        result, payload.length, serviceNanos, IdConflict.readAll(input));
  }
}

package io.docfed.systemtests.differential;

import io.docfed.mediator.query.QueryRequest;
import io.docfed.systemtests.fixture.InMemoryFederation;
import java.time.temporal.Temporal;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** A query as SQL text and as a function from all documents to the expected rows, in order. */
record RandomQuery(
    String sql,
    List<Object> parameters,
    Function<List<Bindings>, List<Map<String, Object>>> evaluator) {
  List<Map<String, Object>> evaluate(Collection<Map<String, Object>> documents) {
    return evaluator.apply(documents.stream().map(Bindings::of).toList());
  }

  QueryRequest createRequest(long pageSize, boolean allowPartial, boolean useViews) {
    List<Object> values =
        parameters.stream()
            .map(value -> value instanceof Temporal ? value.toString() : value)
            .toList();
    return InMemoryFederation.createRequest(sql, values, pageSize, allowPartial, useViews);
  }
}

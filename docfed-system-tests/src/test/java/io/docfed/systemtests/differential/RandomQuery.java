package io.docfed.systemtests.differential;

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
}

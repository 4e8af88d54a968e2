package io.docfed.benchmark.workload;

/** A family of queries that differ only in their parameters, and are reported together. */
public sealed interface SearchKind permits QueryClass, QueryShape {
  String getLabel();
}

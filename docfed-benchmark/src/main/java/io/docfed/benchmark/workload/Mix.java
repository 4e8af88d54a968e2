package io.docfed.benchmark.workload;

import java.util.List;

/** The searches that a run sends. */
public enum Mix {
  /** The {@link QueryClass}es, in their shares. */
  STANDARD,
  /** The {@link QueryShape}s, in equal shares. */
  OTHER;

  public List<SearchKind> listKinds() {
    return this == STANDARD ? List.of(QueryClass.values()) : List.of(QueryShape.values());
  }
}

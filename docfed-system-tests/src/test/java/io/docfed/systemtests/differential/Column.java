package io.docfed.systemtests.differential;

import java.util.List;

/** A field of a random schema, with the values that documents may hold in it. */
record Column(String name, ValueType type, boolean nullable, List<Object> values) {
  /** Draws a value; the first values are commoner, so that selectivities differ. */
  Object drawValue(RandomChoices draws) {
    if (nullable && draws.drawBernoulli(25)) {
      return null;
    }
    return values.get(
        Math.min(draws.drawInt(0, values.size() - 1), draws.drawInt(0, values.size())));
  }
}

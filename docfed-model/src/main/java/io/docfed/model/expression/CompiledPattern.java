package io.docfed.model.expression;

/** A pattern or template in the form that an {@link EvaluationContext} keeps between rows. */
interface CompiledPattern {
  long estimateBytes();
}

package io.docfed.model.expression;

import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.value.DocumentData;
import io.docfed.model.value.Row;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The parameters, document and item bindings that an expression reads. Not thread-safe. */
public final class EvaluationContext {
  /** A smaller string is counted neither as work nor as reserved memory. */
  private static final int MIN_LARGE_LENGTH = 256;

  private static final long MAX_COMPILED_BYTES = 16 << 20;

  private final @Nullable Object[] parameters;
  private final WorkMeter meter;
  private @Nullable DocumentData document;
  private @Nullable Row[] items = new Row[0];
  private @Nullable IdentityHashMap<Expression.InList, Optional<Set<Object>>> literalSets;
  private @Nullable IdentityHashMap<Expression, Compilation> compilations;
  private long compiledBytes;

  private record Compilation(String source, CompiledPattern pattern) {}

  /**
   * The array holds SQL values, and the caller may change them between evaluations. Within {@link
   * WorkMeter#runMetered}, evaluation is subject to that meter.
   */
  public EvaluationContext(@Nullable Object[] parameters) {
    this(parameters, null);
  }

  /** The deadline applies if there is no enclosing meter. */
  public EvaluationContext(@Nullable Object[] parameters, @Nullable Deadline deadline) {
    this.parameters = parameters;
    this.meter = WorkMeter.getCurrent(deadline);
  }

  public void setDocument(DocumentData document) {
    this.document = document;
  }

  /** Binds a variable to an item. With null, all its fields are NULL, as in an outer join. */
  public void setItem(Variable variable, @Nullable Row item) {
    if (variable.slot() >= items.length) {
      items = Arrays.copyOf(items, variable.slot() + 4);
    }
    items[variable.slot()] = item;
  }

  WorkMeter getMeter() {
    return meter;
  }

  @Nullable Object getParameter(int index) {
    Object value = parameters[index];
    if (value instanceof UnknownValue unknown) {
      throw DocfedException.createSourceUnreachable(
          unknown.sources(), "a derived column needs its data");
    }
    return value;
  }

  DocumentData getDocument() {
    return Objects.requireNonNull(document, "the expression reads a document, but none is set");
  }

  @Nullable Row getItem(Variable variable) {
    return variable.slot() < items.length ? items[variable.slot()] : null;
  }

  /**
   * Accounts for an operand that is held while others are evaluated, and then read once.
   *
   * @return the bytes to pass to {@link #release}
   */
  long retain(@Nullable Object value) {
    if (!(value instanceof String text) || text.length() < MIN_LARGE_LENGTH) {
      return 0;
    }
    long byteCount = SqlValues.estimateBytes(text);
    meter.addWork(byteCount);
    meter.changeMemory(byteCount);
    return byteCount;
  }

  void release(long byteCount) {
    meter.changeMemory(-byteCount);
  }

  /** Returns the compiled form of a node's pattern, which is reused while its text stays equal. */
  @SuppressWarnings("unchecked") // Each node is always compiled by the same compiler.
  <T extends CompiledPattern> T compile(
      Expression node, String source, Function<String, T> compiler) {
    if (compilations == null) {
      compilations = new IdentityHashMap<>();
    }
    meter.addWork(source.length());
    Compilation known = compilations.get(node);
    if (known != null && known.source().equals(source)) {
      return (T) known.pattern();
    }
    T pattern = compiler.apply(source);
    meter.addWork(pattern.estimateBytes());
    long growth = pattern.estimateBytes() - (known == null ? 0 : known.pattern().estimateBytes());
    if (compiledBytes + growth <= MAX_COMPILED_BYTES) {
      compiledBytes += growth;
      meter.changeMemory(growth);
      compilations.put(node, new Compilation(source, pattern));
    }
    return pattern;
  }

  /** Returns the list's values as a sorted set, or null unless all are non-null literals. */
  @Nullable Set<Object> findLiteralSet(Expression.InList list) {
    if (literalSets == null) {
      literalSets = new IdentityHashMap<>();
    }
    return literalSets.computeIfAbsent(list, this::collectLiterals).orElse(null);
  }

  private Optional<Set<Object>> collectLiterals(Expression.InList list) {
    Set<Object> values = new TreeSet<>(SqlValues::compare);
    for (Expression element : list.values()) {
      if (!(element instanceof Expression.Literal literal) || literal.value() == null) {
        return Optional.empty();
      }
      meter.addWork(4 * SqlValues.estimateBytes(literal.value()));
      values.add(literal.value());
    }
    return Optional.of(values);
  }
}

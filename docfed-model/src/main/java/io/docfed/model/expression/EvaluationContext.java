package io.docfed.model.expression;

import com.google.common.primitives.Ints;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.value.DocumentData;
import io.docfed.model.value.Row;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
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

  /** A document whose items were read fewer times gets no index. */
  private static final int MIN_INDEXED_BINDING_COUNT = 1024;

  private final @Nullable Object[] parameters;
  private final WorkMeter meter;
  private @Nullable DocumentData document;
  private @Nullable Row[] items = new Row[0];
  private @Nullable IdentityHashMap<Expression.InList, Optional<Set<Object>>> literalSets;
  private @Nullable IdentityHashMap<Expression, Compilation> compilations;
  private long compiledBytes;

  /** By node, the values that depend on the current document and on no bound item. */
  private @Nullable IdentityHashMap<Expression, CachedValue> documentValues;

  /**
   * By node, the parameters that it reads, or nothing if it reads an item that it does not bind.
   */
  private @Nullable IdentityHashMap<Expression, Optional<int[]>> cacheableNodes;

  private long cachedBytes;
  private long bindingCount;
  private long documentStartBindingCount;

  /** By condition, the indexes of the current document. */
  private @Nullable IdentityHashMap<Expression, ItemIndex> itemIndexes;

  /** Without an enclosing meter, no budget would cover an index. */
  private final boolean canIndex = WorkMeter.hasCurrent();

  /** The value holds while the parameters with the indexes have the arguments as their values. */
  record CachedValue(@Nullable Object value, int[] indexes, @Nullable Object[] arguments) {}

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
    documentValues = null;
    release(cachedBytes);
    cachedBytes = 0;
    documentStartBindingCount = bindingCount;
    if (itemIndexes != null) {
      itemIndexes.values().forEach(ItemIndex::releaseEntries);
      itemIndexes = null;
    }
  }

  /** Returns the variable's items for which the condition may be true. It may bind the variable. */
  public Iterable<Row> findCandidates(
      Variable variable, Expression condition, boolean needsKeyOrder) {
    List<Row> candidates = null;
    if (canIndex && bindingCount - documentStartBindingCount >= MIN_INDEXED_BINDING_COUNT) {
      if (itemIndexes == null) {
        itemIndexes = new IdentityHashMap<>();
      }
      ItemIndex index = itemIndexes.get(condition);
      if (index == null || !index.isValidFor(variable)) {
        if (index != null) {
          index.releaseEntries();
        }
        index = new ItemIndex(this, variable, condition);
        itemIndexes.put(condition, index);
      }
      candidates = index.findCandidates(needsKeyOrder);
    }
    return candidates != null ? candidates : getDocument().getItems(variable.collection());
  }

  private void releaseIndexesBelow(Expression node) {
    if (itemIndexes != null) {
      ItemIndex index = itemIndexes.remove(node);
      if (index != null) {
        index.releaseEntries();
      }
      node.children().forEach(this::releaseIndexesBelow);
    }
  }

  @Nullable CachedValue findCachedValue(Expression node) {
    CachedValue cached = documentValues == null ? null : documentValues.get(node);
    return cached != null && Arrays.equals(cached.arguments(), getParameters(cached.indexes()))
        ? cached
        : null;
  }

  /** Keeps a node's value for the current document's other rows, unless it depends on the row. */
  void cacheValue(Expression node, @Nullable Object value) {
    if (cacheableNodes == null) {
      cacheableNodes = new IdentityHashMap<>();
    }
    int[] indexes =
        cacheableNodes.computeIfAbsent(node, EvaluationContext::findParameterIndexes).orElse(null);
    if (indexes != null) {
      if (documentValues == null) {
        documentValues = new IdentityHashMap<>();
      }
      releaseIndexesBelow(node);
      cachedBytes += retain(value);
      documentValues.put(node, new CachedValue(value, indexes, getParameters(indexes)));
    }
  }

  @Nullable Object[] getParameters(int[] indexes) {
    return Arrays.stream(indexes).<@Nullable Object>mapToObj(index -> parameters[index]).toArray();
  }

  private static Optional<int[]> findParameterIndexes(Expression node) {
    Set<Integer> indexes = new TreeSet<>();
    return collectParameters(node, List.of(), indexes)
        ? Optional.of(Ints.toArray(indexes))
        : Optional.empty();
  }

  /** Returns false if the node reads a variable that is bound outside it and not in the list. */
  static boolean collectParameters(Expression node, List<Variable> bound, Set<Integer> indexes) {
    if (node instanceof Expression.ItemField item) {
      return bound.contains(item.variable());
    }
    if (node instanceof Expression.Parameter parameter) {
      indexes.add(parameter.index());
    }
    List<Variable> scope = new ArrayList<>(bound);
    if (node instanceof Expression.Exists exists) {
      scope.add(exists.variable());
    } else if (node instanceof Expression.ItemAggregate aggregate) {
      scope.add(aggregate.variable());
    }
    return node.children().stream().allMatch(child -> collectParameters(child, scope, indexes));
  }

  /** Binds a variable to an item. With null, all its fields are NULL, as in an outer join. */
  public void setItem(Variable variable, @Nullable Row item) {
    if (variable.slot() >= items.length) {
      items = Arrays.copyOf(items, variable.slot() + 4);
    }
    items[variable.slot()] = item;
    bindingCount++;
  }

  /** Returns the number of calls of {@link #setItem}. */
  long getBindingCount() {
    return bindingCount;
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
    if (value instanceof FailedValue failure) {
      throw failure.toException();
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
    if (!(value instanceof String text
        ? text.length() >= MIN_LARGE_LENGTH
        : value instanceof List)) {
      return 0;
    }
    long byteCount = SqlValues.estimateBytes(value);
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

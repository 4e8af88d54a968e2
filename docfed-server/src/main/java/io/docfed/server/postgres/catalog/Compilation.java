package io.docfed.server.postgres.catalog;

import static io.docfed.server.postgres.PostgresType.UNKNOWN;

import com.google.common.primitives.Ints;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.expression.EvaluationContext;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Interpreter;
import io.docfed.model.expression.WorkMeter;
import io.docfed.server.postgres.PostgresException;
import io.docfed.server.postgres.PostgresType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the parts of one compiled catalog query share: parameters, and a budget of steps. */
final class Compilation {
  /** Bounds time, and through {@link #retain} also memory. */
  private static final long MAX_STEPS = 20_000_000;

  private static final int STEPS_PER_RETAINED_VALUE = 25;
  private static final int STEPS_PER_RETAINED_CHARACTER = 2;
  private static final int NANOSECONDS_PER_STEP = 16;
  private static final int MAX_ENGINE_ARGUMENT_COUNT = 3;
  private static final int MAX_PARAMETER_COUNT = 65_535;

  final SystemCatalog catalog;
  final Casts casts = new Casts(this);

  /** The table of each column reference, in the order of compilation. */
  final List<Binding> referencedBindings = new ArrayList<>();

  /** Whether the query names a table, function or type that only the catalog has. */
  boolean usesSystemObject;

  private final List<@Nullable PostgresType> declaredTypes;
  private final List<@Nullable Object> parameters;
  private final List<PostgresType> parameterTypes = new ArrayList<>();
  private final WorkMeter meter;
  private final @Nullable Object[] engineArguments = new Object[MAX_ENGINE_ARGUMENT_COUNT];
  private final EvaluationContext engineContext;
  private long stepCount;

  /** Only evaluation reads {@code parameters}. */
  Compilation(
      SystemCatalog catalog,
      List<@Nullable PostgresType> declaredTypes,
      List<@Nullable Object> parameters,
      @Nullable Deadline deadline) {
    meter = WorkMeter.getCurrent(deadline);
    engineContext = new EvaluationContext(engineArguments, deadline);
    this.catalog = catalog;
    this.declaredTypes = declaredTypes;
    this.parameters = parameters;
  }

  static DocfedException createUnsupported(String construct) {
    return new DocfedException(
        ErrorCode.UNSUPPORTED_QUERY,
        construct + " is not supported in a query of the system catalog");
  }

  static DocfedException createInvalid(String message) {
    return new PostgresException(PostgresException.SYNTAX_ERROR, message);
  }

  void countSteps(long steps) {
    stepCount += steps;
    if (stepCount > MAX_STEPS) {
      throw new DocfedException(
          ErrorCode.LIMIT_EXCEEDED, "the catalog query needs more than " + MAX_STEPS + " steps");
    }
    meter.addWork(steps * NANOSECONDS_PER_STEP);
  }

  /**
   * Counts and reserves the size of values that stay in memory, a step for each byte, and returns
   * them.
   */
  <T extends List<?>> T retain(T values) {
    long byteCount = STEPS_PER_RETAINED_VALUE;
    for (Object value : values) {
      byteCount += STEPS_PER_RETAINED_VALUE + STEPS_PER_RETAINED_CHARACTER * measureSize(value);
    }
    countSteps(byteCount);
    meter.changeMemory(byteCount);
    return values;
  }

  private static long measureSize(@Nullable Object value) {
    return switch (value) {
      case String text -> text.length();
      case List<?> elements ->
          elements.stream().mapToLong(element -> 8 + measureSize(element)).sum();
      case null, default -> 0;
    };
  }

  /**
   * Each evaluation counts steps in proportion to the size of its result, which bounds repeated
   * concatenation.
   */
  Operand createOperand(PostgresType type, Supplier<@Nullable Object> supplier) {
    return new Operand(
        type,
        () -> {
          Object value = supplier.get();
          countSteps(1 + measureSize(value) / 4);
          return value;
        },
        -1);
  }

  Operand createConstant(PostgresType type, @Nullable Object value) {
    return createOperand(type, () -> value);
  }

  /** Returns a call that is null if an argument is. The parameter type UNKNOWN accepts any. */
  Operand createStrictCall(
      PostgresType resultType,
      List<Operand> arguments,
      List<PostgresType> parameterTypes,
      Function<List<?>, @Nullable Object> body) {
    List<Operand> converted = new ArrayList<>(arguments);
    for (int i = 0; i < converted.size(); i++) {
      if (parameterTypes.get(i) != UNKNOWN) {
        converted.set(i, casts.coerce(converted.get(i), parameterTypes.get(i)));
      }
    }
    return createOperand(
        resultType,
        () -> {
          List<@Nullable Object> values = Operand.evaluateAll(converted);
          return values.contains(null) ? null : body.apply(values);
        });
  }

  /** Returns an operand that is null if the argument is. */
  Operand mapOperand(
      PostgresType type, Operand argument, Function<Object, @Nullable Object> function) {
    return createOperand(
        type,
        () -> {
          Object value = argument.evaluate();
          return value == null ? null : function.apply(value);
        });
  }

  /**
   * Returns an expression that fails if it is evaluated. Most never are, because they belong to a
   * table that is empty here, such as pg_trigger.
   */
  Operand createRefusal(String construct) {
    return createOperand(
        UNKNOWN,
        () -> {
          throw createUnsupported(construct);
        });
  }

  /** Returns a function that the engine's interpreter computes, so that the two agree. */
  Function<List<?>, @Nullable Object> createEngineFunction(
      List<PostgresType> argumentTypes, Function<List<Expression>, Expression> factory) {
    Expression expression =
        factory.apply(
            IntStream.range(0, argumentTypes.size())
                .<Expression>mapToObj(
                    index ->
                        new Expression.Parameter(index, argumentTypes.get(index).getDataType()))
                .toList());
    return arguments -> {
      arguments.toArray(engineArguments);
      return Interpreter.evaluate(expression, engineContext);
    };
  }

  Operand compileParameter(String token) {
    Integer number = Ints.tryParse(token.substring(1));
    if (number == null || number < 1 || number > MAX_PARAMETER_COUNT) {
      throw createInvalid("a parameter's number must be in 1.." + MAX_PARAMETER_COUNT);
    }
    int index = number - 1;
    while (parameterTypes.size() <= index) {
      parameterTypes.add(UNKNOWN);
    }
    PostgresType declared = index < declaredTypes.size() ? declaredTypes.get(index) : null;
    if (declared != null && !Casts.isComputable(declared)) {
      return createRefusal("a parameter of type " + declared.format(-1));
    }
    // As in the engine, a parameter that is declared as text takes the type that its use needs.
    PostgresType type = declared == null || Casts.isText(declared) ? UNKNOWN : declared;
    return new Operand(type, createOperand(type, () -> parameters.get(index)).supplier(), index);
  }

  /** The first use of a parameter decides the type in which a client sends it. */
  void recordParameterType(int index, PostgresType type) {
    if (parameterTypes.get(index) == UNKNOWN) {
      parameterTypes.set(index, type);
    }
  }

  List<PostgresType> listParameterTypes() {
    return parameterTypes.stream().map(Casts::getWireType).toList();
  }
}

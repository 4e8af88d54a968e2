package io.docfed.server.postgres.catalog;

import com.google.common.base.Ascii;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.expression.SqlValues;
import io.docfed.planner.sql.GrammarTokens;
import io.docfed.server.postgres.Column;
import io.docfed.server.postgres.PostgresType;
import io.docfed.server.postgres.catalog.grammar.CatalogParser;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.QueryContext;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.antlr.v4.runtime.BailErrorStrategy;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.ListTokenSource;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.atn.PredictionMode;
import org.antlr.v4.runtime.misc.ParseCancellationException;
import org.jspecify.annotations.Nullable;

/** A parsed query of the system catalog. It never reads documents. */
public final class CatalogQuery {
  private static final int MAX_LENGTH = 65_536;
  private static final int MAX_NESTING_DEPTH = 32;
  private static final int MAX_COLUMN_COUNT = 1664;

  /** A token with its text, and its share of the parse tree's nodes. */
  private static final long BYTES_PER_TOKEN = 400;

  /** The lexer's input, and the tokens' texts. */
  private static final long BYTES_PER_CHARACTER = 6;

  /** Words of constructs outside the grammar, none of which may be read as an alias. */
  private static final Set<String> RESERVED_WORDS =
      Set.of(
          "except", "fetch", "full", "intersect", "into", "isnull", "natural", "notnull", "window");

  private static final GrammarTokens TOKENS =
      new GrammarTokens(CatalogParser.VOCABULARY, RESERVED_WORDS);

  private final QueryContext query;
  private final List<@Nullable PostgresType> declaredTypes;
  private final List<PostgresType> parameterTypes;
  private final List<Column> columns;
  private final long heapBytes;

  private CatalogQuery(
      QueryContext query,
      List<@Nullable PostgresType> declaredTypes,
      List<PostgresType> parameterTypes,
      List<Column> columns,
      long heapBytes) {
    this.query = query;
    this.declaredTypes = declaredTypes;
    this.parameterTypes = parameterTypes;
    this.columns = columns;
    this.heapBytes = heapBytes;
  }

  /**
   * Returns null unless the statement uses a table, function or type that only the catalog has. So
   * the engine's refusal of any other statement is returned unchanged.
   *
   * @param declaredTypes null for each parameter whose type the client left open
   */
  public static @Nullable CatalogQuery prepareIfCatalog(
      String sql, List<@Nullable PostgresType> declaredTypes, SystemCatalog catalog) {
    if (sql.length() > MAX_LENGTH) {
      return null;
    }
    List<Token> tokens = TOKENS.tokenize(sql);
    Compilation compilation = new Compilation(catalog, declaredTypes, List.of(), null);
    try {
      QueryContext query = parseQuery(tokens);
      List<Column> columns =
          limitRecursion(() -> new QueryCompiler(compilation, null).compileQuery(query)).columns();
      if (columns.size() > MAX_COLUMN_COUNT) {
        throw Compilation.createUnsupported(
            "a result of more than " + MAX_COLUMN_COUNT + " columns");
      }
      return compilation.usesSystemObject
          ? new CatalogQuery(
              query,
              declaredTypes,
              compilation.listParameterTypes(),
              columns.stream()
                  .map(column -> new Column(column.name(), Casts.getWireType(column.type())))
                  .toList(),
              BYTES_PER_TOKEN * tokens.size() + BYTES_PER_CHARACTER * sql.length())
          : null;
    } catch (DocfedException e) {
      if (tokens.stream().anyMatch(CatalogQuery::namesSystemTable)) {
        throw e;
      }
      return null;
    }
  }

  public List<PostgresType> getParameterTypes() {
    return parameterTypes;
  }

  public List<Column> getColumns() {
    return columns;
  }

  public long getHeapBytes() {
    return heapBytes;
  }

  /**
   * Returns the rows, whose values have the types of {@link #columns}. Reports memory to the
   * enclosing meter.
   */
  public List<List<@Nullable Object>> execute(
      SystemCatalog catalog, List<@Nullable Object> parameters, Deadline deadline) {
    Compilation compilation = new Compilation(catalog, declaredTypes, parameters, deadline);
    return limitRecursion(
        () -> {
          Relation result = new QueryCompiler(compilation, null).compileQuery(query);
          return result.rows().get().stream()
              .map(row -> compilation.casts.convertRow(row, result.columns(), columns))
              .toList();
        });
  }

  private static QueryContext parseQuery(List<Token> tokens) {
    int depth = 0;
    for (Token token : tokens) {
      depth += getDepthChange(token);
      if (depth > MAX_NESTING_DEPTH) {
        throw Compilation.createUnsupported("nesting more than " + MAX_NESTING_DEPTH + " deep");
      }
    }
    CatalogParser parser = new CatalogParser(new CommonTokenStream(new ListTokenSource(tokens)));
    parser.removeErrorListeners();
    parser.setErrorHandler(new BailErrorStrategy());
    parser.getInterpreter().setPredictionMode(PredictionMode.SLL);
    try {
      return limitRecursion(() -> parser.statement().query());
    } catch (ParseCancellationException e) {
      Token token =
          e.getCause() instanceof RecognitionException cause
              ? cause.getOffendingToken()
              : parser.getCurrentToken();
      throw Compilation.createUnsupported("the syntax near " + SqlValues.quote(token.getText()));
    }
  }

  private static int getDepthChange(Token token) {
    return switch (Ascii.toLowerCase(token.getText())) {
      case "(", "[", "case" -> 1;
      case ")", "]", "end" -> -1;
      default -> 0;
    };
  }

  private static boolean namesSystemTable(Token token) {
    if (token.getType() != CatalogParser.IDENTIFIER
        && token.getType() != CatalogParser.QUOTED_IDENTIFIER) {
      return false;
    }
    String name = GrammarTokens.getContent(token);
    return name.equals(SystemTable.INFORMATION_SCHEMA) || SystemTable.find(List.of(name)) != null;
  }

  /** A long chain of operators nests without parentheses. */
  private static <T> T limitRecursion(Supplier<T> work) {
    try {
      return work.get();
    } catch (StackOverflowError e) {
      throw Compilation.createUnsupported("nesting this deep");
    }
  }
}

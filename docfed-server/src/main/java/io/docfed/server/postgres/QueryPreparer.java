package io.docfed.server.postgres;

import com.google.common.collect.Lists;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.query.StatementDescription;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.expression.WorkMeter;
import io.docfed.model.schema.DataType;
import io.docfed.server.postgres.catalog.CatalogQuery;
import io.docfed.server.postgres.catalog.SessionState;
import io.docfed.server.postgres.catalog.SystemCatalog;
import io.docfed.server.request.ActiveRequest;
import io.docfed.server.request.Client;
import io.docfed.server.request.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Analyzes the queries of one session, and chooses the types of their parameters. */
final class QueryPreparer {
  private static final int STATEMENT_OVERHEAD_BYTES = 256;
  private static final int PARSE_TREE_BYTES_PER_CHARACTER = 30;
  private static final Set<Integer> UNSPECIFIED_OIDS = Set.of(0, 705);

  private final PostgresProtocol protocol;
  private final Client client;
  private final SessionState session;
  private volatile @Nullable Deadline lastAnalysisDeadline;

  QueryPreparer(PostgresProtocol protocol, Client client, SessionState session) {
    this.protocol = protocol;
    this.client = client;
    this.session = session;
  }

  /** Cancels the analysis that is running, if any. Thread-safe. */
  void cancel() {
    Deadline deadline = lastAnalysisDeadline;
    if (deadline != null) {
      deadline.cancel();
    }
  }

  /**
   * Analyzes a query, which may wait for that of another large statement until it is cancelled or
   * times out.
   */
  PreparedStatement prepare(
      String sql, List<Integer> typeOids, Principal user, long timeoutMillis) {
    Deadline deadline = Deadline.afterMillis(timeoutMillis);
    lastAnalysisDeadline = deadline;
    return new WorkMeter(deadline, () -> {}, _ -> {})
        .runMetered(() -> analyzeQuery(sql, typeOids, user));
  }

  /** A query that the engine rejects may still be one of the system catalog. */
  private PreparedStatement analyzeQuery(String sql, List<Integer> typeOids, Principal user) {
    List<@Nullable PostgresType> declared = new ArrayList<>();
    for (int oid : typeOids) {
      PostgresType type = UNSPECIFIED_OIDS.contains(oid) ? null : PostgresType.findByOid(oid);
      if (type == null && !UNSPECIFIED_OIDS.contains(oid)) {
        throw new DocfedException(
            ErrorCode.UNSUPPORTED_QUERY,
            "parameter $%d has the unsupported type with OID %d"
                .formatted(declared.size() + 1, oid));
      }
      declared.add(type);
    }
    List<@Nullable DataType> types = convertDeclaredTypes(declared);
    StatementDescription description;
    try {
      description = protocol.queries.describe(sql, types, user);
      if (addInferredTypes(types, description.parameterTypes())) {
        description = protocol.queries.describe(sql, types, user);
      }
    } catch (DocfedException e) {
      return prepareOnCatalog(sql, declared, user, e);
    }
    List<PostgresType> wireTypes =
        chooseWireTypes(declared, Lists.transform(description.parameterTypes(), PostgresType::of));
    return new PreparedStatement(
        new Command.Query(sql),
        STATEMENT_OVERHEAD_BYTES + sql.length(),
        wireTypes,
        types,
        Column.convertAll(description.columns()));
  }

  private PreparedStatement prepareOnCatalog(
      String sql,
      List<@Nullable PostgresType> declared,
      Principal user,
      DocfedException engineFailure) {
    CatalogQuery query;
    try {
      query =
          CatalogQuery.prepareIfCatalog(
              sql, declared, new SystemCatalog(protocol.schema.get(), user, session));
    } catch (DocfedException e) {
      throw auditRejection(sql, user, e);
    }
    if (query == null) {
      throw auditRejection(sql, user, engineFailure);
    }
    return new PreparedStatement(
        new Command.Catalog(sql, query),
        STATEMENT_OVERHEAD_BYTES + sql.length() * PARSE_TREE_BYTES_PER_CHARACTER,
        chooseWireTypes(declared, query.getParameterTypes()),
        List.of(),
        query.getColumns());
  }

  /**
   * The engine infers the types that are null. It does so for an array too, unless its elements are
   * times, whose values do not show whether they have a zone, or numbers, which may not fit the
   * other operand's type.
   */
  private static List<@Nullable DataType> convertDeclaredTypes(
      List<@Nullable PostgresType> declared) {
    List<@Nullable DataType> types = new ArrayList<>(declared.size());
    for (PostgresType type : declared) {
      if (type == null || !type.isArray()) {
        types.add(type == null ? null : type.getDataType());
      } else {
        DataType element = type.getDataType();
        types.add(isTime(element) || element.isNumeric() ? DataType.arrayOf(element) : null);
      }
    }
    return types;
  }

  /**
   * The client sends a value of the described type, so every use of the parameter must have that
   * type. Returns whether a type was added.
   */
  private static boolean addInferredTypes(List<@Nullable DataType> types, List<DataType> inferred) {
    boolean isChanged = false;
    for (int i = 0; i < inferred.size(); i++) {
      if (i == types.size()) {
        types.add(null);
      }
      DataType type = inferred.get(i);
      DataType scalarType = type.kind() == DataType.Kind.ARRAY ? type.elementType() : type;
      if (types.get(i) == null
          && !scalarType.isText()
          && (type.equals(scalarType) || isTime(scalarType) || scalarType.isNumeric())) {
        types.set(i, type);
        isChanged = true;
      }
    }
    return isChanged;
  }

  private static boolean isTime(DataType type) {
    return type.isTimestamp() || type.equals(DataType.DATE);
  }

  private static List<PostgresType> chooseWireTypes(
      List<@Nullable PostgresType> declared, List<PostgresType> inferred) {
    List<PostgresType> wireTypes = new ArrayList<>();
    for (int i = 0; i < Math.max(inferred.size(), declared.size()); i++) {
      PostgresType type = i < declared.size() ? declared.get(i) : null;
      wireTypes.add(
          type != null ? type : i < inferred.size() ? inferred.get(i) : PostgresType.VARCHAR);
    }
    return wireTypes;
  }

  DocfedException auditRejection(String sql, Principal user, DocfedException failure) {
    ActiveRequest request = protocol.tracker.begin(Operation.QUERY, user, client);
    request.describe(sql, List.of());
    DocfedException refusal = request.recordFailure(failure);
    request.finish();
    return refusal;
  }
}

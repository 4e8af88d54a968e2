package io.docfed.mediator.query;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.annotations.VisibleForTesting;
import com.google.common.primitives.Ints;
import io.docfed.mediator.access.AccessPolicy;
import io.docfed.mediator.admission.CancellableWait;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.expression.WorkMeter;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.planner.sql.AnalyzedStatement;
import io.docfed.planner.sql.DocumentAccess;
import io.docfed.planner.sql.StatementTemplate;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** Prepared queries by text, parameter types and access policy. Thread-safe. */
final class PlanCache {
  private static final long MAX_BYTES = 16 << 20;
  private static final int BYTES_PER_CHARACTER = 8;
  private static final int BYTES_PER_PARAMETER = 8;
  private static final int BYTES_PER_SLOT = 32;
  private static final int MAX_SMALL_STATEMENT_LENGTH = 8192;
  private static final int MAX_POLICY_COUNT = 10_000;

  private final LoadingCache<AccessPolicy, DocumentAccess> accessByPolicy;

  // Maintenance runs on the calling thread, since a thread switch would cost more than a hit does.
  private final Cache<Key, Entry> entries =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_BYTES)
          .weigher(PlanCache::estimateBytes)
          .build();

  /** A parse tree takes up to tens of megabytes, so large statements are parsed one at a time. */
  @VisibleForTesting final ReentrantLock largeStatementLock = new ReentrantLock(true);

  private record Key(String sql, List<@Nullable DataType> parameterTypes, AccessPolicy policy) {}

  /**
   * A plan for a statement.
   *
   * @param literals if the plan is that of the statement's template: the values of its parameters
   */
  record Entry(CompiledStatement statement, @Nullable List<@Nullable Object> literals) {
    List<DataType> getParameterTypes() {
      return literals == null ? statement.analysis().parameterTypes() : List.of();
    }

    /** Returns a new array of the slots' values. The time must have its current time set. */
    @Nullable Object[] bind(List<@Nullable Object> parameters, SessionTime time) {
      return statement
          .analysis()
          .bind(
              literals == null ? parameters : literals,
              time.zone(),
              Objects.requireNonNull(time.now()));
    }
  }

  PlanCache(Schema schema, Set<Field> partitioningFields) {
    accessByPolicy =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAX_POLICY_COUNT)
            .build(policy -> policy.compileForRequests(schema, partitioningFields));
  }

  static List<@Nullable DataType> getLiteralTypes(List<@Nullable Object> values) {
    List<@Nullable DataType> types = new ArrayList<>(values.size());
    values.forEach(value -> types.add(AnalyzedStatement.findLiteralType(value)));
    return types;
  }

  DocumentAccess getAccess(AccessPolicy policy) {
    return accessByPolicy.get(policy);
  }

  /** Analyzes outside the cache's locks, so that a large statement delays no small one. */
  Entry get(String sql, List<@Nullable DataType> parameterTypes, AccessPolicy policy) {
    Entry entry = entries.getIfPresent(new Key(sql, parameterTypes, policy));
    if (entry == null) {
      entry =
          sql.length() > MAX_SMALL_STATEMENT_LENGTH
              ? prepareLarge(sql, parameterTypes, policy)
              : prepare(sql, parameterTypes, policy);
      entries.put(new Key(sql, new ArrayList<>(parameterTypes), policy), entry);
    }
    return entry;
  }

  private static int estimateBytes(Key key, Entry entry) {
    AnalyzedStatement analysis = entry.statement().analysis();
    return Ints.saturatedCast(
        entry.statement().estimatedBytes()
            + (long) BYTES_PER_CHARACTER * key.sql().length()
            + (long) BYTES_PER_PARAMETER
                * (key.parameterTypes().size() + analysis.parameterTypes().size())
            + (long) BYTES_PER_SLOT * analysis.slots().size());
  }

  private Entry prepareLarge(
      String sql, List<@Nullable DataType> parameterTypes, AccessPolicy policy) {
    Deadline deadline = WorkMeter.getCurrent(null).getDeadline();
    if (!CancellableWait.tryAcquire(largeStatementLock::tryLock, Long.MAX_VALUE, deadline)) {
      throw deadline.toException();
    }
    try {
      return prepare(sql, parameterTypes, policy);
    } finally {
      largeStatementLock.unlock();
    }
  }

  private Entry prepare(String sql, List<@Nullable DataType> parameterTypes, AccessPolicy policy) {
    Entry templateEntry = parameterTypes.isEmpty() ? findTemplateEntry(sql, policy) : null;
    if (templateEntry != null) {
      return templateEntry;
    }
    DocumentAccess access = getAccess(policy);
    return new Entry(
        CompiledStatement.create(AnalyzedStatement.analyze(sql, parameterTypes, access), access),
        null);
  }

  private @Nullable Entry findTemplateEntry(String sql, AccessPolicy policy) {
    try {
      StatementTemplate template = StatementTemplate.extract(sql);
      if (template == null) {
        return null;
      }
      Entry shared = get(template.sql(), getLiteralTypes(template.parameters()), policy);
      // Binding once checks that the literals fit their types.
      var _ = shared.bind(template.parameters(), new SessionTime(ZoneOffset.UTC, Instant.EPOCH));
      return new Entry(shared.statement(), template.parameters());
    } catch (DocfedException _) {
      // The original text either needs its literals, or fails again with the right position.
      return null;
    }
  }
}

package io.docfed.store.postgresql;

import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.StatisticsResult;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.store.BatchingStore;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.store.ReadableStore;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The reads of both modes. {@link ManagedStore} adds writes, and {@link ReadOnlyStore} checks. */
abstract sealed class PostgresStore extends ReadableStore implements BatchingStore
    permits ManagedStore, ReadOnlyStore {
  /** A read on one connection. */
  interface Read<T> {
    T run(Connection connection, ReadScope scope) throws SQLException;
  }

  final PostgresSettings settings;
  final Database database;

  PostgresStore(PostgresSettings settings, Database database) {
    super(settings.getSource());
    this.settings = settings;
    this.database = database;
  }

  /** Runs a read that sees what the options allow. */
  abstract <T> T read(ReadOptions options, Read<T> read);

  /** The tables as of one version of their definitions, and the pipeline that verifies it. */
  interface Binding {
    List<MappedTable> tables();

    ReadPipeline pipeline();

    /** Returns whether the subquery needs statements that check the values it has used. */
    default boolean needsChecks(Subquery<?> subquery) {
      return false;
    }
  }

  abstract Binding getBinding();

  /** Returns whether a read may see every row. It must ask again after its statement. */
  boolean showsAllRows(ReadOptions options) {
    return true;
  }

  /** Returns whether the subquery is answered from memory, at least in part. */
  boolean isCached(Subquery<?> subquery) {
    return false;
  }

  /** Runs the read that answers the subquery. */
  <T> T readSubquery(Subquery<T> subquery, ReadOptions options, Read<T> read) {
    return read(options, read);
  }

  /** Returns the subquery's only statement for the pipeline, if it has one. */
  @SuppressWarnings("unchecked") // Each subquery type fixes its result type.
  private <T> @Nullable ReadStatement<T> prepareStatement(
      Binding binding, Subquery<T> subquery, ReadOptions options) {
    if (binding.needsChecks(subquery) || !showsAllRows(options)) {
      return null;
    }
    ReadScope scope = new ReadScope(binding.tables(), options, null, Sql.TRUE);
    return (ReadStatement<T>)
        switch (subquery) {
          case Subquery.Find find -> new SelectionQuery(scope, find.selection()).prepareFind(find);
          case Subquery.Fetch fetch -> new FetchQuery(scope, fetch).prepareSmallFetch();
          case Subquery.Count(Selection selection) ->
              new SelectionQuery(scope, selection).prepareCount();
          default -> null;
        };
  }

  /** Tries the pipeline first. After any failure there, the read finds and reports the cause. */
  private <T> T runSubquery(Subquery<T> subquery, ReadOptions options, Read<T> read) {
    Binding binding = getBinding();
    ReadStatement<T> statement = prepareStatement(binding, subquery, options);
    Optional<T> result =
        statement == null
            ? Optional.empty()
            : binding.pipeline().tryRun(statement, options.deadline());
    return result.isPresent() && showsAllRows(options)
        ? result.get()
        : readSubquery(subquery, options, read);
  }

  @Override
  public FindResult find(Subquery.Find find, ReadOptions options) {
    return runSubquery(
        find,
        options,
        (connection, scope) ->
            new SelectionQuery(scope, find.selection()).prepareFind(find).run(connection));
  }

  @Override
  public FetchResult fetch(Subquery.Fetch fetch, ReadOptions options) {
    return runSubquery(
        fetch, options, (connection, scope) -> new FetchQuery(scope, fetch).run(connection));
  }

  @Override
  public long count(Selection selection, ReadOptions options) {
    return runSubquery(
        new Subquery.Count(selection),
        options,
        (connection, scope) -> new SelectionQuery(scope, selection).prepareCount().run(connection));
  }

  @Override
  public Batch beginBatch() {
    Binding binding = getBinding();
    ReadPipeline.PipelinedStatements statements = binding.pipeline().new PipelinedStatements();
    return new Batch() {
      @Override
      @SuppressWarnings("unchecked") // The result of Bounds is an IdRange.
      public <R> @Nullable Supplier<Optional<R>> tryAdd(Subquery<R> subquery, ReadOptions options) {
        if (subquery instanceof Subquery.Bounds(Selection selection)) {
          Optional<R> bounds = Optional.of((R) getBounds(selection, options));
          return () -> bounds;
        }
        ReadStatement<R> statement =
            isCached(subquery) ? null : prepareStatement(binding, subquery, options);
        Supplier<Optional<R>> result = statement == null ? null : statements.tryAdd(statement);
        return result == null
            ? null
            : () -> showsAllRows(options) ? result.get() : Optional.empty();
      }

      @Override
      public boolean isFull() {
        return statements.isFull();
      }

      @Override
      public void execute() {
        statements.execute();
      }
    };
  }

  @Override
  public StatisticsResult getStatistics(int sampleSize, ReadOptions options) {
    return read(
        options,
        (connection, scope) -> StatisticsQuery.run(connection, scope.tables(), sampleSize));
  }

  @Override
  public void close() {
    database.close();
  }
}

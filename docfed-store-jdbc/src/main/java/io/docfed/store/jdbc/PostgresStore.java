package io.docfed.store.jdbc;

import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.StatisticsResult;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.store.ReadableStore;
import java.sql.Connection;
import java.sql.SQLException;

/** The reads of both modes. {@link ManagedStore} adds writes, and {@link ReadOnlyStore} checks. */
abstract sealed class PostgresStore extends ReadableStore permits ManagedStore, ReadOnlyStore {
  /** A read on one connection. */
  interface Read<T> {
    T run(Connection connection, ReadScope scope) throws SQLException;
  }

  final PostgresSettings settings;
  final Database database;

  PostgresStore(PostgresSettings settings, Database database) {
    super(settings.source());
    this.settings = settings;
    this.database = database;
  }

  /** Runs a read that sees what the options allow. */
  abstract <T> T read(ReadOptions options, Read<T> read);

  @Override
  public FindResult find(Subquery.Find find, ReadOptions options) {
    return read(
        options,
        (connection, scope) -> new SelectionQuery(scope, find.selection()).find(connection, find));
  }

  @Override
  public FetchResult fetch(Subquery.Fetch fetch, ReadOptions options) {
    return read(options, (connection, scope) -> new FetchQuery(scope, fetch).run(connection));
  }

  @Override
  public long count(Selection selection, ReadOptions options) {
    return read(
        options, (connection, scope) -> new SelectionQuery(scope, selection).count(connection));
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

package io.docfed.server.postgres;

import io.docfed.mediator.query.QueryService;
import io.docfed.model.schema.Schema;
import io.docfed.server.auth.Authenticator;
import io.docfed.server.columnar.ColumnarExports;
import io.docfed.server.net.BufferPool;
import io.docfed.server.net.UnauthenticatedConnections;
import io.docfed.server.request.RequestTracker;
import io.docfed.server.runtime.Transactions;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.ssl.SslContext;
import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sets up connections of the PostgreSQL protocol, and holds what they share. */
public final class PostgresProtocol {
  public static final String DATABASE_NAME = "docfed";

  /** The version whose catalog and behaviour clients may assume. */
  public static final String SERVER_VERSION = "15.0";

  /** Enough for the messages with which a client frees memory. */
  private static final int UNRESERVED_INPUT_BYTES = 4 << 10;

  private static final SecureRandom RANDOM = new SecureRandom();

  final Supplier<Schema> schema;
  final QueryService queries;
  final ColumnarExports exports;
  final Transactions transactions;
  final Authenticator authenticator;
  final RequestTracker tracker;
  final @Nullable Supplier<SslContext> tls;
  final BufferPool buffers = new BufferPool();
  final UnauthenticatedConnections unauthenticated = new UnauthenticatedConnections();
  private final Map<Long, Runnable> cancellersByKey = new ConcurrentHashMap<>();

  public PostgresProtocol(
      Supplier<Schema> schema,
      QueryService queries,
      ColumnarExports exports,
      Transactions transactions,
      Authenticator authenticator,
      RequestTracker tracker,
      @Nullable Supplier<SslContext> tls) {
    this.schema = schema;
    this.queries = queries;
    this.exports = exports;
    this.authenticator = authenticator;
    this.transactions = transactions;
    this.tracker = tracker;
    this.tls = tls;
  }

  public void configurePipeline(ChannelPipeline pipeline) {
    ConnectionMemory inputMemory = new ConnectionMemory(UNRESERVED_INPUT_BYTES);
    pipeline.addLast(
        new FrameDecoder(this, inputMemory),
        new PostgresConnection(this, pipeline.channel(), inputMemory));
  }

  /**
   * Returns the unguessable key, a process id and a secret on the wire, that runs the canceller.
   */
  long registerCanceller(Runnable canceller) {
    long key = RANDOM.nextLong() >>> 1;
    cancellersByKey.put(key, canceller);
    return key;
  }

  void unregisterCanceller(long key) {
    cancellersByKey.remove(key);
  }

  void cancelStatement(long key) {
    cancellersByKey.getOrDefault(key, () -> {}).run();
  }
}

package io.docfed.rpc;

import com.google.common.base.Splitter;
import com.google.common.primitives.Doubles;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Delays everything that a server sends, in order, to measure a distant or slow node on one
 * machine. It is off unless an environment variable asks for it: see journal/scale-model.md.
 */
final class ResponseDelay extends ChannelOutboundHandlerAdapter {
  /** The milliseconds for every node. */
  private static final String NODE_VARIABLE = "DOCFED_NODE_DELAY_MS";

  /** More milliseconds for all sources, such as {@code 10}, or one, such as {@code name=100}. */
  private static final String SOURCE_VARIABLE = "DOCFED_SOURCE_DELAY_MS";

  private record Write(Object message, ChannelPromise promise) {}

  private final long delayNanos;
  private List<Write> unflushedWrites = new ArrayList<>();

  ResponseDelay(long delayNanos) {
    this.delayNanos = delayNanos;
  }

  /** Returns the node's delay, or 0. Throws IllegalArgumentException for an invalid variable. */
  static long readDelayNanos(Topology.Node node, Map<String, String> environment) {
    long delayNanos = parseNanos(NODE_VARIABLE, environment.getOrDefault(NODE_VARIABLE, ""));
    List<String> parts =
        Splitter.on('=').limit(2).splitToList(environment.getOrDefault(SOURCE_VARIABLE, ""));
    if (node.role() == Topology.Role.SOURCE
        && (parts.size() == 1 || parts.getFirst().equals(node.source()))) {
      delayNanos += parseNanos(SOURCE_VARIABLE, parts.getLast());
    }
    return delayNanos;
  }

  private static long parseNanos(String variable, String text) {
    Double millis = text.isEmpty() ? Double.valueOf(0) : Doubles.tryParse(text);
    if (millis == null || !(millis >= 0)) {
      throw new IllegalArgumentException(
          "%s has the delay \"%s\", expected a number of milliseconds".formatted(variable, text));
    }
    return (long) (millis * TimeUnit.MILLISECONDS.toNanos(1));
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    unflushedWrites.add(new Write(message, promise));
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // Each write completes its own promise.
  public void flush(ChannelHandlerContext context) {
    List<Write> writes = unflushedWrites;
    unflushedWrites = new ArrayList<>();
    Runnable send =
        () -> {
          writes.forEach(write -> context.write(write.message(), write.promise()));
          context.flush();
        };
    context.executor().schedule(send, delayNanos, TimeUnit.NANOSECONDS);
  }
}

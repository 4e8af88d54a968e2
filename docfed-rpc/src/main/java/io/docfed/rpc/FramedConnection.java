package io.docfed.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.TooLongFrameException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Frame decoding and write coalescing for either end of a connection. All state belongs to the
 * channel's event loop. Frames produced by one read, or by the tasks that other threads submitted
 * since the last flush, leave in one system call.
 */
abstract class FramedConnection extends ByteToMessageDecoder {
  private static final int MAX_HANDSHAKE_BODY_BYTES = 64;
  private static final int MAX_BODY_BYTES =
      Transport.MAX_PAYLOAD_BYTES + Frames.REQUEST_PREFIX_BYTES;
  private static final int MIN_BUFFER_BYTES = 2048;
  private static final int FLUSH_THRESHOLD_BYTES = 128 << 10;

  final Channel channel;
  final Outbox outbox;
  boolean authenticated;

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean drainScheduled = new AtomicBoolean();

  private @Nullable ByteBuf output;
  private boolean reading;

  FramedConnection(Channel channel, Outbox outbox) {
    this.outbox = outbox;
    this.channel = channel;
  }

  /**
   * Handles one frame. {@code body} is valid only during the call. An exception closes the link.
   */
  abstract void handleFrame(byte type, int callId, ByteBuf body);

  /** Runs {@code task} on the event loop, and then flushes the frames that it wrote. */
  final void submit(Runnable task) {
    if (outbox.getEventLoop().inEventLoop() && reading && tasks.isEmpty()) {
      task.run();
      return;
    }
    tasks.add(task);
    if (!drainScheduled.get() && drainScheduled.compareAndSet(false, true)) {
      outbox.add(this);
    }
  }

  /** While true, submitted tasks stay queued. The subclass then calls {@link #drainTasks}. */
  boolean isDrainPaused() {
    return false;
  }

  final void drainTasks() {
    drainScheduled.set(false);
    for (Runnable task; !isDrainPaused() && (task = tasks.poll()) != null; ) {
      task.run();
    }
    flushFrames();
  }

  /** Appends a frame header and returns the buffer, to which the caller appends the body. */
  final ByteBuf beginFrame(byte type, int callId, int bodyLength) {
    if (output != null && output.readableBytes() + bodyLength > FLUSH_THRESHOLD_BYTES) {
      flushFrames();
    }
    if (output == null) {
      output =
          channel.alloc().ioBuffer(Math.max(MIN_BUFFER_BYTES, Frames.HEADER_BYTES + bodyLength));
    }
    return output.writeInt(bodyLength).writeByte(type).writeInt(callId);
  }

  final void writeFrame(byte type, int callId, byte[] body) {
    beginFrame(type, callId, body.length).writeBytes(body);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The void promise reports to exceptionCaught.
  final void flushFrames() {
    ByteBuf frames = output;
    if (frames == null) {
      return;
    }
    output = null;
    if (channel.isActive()) {
      channel.writeAndFlush(frames, channel.voidPromise());
    } else {
      frames.release();
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // channelInactive follows in every case.
  final void closeChannel() {
    channel.close();
  }

  @Override
  protected final void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    reading = true;
    while (input.readableBytes() >= Frames.HEADER_BYTES && channel.isOpen()) {
      int start = input.readerIndex();
      int bodyLength = input.getInt(start);
      int limit = authenticated ? MAX_BODY_BYTES : MAX_HANDSHAKE_BODY_BYTES;
      if (bodyLength < 0 || bodyLength > limit) {
        throw new TooLongFrameException(
            "frame length %d is not in 0..%d".formatted(bodyLength, limit));
      }
      if (input.readableBytes() - Frames.HEADER_BYTES < bodyLength) {
        return;
      }
      input.skipBytes(Frames.HEADER_BYTES);
      handleFrame(input.getByte(start + 4), input.getInt(start + 5), input.readSlice(bodyLength));
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    reading = false;
    flushFrames();
    discardSomeReadBytes();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    reading = false;
    flushFrames();
  }
}

package io.docfed.server.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.docfed.model.DocfedException;
import io.docfed.rpc.TlsHandlers;
import io.docfed.server.net.ClientOutput;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Splits the input into messages, and handles the requests that precede a session. */
final class FrameDecoder extends ByteToMessageDecoder {
  static final int MAX_MESSAGE_BYTES = 1 << 20;
  private static final int MAX_LOGIN_MESSAGE_BYTES = 32 << 10;

  /** Any number of connections may hold this much before their password is complete. */
  private static final int MAX_UNCOUNTED_LOGIN_BYTES = 512;

  private static final int CANCEL_REQUEST = 80877102;
  private static final int TLS_REQUEST = 80877103;
  private static final int GSS_REQUEST = 80877104;

  private final PostgresProtocol protocol;
  private final MessageAssembler assembler;
  private int messageCount;
  private int negotiationCount;
  private int startupBytes;
  private boolean failed;

  FrameDecoder(PostgresProtocol protocol, ConnectionMemory inputMemory) {
    this.protocol = protocol;
    assembler = new MessageAssembler(inputMemory);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> messages) {
    if (failed) {
      input.skipBytes(input.readableBytes());
      return;
    }
    try {
      int readableBytes = input.readableBytes();
      FrontendMessage message =
          messageCount < 2 ? readLoginMessage(input) : assembler.readMessage(input);
      if (messageCount < 2) {
        trackLogin(
            context,
            message == null ? readableBytes : readableBytes - input.readableBytes(),
            message != null);
      }
      if (message != null && !(messageCount == 0 && negotiate(context, message, input))) {
        // Only the startup message and the password are counted.
        messageCount = Math.min(messageCount + 1, 2);
        messages.add(message);
      }
    } catch (DocfedException e) {
      failed = true;
      input.skipBytes(input.readableBytes());
      messages.add(e);
    }
  }

  /** The startup message stays in memory until the login ends, and so does an incomplete one. */
  private void trackLogin(ChannelHandlerContext context, int messageBytes, boolean isComplete) {
    if (isComplete && messageCount == 1) {
      protocol.unauthenticated.remove(context.channel());
    } else if (startupBytes + messageBytes > MAX_UNCOUNTED_LOGIN_BYTES) {
      protocol.unauthenticated.add(context.channel());
    }
    startupBytes += isComplete ? messageBytes : 0;
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    assembler.discardIncompleteMessage();
    protocol.unauthenticated.remove(context.channel());
  }

  static void checkLength(int length, int maxLength) {
    if (length < Integer.BYTES || length > maxLength) {
      throw new PostgresException(
          PostgresException.PROTOCOL_VIOLATION,
          "the message length " + length + " is not in 4.." + maxLength);
    }
  }

  private @Nullable FrontendMessage readLoginMessage(ByteBuf input) {
    int typeBytes = messageCount == 0 ? 0 : 1;
    if (input.readableBytes() < typeBytes + Integer.BYTES) {
      return null;
    }
    int length = input.getInt(input.readerIndex() + typeBytes);
    checkLength(length, MAX_LOGIN_MESSAGE_BYTES);
    if (input.readableBytes() < typeBytes + length) {
      return null;
    }
    char type = typeBytes == 0 ? FrontendMessage.STARTUP : (char) input.readUnsignedByte();
    byte[] body = new byte[length - Integer.BYTES];
    input.skipBytes(Integer.BYTES).readBytes(body);
    return new FrontendMessage(type, body);
  }

  /** Returns whether the message was a request for encryption or cancellation. */
  private boolean negotiate(ChannelHandlerContext context, FrontendMessage message, ByteBuf input) {
    int code = message.peekInt();
    if (code == CANCEL_REQUEST) {
      message.readInt();
      protocol.cancelStatement(ByteBuffer.wrap(message.readBytes(Long.BYTES)).getLong());
      failed = true;
      ClientOutput.closeChannel(context.channel());
      return true;
    }
    if (code != TLS_REQUEST && code != GSS_REQUEST) {
      return false;
    }
    // Bytes sent ahead of the answer would be taken for bytes that arrived encrypted.
    if (input.isReadable()
        || ++negotiationCount > 2
        || context.pipeline().get(SslHandler.class) != null) {
      throw new PostgresException(
          PostgresException.PROTOCOL_VIOLATION, "unexpected data around a request for encryption");
    }
    Supplier<SslContext> tls = code == TLS_REQUEST ? protocol.tls : null;
    ClientOutput.write(
        context.channel(), List.of(Unpooled.copiedBuffer(tls == null ? "N" : "S", UTF_8)), _ -> {});
    if (tls != null) {
      context.pipeline().addFirst(TlsHandlers.createServerHandler(tls, context.channel()));
    }
    return true;
  }
}

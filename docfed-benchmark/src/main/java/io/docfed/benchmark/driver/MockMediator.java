package io.docfed.benchmark.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import io.docfed.benchmark.customs.CustomsGenerator;
import io.docfed.benchmark.customs.DossierJson;
import io.docfed.benchmark.workload.Search;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * A server on loopback against which the driver compiles its own code. It answers any search with
 * one of a few fixed pages, and acknowledges any amendment.
 */
final class MockMediator implements AutoCloseable {
  private static final String HOST = "127.0.0.1";
  private static final int MAX_REQUEST_BYTES = 128 << 20;
  private static final int PAGE_COUNT = 32;
  private static final String COMMIT = "{\"status\":\"committed\",\"version\":1,\"snapshot\":1}";
  private static final String ANSWER =
      """
      {"rows":[%s],"snapshot":1,"complete":true,"unreachable_sources":[],"next_cursor":null,\
      "stats":{"elapsed_ms":1.5,"subquery_count":1,"bytes_from_sources":1}}""";

  private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final boolean isCompressed;
  private final byte[] commit;
  private final List<byte[]> answers;
  private final Channel listener;
  private int answerCount;

  MockMediator(CustomsGenerator data, Compression compression) {
    isCompressed = compression == Compression.ZSTD;
    commit = encodeBody(COMMIT);
    answers =
        LongStream.range(0, PAGE_COUNT)
            .mapToObj(index -> encodeBody(ANSWER.formatted(formatRows(data, index))))
            .toList();
    listener =
        new ServerBootstrap()
            .group(loop)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel
                        .pipeline()
                        .addLast(
                            new HttpServerCodec(),
                            new HttpObjectAggregator(MAX_REQUEST_BYTES),
                            new RequestHandler());
                  }
                })
            .bind(HOST, 0)
            .syncUninterruptibly()
            .channel();
  }

  /** A check ends at the first row that does not match, so every other page is empty. */
  private static String formatRows(CustomsGenerator data, long pageIndex) {
    return LongStream.range(0, pageIndex % 2 * Search.RESULT_LIMIT)
        .map(
            row ->
                data.getDossierCount()
                    - (pageIndex * Search.RESULT_LIMIT + row) % data.getDossierCount())
        .mapToObj(
            id ->
                DossierJson.toBytes(
                    json ->
                        DossierJson.writeDossier(
                            json, data.generateDossier(id), Search.MAX_COLLECTION_SIZE)))
        .map(bytes -> new String(bytes, UTF_8).replaceFirst(",", ",\"_version\":1,"))
        .collect(Collectors.joining(","));
  }

  private byte[] encodeBody(String body) {
    return isCompressed ? Zstd.compress(body.getBytes(UTF_8)) : body.getBytes(UTF_8);
  }

  URI getUri() {
    return URI.create(
        "http://" + HOST + ":" + ((InetSocketAddress) listener.localAddress()).getPort());
  }

  @Override
  public void close() {
    var _ = loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private final class RequestHandler extends SimpleChannelInboundHandler<FullHttpRequest> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
      byte[] body =
          request.uri().equals("/v1/query") ? answers.get(answerCount++ % PAGE_COUNT) : commit;
      FullHttpResponse response =
          new DefaultFullHttpResponse(
              HttpVersion.HTTP_1_1, HttpResponseStatus.OK, Unpooled.wrappedBuffer(body));
      HttpUtil.setContentLength(response, body.length);
      if (isCompressed) {
        response.headers().set(HttpHeaderNames.CONTENT_ENCODING, Compression.ZSTD.getCoding());
      }
      var _ = context.writeAndFlush(response);
    }

    /** The driver resets a connection whose request has timed out. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      var _ = context.close();
    }
  }
}

package io.docfed.rpc;

import static com.google.common.base.Preconditions.checkArgument;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The event loops and credentials that all connections of one node share. */
public final class Transport implements AutoCloseable {
  /** The largest request, response or stream item. */
  public static final int MAX_PAYLOAD_BYTES = 32 << 20;

  private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(2 << 20, 4 << 20);

  /**
   * By default, responses from other machines are compressed. That halves their bytes for about 4
   * us of CPU a KB, so turn it {@code off} where the network is idle and the cores are busy; {@code
   * on} also compresses within a machine. See journal/compression.md.
   */
  static final String COMPRESSION_PROPERTY = "docfed.rpc.compression";

  private final String compression = System.getProperty(COMPRESSION_PROPERTY, "auto");
  private final Credentials credentials;
  private final EventLoopGroup eventLoops;
  private final List<Outbox> pacedOutboxes;
  private final AtomicInteger pacedPeerCount;
  private final AtomicInteger ownPacedPeerCount = new AtomicInteger();
  private final @Nullable Transport parent;
  private final DefinitionBinding binding;
  private final Set<Peer> peers = ConcurrentHashMap.newKeySet();

  /** The links of a predecessor's clients that no client of this transport has taken yet. */
  private final Queue<PeerLinks> inheritedLinks = new ConcurrentLinkedQueue<>();

  private final Map<Topology.Node, AtomicLong> lastReadNanosByNode;

  /** Creates {@code threadCount} event loops, whose daemon threads start on first use. */
  public Transport(Credentials credentials, int threadCount) {
    checkArgument(
        Set.of("auto", "on", "off").contains(compression),
        "%s is %s, but must be auto, on or off",
        COMPRESSION_PROPERTY,
        compression);
    if (compression.equals("on")) {
      // Extracting the native library can block an event loop past the inactivity timeout.
      var _ = ZstdCodec.isAvailable();
    }
    this.credentials = credentials;
    parent = null;
    binding = DefinitionBinding.of(DefinitionBinding.UNBOUND_VERSION);
    pacedPeerCount = new AtomicInteger();
    lastReadNanosByNode = new ConcurrentHashMap<>();
    eventLoops =
        new MultiThreadIoEventLoopGroup(
            threadCount,
            new DefaultThreadFactory("rpc", true),
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    Outbox.Load pacedLoad = new Outbox.Load(new LongAdder(), pacedPeerCount);
    pacedOutboxes =
        Stream.generate(() -> new Outbox(eventLoops.next(), pacedLoad)).limit(threadCount).toList();
  }

  private Transport(Transport parent, DefinitionBinding binding) {
    this.parent = parent;
    this.binding = binding;
    credentials = parent.credentials;
    eventLoops = parent.eventLoops;
    pacedOutboxes = parent.pacedOutboxes;
    pacedPeerCount = parent.pacedPeerCount;
    lastReadNanosByNode = parent.lastReadNanosByNode;
  }

  /**
   * Returns a transport on the same event loops, whose calls carry the binding's version. Closing
   * it closes only its own clients.
   */
  public Transport bindTo(DefinitionBinding newBinding) {
    return new Transport(this, newBinding);
  }

  /**
   * Lets each later client share the connections of one of the predecessor's clients for its node,
   * which saves the handshakes. Closing such a client fails the calls in flight only if the other
   * one is closed too.
   */
  public void inheritConnections(Transport predecessor) {
    predecessor.peers.stream()
        .map(peer -> peer.links)
        .sorted(Comparator.comparingLong(links -> links.creationNanos))
        .forEach(inheritedLinks::add);
  }

  /** Returns the transport that owns the event loops. */
  public Transport getRoot() {
    return parent == null ? this : parent.getRoot();
  }

  public DefinitionBinding getBinding() {
    return binding;
  }

  /** Serves {@code routes} as {@code node}, on that node's host and port. */
  public RpcServer listen(Topology.Node node, Routes routes) throws IOException {

    long delayNanos = ResponseDelay.readDelayNanos(node, System.getenv());
    ChannelGroup connections = new DefaultChannelGroup(eventLoops.next(), true);
    ChannelInitializer<Channel> initializer =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            configureChannel(channel);
            connections.add(channel);
            if (delayNanos > 0) {
              channel.pipeline().addLast(new ResponseDelay(delayNanos));
            }
            Credentials.Tls tls = credentials.getTls();
            if (tls != null) {
              channel.pipeline().addLast(TlsHandlers.createServerHandler(tls.server(), channel));
            }
            channel
                .pipeline()
                .addLast(new ServerConnection(channel, node.name(), credentials, routes));
          }
        };
    ChannelFuture bound =
        new ServerBootstrap()
            .group(eventLoops)
            .channelFactory(
                () ->
                    Epoll.isAvailable()
                        ? new EpollServerSocketChannel()
                        : new NioServerSocketChannel())
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(initializer)
            .bind(node.host(), node.port())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "node %s cannot listen on %s:%d: %s"
              .formatted(node.name(), node.host(), node.port(), bound.cause()),
          bound.cause());
    }
    return new RpcServer(bound.channel(), connections);
  }

  /** Returns a new client for {@code node}, which lives at most as long as this transport. */
  public Peer connect(Topology.Node node) {
    return createPeer(node, false, new Outbox(eventLoops.next(), null));
  }

  /**
   * Returns a client whose interactive calls wait up to 2 ms for each other while this transport
   * makes tens of thousands of such calls a second.
   */
  public Peer connectPaced(Topology.Node node) {
    ownPacedPeerCount.incrementAndGet();
    return createPeer(
        node, true, pacedOutboxes.get(pacedPeerCount.getAndIncrement() % pacedOutboxes.size()));
  }

  private Peer createPeer(Topology.Node node, boolean isPaced, Outbox interactiveOutbox) {
    PeerLinks links = takeInheritedLinks(node, isPaced);
    if (links == null) {
      links =
          new PeerLinks(
              getRoot(), node, isPaced, interactiveOutbox, new Outbox(eventLoops.next(), null));
    }
    Peer peer = new Peer(this, node, links);
    addPeer(peer);
    return peer;
  }

  private @Nullable PeerLinks takeInheritedLinks(Topology.Node node, boolean isPaced) {
    synchronized (inheritedLinks) {
      for (Iterator<PeerLinks> remaining = inheritedLinks.iterator(); remaining.hasNext(); ) {
        PeerLinks links = remaining.next();
        if (links.node.equals(node) && links.isPaced == isPaced && links.tryRetain()) {
          remaining.remove();
          return links;
        }
      }
      return null;
    }
  }

  private void addPeer(Peer peer) {
    peers.add(peer);
    if (parent != null) {
      parent.addPeer(peer);
    }
  }

  /**
   * Returns whether calls wait for a node that does not answer, but has not timed out yet. Never
   * blocks. It pings each node that calls wait for, so a stall shows in a later check.
   */
  public boolean hasStalledPeer() {
    boolean isAnyStalled = false;
    for (Link link : peers.stream().flatMap(Peer::streamQueryLinks).toList()) {
      isAnyStalled |= link.isStalled();
    }
    return isAnyStalled;
  }

  /** Returns the nanoTime of the last read from {@code node} on any client connection. */
  AtomicLong getLastReadNanos(Topology.Node node) {
    return lastReadNanosByNode.computeIfAbsent(node, _ -> new AtomicLong(System.nanoTime()));
  }

  void removePeer(Peer peer) {
    peers.remove(peer);
    if (parent != null) {
      parent.removePeer(peer);
    }
  }

  boolean acceptsCompression(Channel channel) {
    return (compression.equals("on")
            || (compression.equals("auto") && !BulkWindow.isLocal(channel)))
        && ZstdCodec.isAvailable();
  }

  Credentials getCredentials() {
    return credentials;
  }

  static Channel createChannel() {
    Channel channel = Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
    configureChannel(channel);

    return channel;
  }

  private static void configureChannel(Channel channel) {
    channel.config().setOption(ChannelOption.TCP_NODELAY, true);
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    channel.config().setWriteBufferWaterMark(WATER_MARK);
    channel.config().setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(8192, 16384, 262144));
  }

  /** Closes every connection, failing the calls in flight, and stops the event loops. */
  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The returned future is complete.
  public void close() {
    peers.forEach(Peer::close);
    if (parent != null) {
      pacedPeerCount.addAndGet(-ownPacedPeerCount.getAndSet(0));
      return;
    }
    eventLoops.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
    pacedOutboxes.forEach(Outbox::stopPacing);
  }
}

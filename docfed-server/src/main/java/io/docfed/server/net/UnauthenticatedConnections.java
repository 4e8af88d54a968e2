package io.docfed.server.net;

import io.netty.channel.Channel;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The connections that hold part of a request whose token is not known yet. No user's memory budget
 * covers them, so their count is limited. Thread-safe.
 *
 * <p>The oldest is closed instead of the newest, so that stalled clients cannot exclude others.
 */
public final class UnauthenticatedConnections {
  private static final int MAX_CONNECTION_COUNT = 512;

  private final SequencedSet<Channel> channels = new LinkedHashSet<>();

  /** The caller must call {@link #remove}, at the latest when the channel closes. */
  public void add(Channel channel) {
    Channel oldest;
    synchronized (channels) {
      if (!channel.isActive()
          || !channels.add(channel)
          || channels.size() <= MAX_CONNECTION_COUNT) {
        return;
      }
      oldest = channels.removeFirst();
    }
    ClientOutput.closeChannel(oldest);
  }

  public void remove(Channel channel) {
    synchronized (channels) {
      channels.remove(channel);
    }
  }
}

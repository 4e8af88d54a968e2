package io.docfed.source.store;

import com.google.common.net.InetAddresses;

/** Classifies the host names of a configuration, without a DNS lookup. */
public final class Hosts {
  private Hosts() {}

  /** Accepts an IPv6 address with or without brackets. */
  public static boolean isLoopback(String host) {
    String address = host.replaceAll("^\\[|]$", "");
    return host.equals("localhost")
        || (InetAddresses.isInetAddress(address)
            && InetAddresses.forString(address).isLoopbackAddress());
  }
}

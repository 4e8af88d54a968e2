package io.docfed.rpc;

/**
 * A class of traffic. Each traffic class has its own connection, so large frames never delay small
 * ones.
 */
public enum TrafficClass {
  INTERACTIVE,

  /** Its send buffer is limited, so that it yields to other traffic: see {@link BulkWindow}. */
  BULK,

  /**
   * Like {@link #BULK}, for imports and backups, whose work a lost connection would discard. An
   * open connection survives a minute's pause of its peer.
   */
  TRANSFER,

  /**
   * For the ranges of files, on several connections. The caller limits the bytes in flight, since
   * the largest send buffer that a process may set is too small to fill a link.
   */
  FILE_COPY
}

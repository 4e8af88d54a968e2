package io.docfed.commitlog.protocol;

/** The commit log's RPC method numbers. */
public final class Methods {
  /** A {@link HeadRequest} in, a {@link MemberReport} out. Any member answers. */
  public static final int READ_HEAD = 1;

  /** A {@link Command} in, a {@link Decision} out. Only the leader answers. */
  public static final int PROPOSE = 2;

  /** A {@link Query} in, its answer out. Only the leader answers. */
  public static final int QUERY = 3;

  /** A position and a least term in, a recovery probe out. Any member answers. */
  public static final int PROBE = 4;

  /** Nothing in, a {@link LogNodeStatus} out. Any member answers. */
  public static final int STATUS = 5;

  /** The least commit number and metadata version in, a stream of a ZIP file's bytes out. */
  public static final int BACKUP = 6;

  /** Nothing in, a member's free space and applied Raft index out. Any member answers. */
  public static final int DISK_REPORT = 7;

  /** A Raft index in, that entry's term and hash out. Any member answers. */
  public static final int ENTRY_DIGEST = 8;

  /** The caller's {@link MemberList} in, the member's own out. Any member answers. */
  public static final int EXCHANGE_ADDRESSES = 9;

  /** A {@link MemberChange} in, nothing out once it has committed. Only the leader answers. */
  public static final int CHANGE_MEMBERS = 10;

  /** Nothing in, one byte out, which is 1 if the member leads. */
  public static final int PING_LEADER = 11;

  /** The least commit number and a position in, a stream of the later commits out. */
  public static final int BACKUP_COMMITS = 12;

  /** A position in, one byte out, which is 1 if the Raft log leads to it. Any member answers. */
  public static final int HOLDS_COMMIT = 13;

  /** The first of the numbers that carry Raft's own messages. */
  public static final int FIRST_RAFT_METHOD = 20;

  private Methods() {}
}

package io.docfed.source.wire;

/** The RPC methods of a source node. */
public final class SourceMethods {
  public static final int STATUS = 100;

  /** Request: the snapshot, the shard's last commit in it, the bulk flag and a subquery. */
  public static final int SUBQUERY = 101;

  /** Request: the snapshot, the shard's last commit in it, and document changes. */
  public static final int PREPARE = 102;

  /** Request: a {@link LoadChunk}. */
  public static final int LOAD_CHUNK = 103;

  /** Request: the import id and the number of documents in its loads. */
  public static final int FINISH_IMPORT = 104;

  /** Request: the import id. */
  public static final int DISCARD_IMPORT = 105;

  /**
   * Request: a commit to wait for, and for a backup a snapshot. The first item of the stream is the
   * snapshot of the copy, and the others are chunks of a {@link DocumentEncoder}.
   */
  public static final int EXPORT = 106;

  /**
   * Request: the import id and a {@link GeneratedImport}. Each item is a count of documents, and
   * the last is an {@link ImportDigest}.
   */
  public static final int GENERATE_IMPORT = 107;

  /** A {@link #SUBQUERY} that a node also answers before it is ready, for another partition. */
  public static final int PARTITION_SUBQUERY = 110;

  /** Response: the names of the columns or properties whose data an {@link #EXPORT} lacks. */
  public static final int LIST_UNMAPPED_DATA = 112;

  /**
   * A {@link #PREPARE} of a large amendment. Request: the snapshot, the shard's last commit in it,
   * the document's id, and the shard's parts of the commit, whose chunks are in the log.
   */
  public static final int PREPARE_UPLOADED = 120;

  /**
   * Request: a commit to wait for. The stream is the byte count of an embedded store's files, and
   * then their {@link DirectoryTransfer}. The previous release sends an empty item instead of the
   * count.
   */
  public static final int COPY_FILES = 121;

  /** A {@link #SUBQUERY} to a managed source that also reads the rows that its views hide. */
  public static final int STORED_ROWS_SUBQUERY = 135;

  /**
   * A {@link #SUBQUERY} to a read-only source that returns each {@link IdConflict} instead of
   * failing. A count still fails.
   */
  public static final int CONFLICT_REPORTING_SUBQUERY = 149;

  /** Has the node read all files of its store, and stop if one is damaged. */
  public static final int VERIFY_FILES = 129;

  /** Request: the id of an import whose importer still runs. */
  public static final int RENEW_IMPORT = 136;

  /** A {@link #PREPARE} that only checks the changes, and saves and reserves nothing. */
  public static final int CHECK_CHANGES = 141;

  /**
   * Request: the id of a document whose large amendment the caller still means to commit. The call
   * gets no response, and lasts until the caller cancels it or disconnects.
   */
  public static final int LEASE_UPLOADED = 142;

  /**
   * Request: the import id of an edit's adoption, or nothing for the shard's first one. Response:
   * one byte, 0 if the node has found no rows for it.
   */
  public static final int HAS_ROWS_TO_ADOPT = 153;

  /**
   * Request: a snapshot, the shard's last commit in it, and the fragment indexes of collections.
   * Response: whether the store is verified against the other replicas, and its item count. It is
   * empty if the database is empty, lacks an import's rows, or is not the adopted one.
   */
  public static final int COUNT_ITEMS = 154;

  /**
   * Request: the snapshot, the shard's last commit in it, and a document change. Response: the
   * {@link io.docfed.model.change.UnmappedData} that the change would delete or update.
   */
  public static final int LIST_AFFECTED_DATA = 160;

  /**
   * Request: the snapshot, and the shard's last commit in it. Response: the store's {@link
   * io.docfed.model.change.WriteRule}s.
   */
  public static final int LIST_WRITE_RULES = 169;

  /** An {@link OwnerCall} to a replica of a live source's first shard. */
  public static final int CALL_OWNER_DATABASE = 181;

  /** Response: the last commit that a ready node has applied, once its store holds that durably. */
  public static final int SYNC_POSITION = 190;

  /**
   * Request: the snapshot, the shard's last commit in it, and a document change. Response: that
   * change with the values of the computed fields.
   */
  public static final int COMPUTE_VALUES = 176;

  private SourceMethods() {}

  /** Returns whether the method stages changes, or depends on the rows that they may have. */
  public static boolean isWrite(int method) {
    return switch (method) {
      case CALL_OWNER_DATABASE,
          PREPARE,
          PREPARE_UPLOADED,
          CHECK_CHANGES,
          COMPUTE_VALUES,
          LOAD_CHUNK,
          GENERATE_IMPORT,
          FINISH_IMPORT ->
          true;
      default -> false;
    };
  }
}

package io.docfed.store.mysql.binlog;

/** The events of MySQL's and MariaDB's binary logs, as far as capture tells them apart. */
public enum EventType {
  QUERY,
  STOP,
  ROTATE,
  FORMAT_DESCRIPTION,
  XID,
  TABLE_MAP,
  WRITE_ROWS,
  UPDATE_ROWS,
  DELETE_ROWS,
  PARTIAL_UPDATE_ROWS,
  XA_PREPARE,
  TRANSACTION_PAYLOAD,
  MYSQL_GTID,
  ANONYMOUS_GTID,
  MARIADB_GTID,

  /** A heartbeat, or a header that is sent again. It is not at the stream's offset. */
  UNPOSITIONED,

  /** It describes no change by itself. */
  INFORMATIONAL,

  /** An incident, LOAD DATA in statement format, or a type of a later version. */
  UNKNOWN;

  static EventType forCode(int code) {
    return switch (code) {
      case 2, 165 -> QUERY;
      case 3 -> STOP;
      case 4 -> ROTATE;
      case 15 -> FORMAT_DESCRIPTION;
      case 16 -> XID;
      case 19 -> TABLE_MAP;
      case 23, 30, 166, 169 -> WRITE_ROWS;
      case 24, 31, 167, 170 -> UPDATE_ROWS;
      case 25, 32, 168, 171 -> DELETE_ROWS;
      case 39 -> PARTIAL_UPDATE_ROWS;
      case 38 -> XA_PREPARE;
      case 40 -> TRANSACTION_PAYLOAD;
      case 33, 42 -> MYSQL_GTID;
      case 34 -> ANONYMOUS_GTID;
      case 162 -> MARIADB_GTID;
      case 27, 41, 164 -> UNPOSITIONED;
      case 5, 13, 14, 28, 29, 35, 36, 37, 160, 161, 163 -> INFORMATIONAL;
      default -> UNKNOWN;
    };
  }
}

package io.docfed.store.mysql.binlog;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import java.util.Comparator;

/** A byte of the binary log. The files of one server run differ only in a growing number. */
public record BinlogOffset(String fileName, long offset) implements Comparable<BinlogOffset> {
  private static final Comparator<BinlogOffset> ORDER =
      Comparator.<BinlogOffset>comparingInt(position -> position.fileName.length())
          .thenComparing(BinlogOffset::fileName)
          .thenComparingLong(BinlogOffset::offset);

  @Override
  public int compareTo(BinlogOffset other) {
    return ORDER.compare(this, other);
  }

  public boolean isBefore(BinlogOffset other) {
    return compareTo(other) < 0;
  }

  public void write(ByteWriter output) {
    output.writeString(fileName);
    output.writeVarLong(offset);
  }

  public static BinlogOffset read(ByteReader input) {
    return new BinlogOffset(input.readString(), input.readVarLong());
  }

  @Override
  public String toString() {
    return fileName + ":" + offset;
  }
}

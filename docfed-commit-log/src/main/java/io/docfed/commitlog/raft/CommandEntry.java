package io.docfed.commitlog.raft;

import io.docfed.commitlog.protocol.Command;
import io.docfed.commitlog.state.EntryTime;
import io.docfed.model.io.ByteReader;
import java.nio.ByteBuffer;

/** The content of a Raft entry that holds a command. */
record CommandEntry(EntryTime time, Command command) {
  /** Does not change the position of data. */
  static CommandEntry decode(ByteBuffer data) {
    byte[] bytes = new byte[data.remaining()];
    data.get(data.position(), bytes);
    ByteReader input = new ByteReader(bytes);
    return new CommandEntry(EntryTime.read(input), Command.read(input));
  }
}

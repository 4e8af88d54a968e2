package io.docfed.commitlog.simulation;

import io.docfed.commitlog.protocol.Command;
import io.docfed.commitlog.state.EntryTime;
import io.docfed.commitlog.state.KeyValueStore;
import io.docfed.commitlog.state.MemoryKeyValueStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** What survives a member's crash. The state machine's store loses its unflushed writes. */
final class SimulatedDisk {
  /** A Raft entry. The command is null in the first entry of a term. */
  record Entry(long term, EntryTime time, Command command) {}

  long term;
  SimulatedMember votedFor;
  final List<Entry> log = new ArrayList<>();
  private final List<List<KeyValueStore.Entry>> storeWrites = new ArrayList<>();

  SimulatedDisk copy() {
    SimulatedDisk copy = new SimulatedDisk();
    copy.term = term;
    copy.votedFor = votedFor;
    copy.log.addAll(log);
    copy.storeWrites.addAll(storeWrites);
    return copy;
  }

  KeyValueStore openStore(Random random) {
    storeWrites.subList(random.nextInt(storeWrites.size() + 1), storeWrites.size()).clear();
    KeyValueStore memory = new MemoryKeyValueStore();
    storeWrites.forEach(memory::write);
    return new KeyValueStore() {
      @Override
      public byte[] get(byte[] key) {
        return memory.get(key);
      }

      @Override
      public List<byte[]> scanKeys(byte[] from, byte[] to, boolean descending, int limit) {
        return memory.scanKeys(from, to, descending, limit);
      }

      @Override
      public void write(List<KeyValueStore.Entry> entries) {
        storeWrites.add(entries);
        memory.write(entries);
      }
    };
  }
}

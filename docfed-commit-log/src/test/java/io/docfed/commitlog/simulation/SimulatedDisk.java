package io.docfed.commitlog.simulation;

import io.docfed.commitlog.protocol.Command;
import io.docfed.commitlog.protocol.Membership;
import io.docfed.commitlog.state.EntryTime;
import io.docfed.storage.KeyValueStore;
import io.docfed.storage.MemoryKeyValueStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** What survives a member's crash. The state machine's store loses its unflushed writes. */
final class SimulatedDisk {
  /** A Raft entry, which has either a command or a membership. */
  record Entry(long term, EntryTime time, Command command, Membership membership) {}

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
    List<List<KeyValueStore.Entry>> survivingWrites = List.copyOf(storeWrites);
    storeWrites.clear();
    KeyValueStore store =
        new MemoryKeyValueStore() {
          @Override
          public synchronized void write(List<KeyValueStore.Entry> entries) {
            storeWrites.add(entries);
            super.write(entries);
          }
        };
    survivingWrites.forEach(store::write);
    return store;
  }
}

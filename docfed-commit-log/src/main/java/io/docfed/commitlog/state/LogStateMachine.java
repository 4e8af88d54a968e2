package io.docfed.commitlog.state;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.Hashing;
import io.docfed.commitlog.Decision;
import io.docfed.commitlog.protocol.Command;
import io.docfed.model.io.Codecs;
import io.docfed.storage.KeyValueStore;
import java.util.List;
import java.util.function.Consumer;

/**
 * Applies Raft entries in order. Every member reaches the same decisions from the same entries.
 *
 * <p>Commit numbers are consecutive except across a restore. They are independent of Raft indexes,
 * so one entry can commit a batch and an election commits nothing.
 */
public final class LogStateMachine {
  private final KeyValueStore store;
  private volatile Archive archive;

  public LogStateMachine(KeyValueStore store) {
    this.store = store;
    archive = new Archive(store, LogState.load(store));
  }

  /** Reads the state again, after the store's content was replaced. */
  public void reload() {
    archive = new Archive(store, LogState.load(store));
  }

  /** Returns a view as of the last entry applied. Any thread may call this. */
  public Archive getArchive() {
    return archive;
  }

  /** Applies the entry with the given Raft index in one write, and publishes the new state. */
  public Decision apply(long index, EntryTime time, Command command) {
    long appliedIndex = archive.getState().appliedIndex;
    checkArgument(index > appliedIndex, "index %s is not above %s", index, appliedIndex);
    Transition transition = new Transition(store, archive, index, time);
    Decision decision = transition.execute(command);
    archive = archive.advanceTo(transition.commit());
    return decision;
  }

  public ArchiveReplay createReplay() {
    return new ArchiveReplay(store, this);
  }

  /** Applies an edit of an {@link ArchiveReplay} as the next entry. */
  void applyReplay(long wallMillis, Consumer<Transition> edit) {
    LogState state = archive.getState();
    Transition transition =
        new Transition(
            store,
            archive,
            state.appliedIndex + 1,
            new EntryTime(state.logMillis, wallMillis, state.getHorizon()));
    edit.accept(transition);
    archive = archive.advanceTo(transition.commit());
  }

  /**
   * Makes a restored log a new history, which has no id yet and skips the commit numbers that may
   * have been issued since its backup.
   */
  public void openCommitGap() {
    LogState state = archive.getState().copy();
    long origin =
        Hashing.farmHashFingerprint64()
            .newHasher()
            .putBytes(Codecs.encode(state::write))
            .putBytes(Codecs.encode(state.identity::write))
            .hash()
            .asLong();
    state.identity = new LogIdentity(0, origin | 1);
    state.gaps = state.gaps.openAfter(state.position.number());
    store.write(
        List.of(
            new KeyValueStore.Entry(Table.STATE.getStartKey(), Codecs.encode(state::write)),
            new KeyValueStore.Entry(
                Table.IDENTITY.getStartKey(), Codecs.encode(state.identity::write))));
    archive = archive.advanceTo(state);
  }
}

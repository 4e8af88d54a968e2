package io.docfed.source.capture;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashBasedTable;
import io.docfed.source.capture.StreamEntry.ItemChange;
import io.docfed.source.capture.StreamEntry.Link;
import io.docfed.source.capture.StreamEntry.LinkChange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives each change of a joined item the identity that its header had at that point of the stream.
 *
 * <p>A <em>round</em> holds back some whole transactions, looks up their references, and emits a
 * barrier. Every change that a lookup has seen precedes that barrier, so undoing the entries from
 * the barrier backwards gives the state at each earlier entry. See journal/surrogate-keys.md. Does
 * no I/O of its own. For one thread.
 */
public final class JoinResolver {
  /** A joined collection. A row is as in {@link ItemChange}. */
  public interface Table {
    /** Returns the current identity of each of the references that a header has. */
    Map<String, String> readIdentities(Set<String> references);

    /** Passes the current items with one of the references to the consumer. */
    void readItems(Set<String> references, Consumer<@Nullable String[]> consumer);

    /** Returns the events of a change of an item whose header has the identity. */
    List<ChangeEvent> convertChange(String identity, ItemChange change);

    ChangeEvent deleteItems(String identity);
  }

  /** The state of one collection, at the entry that the backward pass has reached. */
  private static final class Lookup {
    final Set<String> itemReferences = new HashSet<>();
    final Set<String> linkedReferences = new HashSet<>();
    final Map<String, String> identities = new HashMap<>();

    /** By linked reference and item key: the rows that no later entry changes. */
    final HashBasedTable<String, String, ItemChange> stableItems = HashBasedTable.create();

    /** Likewise, for each other item that exists: the index of its next entry. */
    final HashBasedTable<String, String, Integer> nextEntryIndexes = HashBasedTable.create();

    /** By reference: the index of its next cascade, before which it may have unknown items. */
    final Map<String, Integer> nextCascadeIndexes = new HashMap<>();
  }

  /** The events of an entry, after which no commit may precede the entry at incompleteUntil. */
  private record Resolution(List<ChangeEvent> events, int incompleteUntil) {}

  private final Consumer<ChangeEvent> consumer;
  private final Consumer<String> barrierEmitter;
  private final long maxBytes;
  private final List<StreamEntry> entries = new ArrayList<>();
  private final Map<Table, Lookup> lookups = new HashMap<>();
  private long byteCount;

  /** The number of leading entries that form whole transactions. */
  private int committedCount;

  /** The number of leading entries that the current round resolves. */
  private int roundCount;

  /** Commits before this index are omitted, because the value of an item is still unknown there. */
  private int incompleteUntil;

  /** Null between rounds. */
  private @Nullable String token;

  private boolean hasReceivedToken;

  /** Holds at most about maxBytes, and throws a ContinuityException beyond that. */
  JoinResolver(Consumer<ChangeEvent> consumer, Consumer<String> barrierEmitter, long maxBytes) {
    this.consumer = consumer;
    this.barrierEmitter = barrierEmitter;
    this.maxBytes = maxBytes;
  }

  void addEntry(StreamEntry entry) {
    ChangeEvent event = entry instanceof StreamEntry.Event(ChangeEvent plain) ? plain : null;
    if (event instanceof ChangeEvent.Truncate) {
      throw new ContinuityException("a table of a source with a join was truncated");
    }
    if (event != null && entries.isEmpty()) {
      consumer.accept(event);
      return;
    }
    reserveBytes(entry);
    entries.add(entry);
    if (event instanceof ChangeEvent.Commit) {
      committedCount = entries.size();
      if (hasReceivedToken) {
        finishRound();
      }
    } else if (event instanceof ChangeEvent.Barrier(String received)) {
      hasReceivedToken |= received.equals(token);
    }
  }

  private void reserveBytes(StreamEntry entry) {
    byteCount += entry.estimateBytes();
    if (byteCount > maxBytes) {
      throw new ContinuityException(
          "the changes that wait for the identities of joined items exceed %d MiB"
              .formatted(maxBytes >> 20));
    }
  }

  boolean canStartRound() {
    return token == null && committedCount > 0;
  }

  /** Reads must already see the transactions of all entries. */
  void startRound() {
    roundCount = committedCount;
    for (StreamEntry entry : entries.subList(0, roundCount)) {
      if (entry instanceof ItemChange change) {
        getLookup(change.table()).itemReferences.add(requireNonNull(change.texts()[0]));
      } else if (entry instanceof LinkChange(Table table, _, Link after) && after != null) {
        getLookup(table).linkedReferences.add(after.reference());
      }
    }
    lookups.forEach(
        (table, lookup) -> {
          lookup.identities.putAll(table.readIdentities(lookup.itemReferences));
          table.readItems(
              lookup.linkedReferences,
              texts -> {
                ItemChange row = new ItemChange(table, ItemChange.Kind.INSERT, texts, Set.of());
                reserveBytes(row);
                lookup.stableItems.put(requireNonNull(texts[0]), requireNonNull(texts[1]), row);
              });
        });
    token = "join/" + UUID.randomUUID();
    barrierEmitter.accept(token);
  }

  private Lookup getLookup(Table table) {
    return lookups.computeIfAbsent(table, _ -> new Lookup());
  }

  private void finishRound() {
    Deque<Resolution> resolutions = new ArrayDeque<>();
    for (int index = entries.size() - 1; index >= 0; index--) {
      if (index < roundCount) {
        resolutions.addFirst(resolveEntry(entries.get(index)));
      }
      undoEntry(index);
    }
    int releasedCount = 0;
    for (Resolution resolution : resolutions) {
      releaseEntry(releasedCount++, resolution);
    }
    for (int end = findPlainTransactionsEnd(); releasedCount < end; releasedCount++) {
      releaseEntry(releasedCount, resolveEntry(entries.get(releasedCount)));
    }
    entries.subList(0, releasedCount).clear();
    committedCount -= releasedCount;
    incompleteUntil = Math.max(0, incompleteUntil - releasedCount);
    byteCount = entries.stream().mapToLong(StreamEntry::estimateBytes).sum();
    lookups.clear();
    token = null;
    hasReceivedToken = false;
  }

  /** The consumer can commit only between transactions, so a release ends there. */
  private int findPlainTransactionsEnd() {
    int end = roundCount;
    for (int index = roundCount;
        index < entries.size()
            && entries.get(index) instanceof StreamEntry.Event(ChangeEvent event);
        index++) {
      end = event instanceof ChangeEvent.Commit ? index + 1 : end;
    }
    return end;
  }

  private void releaseEntry(int index, Resolution resolution) {
    incompleteUntil = Math.max(incompleteUntil, resolution.incompleteUntil());
    for (ChangeEvent event : resolution.events()) {
      if (index >= incompleteUntil || !(event instanceof ChangeEvent.Commit)) {
        consumer.accept(event);
      }
    }
  }

  private Resolution resolveEntry(StreamEntry entry) {
    return switch (entry) {
      case StreamEntry.Event(ChangeEvent event) -> new Resolution(List.of(event), 0);
      case ItemChange change -> {
        String identity = getLookup(change.table()).identities.get(change.texts()[0]);
        // An item without a header belongs to no document.
        yield new Resolution(
            identity == null ? List.of() : change.table().convertChange(identity, change), 0);
      }
      case LinkChange change -> resolveLinkChange(change);
      case StreamEntry.Cascade _ -> new Resolution(List.of(), 0);
    };
  }

  /** The earlier identity loses its items, and the new one gets those that exist already. */
  private Resolution resolveLinkChange(LinkChange change) {
    Table table = change.table();
    List<ChangeEvent> events = new ArrayList<>();
    if (change.before() != null) {
      events.add(table.deleteItems(change.before().identity()));
    }
    Link link = change.after();
    if (link == null) {
      return new Resolution(events, 0);
    }
    Lookup lookup = getLookup(table);
    for (ItemChange row : lookup.stableItems.row(link.reference()).values()) {
      events.addAll(table.convertChange(link.identity(), row));
    }
    return new Resolution(
        events,
        lookup.nextEntryIndexes.row(link.reference()).values().stream()
            .reduce(lookup.nextCascadeIndexes.getOrDefault(link.reference(), 0), Math::max));
  }

  private void undoEntry(int index) {
    switch (entries.get(index)) {
      case StreamEntry.Event _ -> {}
      case StreamEntry.Cascade(Table table, String reference) ->
          getLookup(table).nextCascadeIndexes.put(reference, index);
      case LinkChange(Table table, Link before, Link after) -> {
        Map<String, String> identities = getLookup(table).identities;
        if (after != null) {
          identities.remove(after.reference());
        }
        if (before != null) {
          identities.put(before.reference(), before.identity());
        }
      }
      case ItemChange change -> {
        Lookup lookup = getLookup(change.table());
        String reference = requireNonNull(change.texts()[0]);
        String key = requireNonNull(change.texts()[1]);
        lookup.stableItems.remove(reference, key);
        if (change.kind() == ItemChange.Kind.INSERT
            || change.kind() == ItemChange.Kind.KEY_UPDATE) {
          lookup.nextEntryIndexes.remove(reference, key);
        } else if (lookup.linkedReferences.contains(reference)) {
          lookup.nextEntryIndexes.put(reference, key, index);
        }
      }
    }
  }
}

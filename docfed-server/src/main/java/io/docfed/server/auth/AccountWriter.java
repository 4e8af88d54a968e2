package io.docfed.server.auth;

import com.google.common.base.Throwables;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Commits the transactions that wait in this mediator as one update of the store, so that they do
 * not conflict with each other. Thread-safe. See journal/account-changes.md.
 */
final class AccountWriter {
  /** Every node holds the map in memory, and reads it whole after each change. */
  private static final long MAX_STORED_BYTES = 32 << 20;

  /** An update is one entry of the commit log. It takes no further transaction beyond this. */
  private static final long MAX_UPDATE_BYTES = 1 << 20;

  /** Reads the accounts, and puts its changes. It runs again after another mediator's update. */
  interface Transaction<T> {
    T run(Accounts accounts, Map<String, Optional<byte[]>> changes);
  }

  private record Request<T>(Transaction<T> transaction, CompletableFuture<T> result) {}

  private final AccountStore store;
  private final Function<Map<String, byte[]>, Accounts> decoder;
  private final List<Request<?>> queue = new ArrayList<>();
  private boolean isRunning;

  /** The decoder returns a new copy of the accounts that the entries hold. */
  AccountWriter(AccountStore store, Function<Map<String, byte[]>, Accounts> decoder) {
    this.store = store;
    this.decoder = decoder;
  }

  /** Returns the transaction's result once its changes are stored, or throws its refusal. */
  <T> T callTransaction(Transaction<T> transaction) {
    Request<T> request = new Request<>(transaction, new CompletableFuture<>());
    synchronized (this) {
      queue.add(request);
      if (!isRunning) {
        isRunning = true;
        Thread.startVirtualThread(this::drainQueue);
      }
    }
    try {
      return request.result().join();
    } catch (CompletionException e) {
      Throwables.throwIfUnchecked(Objects.requireNonNull(e.getCause()));
      throw e;
    }
  }

  private void drainQueue() {
    List<Request<?>> waiting = new ArrayList<>();
    while (takeQueued(waiting)) {
      List<Runnable> completions = new ArrayList<>();
      try {
        store.update(entries -> runBatch(waiting, entries, completions));
        completions.forEach(Runnable::run);
      } catch (RuntimeException | Error e) {
        waiting.forEach(request -> request.result().completeExceptionally(e));
      }
      waiting.removeIf(request -> request.result().isDone());
    }
  }

  /** Moves the queue to {@code waiting}. Returns false, and ends the run, if nothing waits. */
  private synchronized boolean takeQueued(List<Request<?>> waiting) {
    waiting.addAll(queue);
    queue.clear();
    isRunning = !waiting.isEmpty();
    return isRunning;
  }

  /** Runs the first requests in order. A refusal too counts only once the update has committed. */
  private Map<String, Optional<byte[]>> runBatch(
      List<Request<?>> requests, Map<String, byte[]> entries, List<Runnable> completions) {
    completions.clear();
    Batch batch = new Batch(entries, decoder.apply(entries));
    for (int i = 0; i < requests.size() && batch.updateBytes < MAX_UPDATE_BYTES; i++) {
      completions.add(batch.runRequest(requests.get(i)));
    }
    return batch.changes;
  }

  /** The stored entries with the changes of the transactions that have run. */
  private static final class Batch {
    private final Map<String, byte[]> entries;
    private final Accounts accounts;
    private final Map<String, Optional<byte[]>> changes = new HashMap<>();
    private long totalBytes;
    private long updateBytes;

    Batch(Map<String, byte[]> entries, Accounts accounts) {
      this.entries = entries;
      this.accounts = accounts;
      entries.forEach((key, value) -> totalBytes += measureEntry(key, value));
    }

    /** Returns the action that gives the request its outcome. */
    <T> Runnable runRequest(Request<T> request) {
      try {
        Map<String, Optional<byte[]>> ownChanges = new HashMap<>();
        T value = request.transaction().run(accounts, ownChanges);
        addChanges(ownChanges);
        return () -> request.result().complete(value);
      } catch (RuntimeException e) {
        return () -> request.result().completeExceptionally(e);
      }
    }

    /** A change that adds no bytes always passes, so that an oversized map can shrink. */
    private void addChanges(Map<String, Optional<byte[]>> newChanges) {
      long addedBytes = 0;
      for (Map.Entry<String, Optional<byte[]>> change : newChanges.entrySet()) {
        String key = change.getKey();
        Optional<byte[]> current = changes.getOrDefault(key, Optional.ofNullable(entries.get(key)));
        long newBytes = measureEntry(key, change.getValue().orElse(null));
        addedBytes += newBytes - measureEntry(key, current.orElse(null));
        updateBytes += key.length() + newBytes;
      }
      if (addedBytes > 0 && totalBytes + addedBytes > MAX_STORED_BYTES) {
        throw new DocfedException(
            ErrorCode.LIMIT_EXCEEDED,
            "the users and tokens would take %d bytes, and the limit is %d; delete some, or shorten their row filters"
                .formatted(totalBytes + addedBytes, MAX_STORED_BYTES));
      }
      totalBytes += addedBytes;
      changes.putAll(newChanges);
      newChanges.forEach((key, value) -> accounts.setEntry(key, value.orElse(null)));
    }

    private static long measureEntry(String key, byte @Nullable [] value) {
      return value == null ? 0 : key.length() + value.length;
    }
  }
}

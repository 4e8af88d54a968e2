package io.docfed.mediator.alert;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.commitlog.RecordStore;
import io.docfed.mediator.access.AccessPolicy;
import io.docfed.mediator.access.Role;
import io.docfed.model.Deadline;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an evaluator's matcher equal to the saved searches, under their owners' policies, and
 * within the memory limit of the environment.
 */
final class ActiveSearches implements AutoCloseable {
  /** A search without its query, and its entries in the maps. */
  private static final int BYTES_PER_SEARCH = 512;

  private static final int EDITS_PER_PAGE = 256;

  /** The policy is null while the owner has no access. */
  private static final class OwnerState {
    final Owner owner;
    final Map<String, SavedSearch> searchesByKey = new HashMap<>();
    final Map<String, Long> byteCountsByKey = new HashMap<>();
    long byteCount;
    @Nullable AccessPolicy policy;

    OwnerState(Owner owner) {
      this.owner = owner;
    }
  }

  private final AlertEvaluator.Environment environment;
  private final SearchMatcher matcher;
  private final InboxWriter inboxes;
  private final Runnable progressListener;
  private final Map<String, OwnerState> ownersByKey = new HashMap<>();
  private final Map<String, OwnerState> ownersBySearchKey = new HashMap<>();
  private long byteCount;
  private Owner.@Nullable Directory directory;

  ActiveSearches(
      AlertEvaluator.Environment environment,
      SearchMatcher matcher,
      InboxWriter inboxes,
      Runnable progressListener) {
    this.environment = environment;
    this.matcher = matcher;
    this.inboxes = inboxes;
    this.progressListener = progressListener;
  }

  Set<String> getOwnerKeys() {
    return ownersByKey.keySet();
  }

  /** Applies the edits and the policies that were acknowledged before commit position. */
  void refreshSearches(long position, Deadline deadline) {
    RecordStore records = environment.records();
    Map<String, byte[]> edits =
        AlertRecords.readAll(records, AlertRecords.EDIT_PREFIX, position, deadline);
    edits.keySet().forEach(inboxes::deleteRecord);
    if (!edits.isEmpty()) {
      // An edit's record is deleted only after a read of its search that includes it.
      records.synchronize(deadline);
    }
    if (directory == null) {
      AlertRecords.readPages(
          records,
          AlertRecords.SEARCH_PREFIX,
          position,
          deadline,
          page -> applyValues(page, position, deadline));
    } else {
      for (List<byte[]> page : Iterables.partition(edits.values(), EDITS_PER_PAGE)) {
        Map<String, byte @Nullable []> values = new LinkedHashMap<>();
        for (byte[] edit : page) {
          String key = new String(edit, UTF_8);
          values.put(key, records.readValue(key, deadline));
          progressListener.run();
        }
        applyValues(values, position, deadline);
      }
    }
    applyValues(Map.of(), position, deadline);
  }

  private void applyValues(
      Map<String, ? extends byte @Nullable []> values, long position, Deadline deadline) {
    // Accounts older than a search would take its owner for a deleted user.
    Owner.Directory previous = directory;
    Owner.Directory current = environment.directory().get();
    directory = current;
    if (!current.equals(previous)) {
      List.copyOf(ownersByKey.values()).forEach(state -> updatePolicy(state, position, deadline));
    }
    values.forEach((key, value) -> setSearch(key, value, position, deadline));
  }

  private void setSearch(String key, byte @Nullable [] value, long position, Deadline deadline) {
    progressListener.run();
    if (value == null) {
      removeSearch(key);
      return;
    }
    SavedSearch search = SavedSearch.decode(value);
    OwnerState state =
        ownersByKey.computeIfAbsent(search.owner().getKey(), _ -> new OwnerState(search.owner()));
    inboxes.initializePolicy(search.owner().getKey(), search.policyHash());
    boolean isNew = ownersBySearchKey.put(key, state) == null;
    state.searchesByKey.merge(key, search, (known, edited) -> known.withRole(edited.role()));
    if (!updatePolicy(state, position, deadline) && isNew) {
      compileSearch(state, key, position);
    }
  }

  private void removeSearch(String key) {
    OwnerState state = ownersBySearchKey.remove(key);
    if (state != null) {
      matcher.removeSearch(requireNonNull(state.searchesByKey.remove(key)));
      setByteCount(state, key, 0);
      if (state.searchesByKey.isEmpty()) {
        ownersByKey.remove(state.owner.getKey());
      }
    }
  }

  /** Returns whether it has compiled or removed all searches of the owner. */
  @CanIgnoreReturnValue
  private boolean updatePolicy(OwnerState state, long position, Deadline deadline) {
    Owner.Directory accounts = requireNonNull(directory);
    if (accounts.isDeleted(state.owner)) {
      for (String key : List.copyOf(state.searchesByKey.keySet())) {
        inboxes.deleteRecord(key);
        removeSearch(key);
      }
      inboxes.deleteInbox(state.owner.getKey(), deadline);
      return true;
    }
    Role role =
        Collections.max(state.searchesByKey.values(), Comparator.comparing(SavedSearch::time))
            .role();
    AccessPolicy policy = accounts.findPolicy(state.owner, role);
    if (policy != null && policy.equals(state.policy)) {
      return false;
    }
    state.policy = policy;
    String ownerKey = state.owner.getKey();
    // No policy has an even hash.
    if (inboxes.setPolicy(ownerKey, policy == null ? 2 : AlertRecords.hashPolicy(policy))
        && policy != null) {
      inboxes.addAlert(
          ownerKey,
          Alert.createResynchronization(
              "", position, environment.clock().instant(), "your policy has changed"));
    }
    List.copyOf(state.searchesByKey.keySet()).forEach(key -> compileSearch(state, key, position));
    return true;
  }

  private void compileSearch(OwnerState state, String key, long position) {
    progressListener.run();
    SavedSearch search = requireNonNull(state.searchesByKey.get(key));
    if (!search.hasQuery()) {
      return;
    }
    if (state.policy == null) {
      matcher.removeSearch(search);
    } else {
      String problem = matcher.putSearch(search, state.policy);
      if (problem != null) {
        reportSuspension(search, problem, position);
      }
    }
    setByteCount(
        state,
        key,
        BYTES_PER_SEARCH + search.encodedQuery().length + matcher.estimateBytes(search));
    while (byteCount > environment.searchMemory().getMaxBytes()) {
      suspendLargestSearch(position);
    }
  }

  /** Chooses the owner who uses the most memory, so that nobody can displace a smaller user. */
  private void suspendLargestSearch(long position) {
    OwnerState state =
        Collections.max(ownersByKey.values(), Comparator.comparingLong(owner -> owner.byteCount));
    String key =
        Collections.max(state.byteCountsByKey.entrySet(), Map.Entry.comparingByValue()).getKey();
    SavedSearch search = requireNonNull(state.searchesByKey.get(key));
    matcher.removeSearch(search);
    state.searchesByKey.put(key, search.withoutQuery());
    setByteCount(state, key, 0);
    reportSuspension(
        search,
        "the saved searches of all users exceed the mediator's memory for them, and yours are the largest; delete some, and save this one again",
        position);
  }

  private void reportSuspension(SavedSearch search, String reason, long position) {
    inboxes.addAlert(
        search.owner().getKey(),
        new Alert(
            Alert.Event.ERROR, search.id(), null, position, environment.clock().instant(), reason));
  }

  private void setByteCount(OwnerState state, String key, long searchBytes) {
    Long previous =
        searchBytes == 0
            ? state.byteCountsByKey.remove(key)
            : state.byteCountsByKey.put(key, searchBytes);
    long deltaBytes = searchBytes - (previous == null ? 0 : previous);
    state.byteCount += deltaBytes;
    byteCount += deltaBytes;
    environment.searchMemory().addUsedBytes(deltaBytes);
  }

  @Override
  public void close() {
    environment.searchMemory().addUsedBytes(-byteCount);
    byteCount = 0;
  }
}

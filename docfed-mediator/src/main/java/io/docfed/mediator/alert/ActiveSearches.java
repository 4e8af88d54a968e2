package io.docfed.mediator.alert;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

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

/** Keeps an evaluator's matcher equal to the saved searches, under their owners' policies. */
final class ActiveSearches {
  /** The policy is null while the owner has no access. */
  private static final class OwnerState {
    final Owner owner;
    final Map<String, SavedSearch> searchesByKey = new HashMap<>();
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
  private final Map<String, SavedSearch> searchesByKey = new HashMap<>();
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
    Owner.Directory previous = directory;
    Map<String, byte[]> edits =
        AlertRecords.readAll(records, AlertRecords.EDIT_PREFIX, position, deadline);
    edits.keySet().forEach(inboxes::deleteRecord);
    if (!edits.isEmpty()) {
      // An edit's record is deleted only after a read of its search that includes it.
      records.synchronize(deadline);
    }
    Map<String, byte @Nullable []> values = new LinkedHashMap<>();
    if (previous == null) {
      values.putAll(AlertRecords.readAll(records, AlertRecords.SEARCH_PREFIX, position, deadline));
    } else {
      for (byte[] edit : edits.values()) {
        String key = new String(edit, UTF_8);
        values.put(key, records.readValue(key, deadline));
        progressListener.run();
      }
    }
    // Accounts older than a search would take its owner for a deleted user.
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
    } else if (!searchesByKey.containsKey(key)) {
      SavedSearch search = SavedSearch.decode(value);
      OwnerState state =
          ownersByKey.computeIfAbsent(search.owner().getKey(), _ -> new OwnerState(search.owner()));
      inboxes.initializePolicy(search.owner().getKey(), search.policyHash());
      searchesByKey.put(key, search);
      state.searchesByKey.put(key, search);
      if (!updatePolicy(state, position, deadline)) {
        compileSearch(search, state.policy, position);
      }
    }
  }

  private void removeSearch(String key) {
    SavedSearch search = searchesByKey.remove(key);
    if (search != null) {
      matcher.removeSearch(search);
      OwnerState state = requireNonNull(ownersByKey.get(search.owner().getKey()));
      state.searchesByKey.remove(key);
      if (state.searchesByKey.isEmpty()) {
        ownersByKey.remove(search.owner().getKey());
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
    state.searchesByKey.values().forEach(search -> compileSearch(search, policy, position));
    return true;
  }

  private void compileSearch(SavedSearch search, @Nullable AccessPolicy policy, long position) {
    progressListener.run();
    if (policy == null) {
      matcher.removeSearch(search);
      return;
    }
    String problem = matcher.putSearch(search, policy);
    if (problem != null) {
      inboxes.addAlert(
          search.owner().getKey(),
          new Alert(
              Alert.Event.ERROR,
              search.id(),
              null,
              position,
              environment.clock().instant(),
              problem));
    }
  }
}

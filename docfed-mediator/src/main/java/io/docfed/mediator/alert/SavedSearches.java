package io.docfed.mediator.alert;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.docfed.commitlog.RecordStore;
import io.docfed.mediator.access.Role;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Saves, lists and deletes the searches of one owner at a time. Thread-safe. */
public final class SavedSearches {
  public static final int MAX_SEARCH_COUNT = 100;
  private static final int MAX_SEARCH_BYTES = 64 << 10;

  private final RecordStore records;
  private final Supplier<String> idGenerator;

  /** The generator returns hexadecimal texts that never repeat. */
  public SavedSearches(RecordStore records, Supplier<String> idGenerator) {
    this.records = records;
    this.idGenerator = idGenerator;
  }

  /** Returns every search that was saved and not deleted before the call, oldest first. */
  public List<SavedSearch> listSearches(Owner owner, Deadline deadline) {
    records.synchronize(deadline);
    return decodeSearches(owner, deadline);
  }

  private List<SavedSearch> decodeSearches(Owner owner, Deadline deadline) {
    return readSearches(owner.getKey(), deadline).values().stream()
        .map(SavedSearch::decode)
        .sorted(Comparator.comparing(SavedSearch::time))
        .toList();
  }

  /** Every commit after the call is evaluated against the search. Idempotent for one id. */
  public void saveSearch(SavedSearch search, Deadline deadline) {
    byte[] value = search.encode();
    if (value.length > MAX_SEARCH_BYTES) {
      throw new DocfedException(
          ErrorCode.LIMIT_EXCEEDED,
          "a saved search has at most %d bytes, but this one has %d"
              .formatted(MAX_SEARCH_BYTES, value.length));
    }
    var _ =
        editSearch(
            search.owner(), search.id(), stored -> stored.or(() -> Optional.of(value)), deadline);
  }

  /** Has the searches of an owner without an account evaluated under the policy of the role. */
  public void updateRole(Owner owner, Role role, Deadline deadline) {
    for (SavedSearch search : decodeSearches(owner, deadline).reversed()) {
      if (search.role() != role) {
        var _ =
            editSearch(
                owner,
                search.id(),
                stored -> stored.map(_ -> search.withRole(role).encode()),
                deadline);
      }
    }
  }

  /** Returns false if the owner had no such search. */
  public boolean deleteSearch(Owner owner, String searchId, Deadline deadline) {
    records.synchronize(deadline);
    return editSearch(owner, searchId, _ -> Optional.empty(), deadline);
  }

  /** Returns whether it has sent a write. The guard rejects a delayed copy of an earlier one. */
  private boolean editSearch(
      Owner owner, String searchId, UnaryOperator<Optional<byte[]>> edit, Deadline deadline) {
    String versionKey = AlertRecords.SEARCH_VERSION_PREFIX + owner.getKey();
    String searchKey = AlertRecords.getSearchKey(owner.getKey(), searchId);
    for (boolean hasWritten = false; ; hasWritten = true) {
      byte[] version = records.readValue(versionKey, deadline);
      Map<String, byte[]> searches = readSearches(owner.getKey(), deadline);
      byte[] stored = searches.get(searchKey);
      Optional<byte[]> value = edit.apply(Optional.ofNullable(stored));
      if (Arrays.equals(stored, value.orElse(null))) {
        return hasWritten;
      }
      if (stored == null && searches.size() >= MAX_SEARCH_COUNT) {
        throw new DocfedException(
            ErrorCode.LIMIT_EXCEEDED,
            "user %s already has %d saved searches; delete one first"
                .formatted(owner.name(), MAX_SEARCH_COUNT));
      }
      String nextVersion = idGenerator.get();
      Map<String, Optional<byte[]>> changes =
          Map.of(
              searchKey,
              value,
              versionKey,
              Optional.of(nextVersion.getBytes(UTF_8)),
              AlertRecords.EDIT_PREFIX + nextVersion,
              Optional.of(searchKey.getBytes(UTF_8)));
      if (records.tryWrite(versionKey, version, changes, deadline)) {
        return true;
      }
    }
  }

  private Map<String, byte[]> readSearches(String ownerKey, Deadline deadline) {
    return AlertRecords.readAll(records, AlertRecords.getSearchKey(ownerKey, ""), 0, deadline);
  }
}

package io.docfed.benchmark.history;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One line of a history. All times are microseconds on the recorder's monotonic clock, so the
 * nodes' clocks do not matter.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
@JsonSubTypes({
  @JsonSubTypes.Type(Event.Import.class),
  @JsonSubTypes.Type(Event.Amendment.class),
  @JsonSubTypes.Type(Event.StatusPoll.class),
  @JsonSubTypes.Type(Event.Read.class),
  @JsonSubTypes.Type(Event.DocumentHistory.class),
  @JsonSubTypes.Type(Event.LedgerWrite.class),
  @JsonSubTypes.Type(Event.LedgerRead.class),
  @JsonSubTypes.Type(Event.DatabaseState.class),
  @JsonSubTypes.Type(Event.Fault.class),
  @JsonSubTypes.Type(Event.OutageList.class)
})
public sealed interface Event {
  /** The value of a snapshot or version that a request or response does not state. */
  long ABSENT = -1;

  /** When the client sent the first byte, when it had the last one, and the node that it asked. */
  record Call(long start, long end, String endpoint) {}

  /** What a response said about an amendment. */
  enum Status {
    COMMITTED,
    ABORTED,
    PENDING,
    /** No response, or one that states no outcome. */
    UNKNOWN
  }

  /**
   * The response to an amendment or a status poll.
   *
   * @param unreachableSources the sources that the error names; null in an older history
   */
  record Outcome(
      Status status,
      long snapshot,
      long version,
      @Nullable String errorCode,
      @Nullable Set<String> unreachableSources) {
    Outcome(Status status, long snapshot, long version, @Nullable String errorCode) {
      this(status, snapshot, version, errorCode, Set.of());
    }
  }

  /** Dossiers that existed before the first request. */
  record Import(List<ObjectNode> documents) implements Event {}

  /** One attempt to commit {@code request}, the body of {@code POST /v1/amendments}. */
  record Amendment(Call call, ObjectNode request, Outcome outcome) implements Event {
    String getAmendmentId() {
      return request.path("amendment_id").asText();
    }
  }

  /** One {@code GET /v1/amendments/ID}. */
  record StatusPoll(Call call, String amendmentId, Outcome outcome) implements Event {}

  /**
   * One response of a query.
   *
   * @param counts the rows of an aggregate query, by group
   * @param hasViewHeaders whether it has rows although the mediator contacted no port
   */
  record Page(
      long snapshot,
      boolean complete,
      Set<String> unreachableSources,
      List<DocumentDigest> documents,
      List<Map.Entry<String, Long>> counts,
      boolean hasViewHeaders) {}

  /**
   * One query with all its pages.
   *
   * @param errorCode why the query ended before its last page, or null if it did not
   * @param isFinal whether all faults had ended, so that the query had to succeed
   * @param unreachableSources the sources that the error names; null in an older history
   */
  record Read(
      Call call,
      Search search,
      boolean allowPartial,
      long requestedSnapshot,
      List<Page> pages,
      @Nullable String errorCode,
      boolean isFinal,
      @Nullable Set<String> unreachableSources)
      implements Event {
    Read(
        Call call,
        Search search,
        boolean allowPartial,
        long requestedSnapshot,
        List<Page> pages,
        @Nullable String errorCode,
        boolean isFinal) {
      this(call, search, allowPartial, requestedSnapshot, pages, errorCode, isFinal, Set.of());
    }
  }

  /**
   * The history of a dossier, read when every amendment has its final outcome.
   *
   * @param amendmentIds newest first
   */
  record DocumentHistory(Call call, long id, List<String> amendmentIds, @Nullable String errorCode)
      implements Event {}

  /**
   * An owner's transaction or an officer's amendment. The writer is a {@link Ledger}'s name, or
   * {@link Ledger#OFFICER}.
   */
  record LedgerWrite(Call call, long id, String writer, long sequence, Status status)
      implements Event {}

  /** One {@link Ledger} of one dossier. */
  record LedgerState(int rowCount, long ownerSequence, long balance, long officerSequence) {}

  /**
   * A search for all ledger dossiers.
   *
   * @param maxLagMicros how long before the call an owner's commit may be, and still be absent
   * @param states by dossier and ledger
   */
  record LedgerRead(
      Call call,
      long snapshot,
      long maxLagMicros,
      Map<Long, Map<String, LedgerState>> states,
      @Nullable String errorCode,
      boolean isFinal)
      implements Event {}

  /** What the owners' databases hold after all writes, and their leftover prepared transactions. */
  record DatabaseState(
      long timeMicros, Map<Long, Map<String, LedgerState>> states, List<String> problems)
      implements Event {}

  /**
   * One injected fault.
   *
   * @param stoppedSources sources of which no process ran at any time from start to end
   */
  record Fault(long start, long end, String kind, List<String> nodes, Set<String> stoppedSources)
      implements Event {}

  /**
   * A period in which a component may be unavailable.
   *
   * @param component the name of a source, or one of this record's constants
   */
  record Outage(long start, long end, String component) {
    public static final String COMMIT_LOG = "commit-log";
    public static final String MEDIATOR = "mediator";
    public static final String AUDIT_LOG = "audit-log";
  }

  /** All outages of a run. In a history without this event, anything may be down at any time. */
  record OutageList(List<Outage> outages) implements Event {}
}

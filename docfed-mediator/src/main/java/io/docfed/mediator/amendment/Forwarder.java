package io.docfed.mediator.amendment;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.hash.Hashing;
import io.docfed.mediator.access.AccessPolicy;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.access.Role;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import io.docfed.model.value.Values;
import io.docfed.rpc.Peer;
import io.docfed.rpc.TrafficClass;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sends the amendments of a contended document to the one mediator that owns it, where they join
 * one queue. Ownership only saves retries: the log's conflict check keeps any disagreement safe.
 */
final class Forwarder implements AutoCloseable {
  static final int METHOD = 200;

  private static final Duration CONTENTION_MEMORY = Duration.ofSeconds(10);
  private static final Duration CUT_OFF_MEMORY = Duration.ofSeconds(60);
  private static final Duration FORWARD_TIMEOUT = Duration.ofSeconds(60);
  private static final int MAX_CONTENDED_DOCUMENTS = 10_000;

  /** A request as its first mediator received it, with an epoch from before its arrival. */
  record ForwardedRequest(byte[] body, Principal principal, long epoch) {
    byte[] encode() {
      ByteWriter output = new ByteWriter();
      output.writeByteArray(body);
      output.writeString(principal.name());
      output.writeString(principal.role().name());
      Values.write(output, principal.policy().rowFilter());
      Codecs.writeList(
          output, principal.policy().hiddenFields(), (name, target) -> target.writeString(name));
      Codecs.writeList(
          output, principal.policy().trustedRules(), (name, target) -> target.writeString(name));
      output.writeVarLong(epoch);
      return output.toByteArray();
    }

    static ForwardedRequest decode(byte[] bytes) {
      ByteReader input = new ByteReader(bytes);
      return new ForwardedRequest(
          input.readByteArray(),
          new Principal(
              input.readString(),
              Role.valueOf(input.readString()),
              new AccessPolicy(
                  (String) Values.read(input),
                  Set.copyOf(Codecs.readList(input, ByteReader::readString)),
                  Set.copyOf(Codecs.readList(input, ByteReader::readString)))),
          input.readVarLong());
    }
  }

  private final String ownName;
  private final List<Peer> otherMediators;
  private final Cache<DocumentId, Boolean> contended =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MAX_CONTENDED_DOCUMENTS)
          .expireAfterAccess(CONTENTION_MEMORY)
          .build();

  /** The mediators that have recently failed to reach a source. */
  private final Cache<Peer, Boolean> cutOffOwners =
      Caffeine.newBuilder().executor(Runnable::run).expireAfterWrite(CUT_OFF_MEMORY).build();

  Forwarder(String ownName, List<Peer> otherMediators) {
    this.ownName = ownName;
    this.otherMediators = otherMediators;
  }

  void recordConflict(DocumentId id) {
    contended.put(id, true);
  }

  /**
   * Returns the owner's outcome, or null if this mediator is to run the request itself. It does so
   * too if an abort has fenced the owner's copy, since that abort may precede the request, and if
   * the owner reaches no source, since the fault may be its own link.
   */
  @Nullable AmendmentOutcome forward(Peer owner, ForwardedRequest request) {
    try {
      AmendmentOutcome outcome =
          decodeOutcome(
              owner.call(
                  TrafficClass.INTERACTIVE,
                  METHOD,
                  request.encode(),
                  Deadline.after(FORWARD_TIMEOUT)));
      ErrorCode refusal =
          outcome instanceof AmendmentOutcome.Aborted(DocfedException error)
              ? requireNonNull(error).getCode()
              : null;
      if (refusal == ErrorCode.SOURCE_UNREACHABLE) {
        cutOffOwners.put(owner, true);
        return null;
      }
      return refusal == ErrorCode.COMMIT_LOG_UNAVAILABLE ? null : outcome;
    } catch (DocfedException _) {
      // The owner's copy commits at most once with this one, and a refusal here aborts both.
      return null;
    }
  }

  /**
   * Returns the owner by rendezvous hashing over the available mediators, or null if it is this one
   * or the document is not contended.
   */
  @Nullable Peer findOwner(DocumentId id) {
    if (contended.getIfPresent(id) == null) {
      return null;
    }
    Peer owner = null;
    long bestScore = computeScore(ownName, id);
    for (Peer peer : otherMediators) {
      long score = computeScore(peer.getNode().name(), id);
      if (score > bestScore && peer.isAvailable() && cutOffOwners.getIfPresent(peer) == null) {
        owner = peer;
        bestScore = score;
      }
    }
    return owner;
  }

  private static long computeScore(String mediatorName, DocumentId id) {
    return Hashing.farmHashFingerprint64().hashUnencodedChars(mediatorName + "/" + id).asLong();
  }

  static byte[] encodeOutcome(AmendmentOutcome outcome) {
    ByteWriter output = new ByteWriter();
    output.writeVarLong(outcome instanceof AmendmentOutcome.Committed(long number) ? number : 0);
    if (outcome instanceof AmendmentOutcome.Aborted aborted) {
      DocfedException error = requireNonNull(aborted.error());
      output.writeString(error.getCode().name());
      output.writeString(error.getMessage());
      Codecs.writeList(
          output, error.getUnreachableSources(), (name, target) -> target.writeString(name));
    }
    return output.toByteArray();
  }

  private static AmendmentOutcome decodeOutcome(byte[] bytes) {
    ByteReader input = new ByteReader(bytes);
    long number = input.readVarLong();
    if (input.getRemaining() == 0) {
      return number == 0 ? new AmendmentOutcome.Pending() : new AmendmentOutcome.Committed(number);
    }
    return new AmendmentOutcome.Aborted(
        new DocfedException(
            ErrorCode.valueOf(input.readString()),
            input.readString(),
            Codecs.readList(input, ByteReader::readString),
            null));
  }

  @Override
  public void close() {
    otherMediators.forEach(Peer::close);
  }
}

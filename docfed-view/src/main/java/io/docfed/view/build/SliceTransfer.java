package io.docfed.view.build;

import static java.util.Objects.requireNonNull;

import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.id.IdRange;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.value.Values;
import io.docfed.rpc.Peer;
import io.docfed.rpc.ResponseStream;
import io.docfed.rpc.Routes;
import io.docfed.rpc.ServerCall;
import io.docfed.rpc.TrafficClass;
import io.docfed.source.wire.DirectoryReceiver;
import io.docfed.source.wire.DirectorySender;
import io.docfed.storage.DurableFiles;
import io.docfed.view.storage.StoredView;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Both sides of copying slices between the replicas of a view, as files. Thread-safe. */
public final class SliceTransfer {
  private static final Logger LOG = LoggerFactory.getLogger(SliceTransfer.class);

  /** Request: a view's name and fingerprint. Response: its slices, and the ranges being built. */
  private static final int LIST_METHOD = 301;

  /** Request: a view's name and a slice's. The stream is a {@link DirectorySender}'s offer. */
  private static final int COPY_METHOD = 302;

  private static final Duration LIST_TIMEOUT = Duration.ofSeconds(2);

  /** A range that a peer holds as the named slice, or is building if the name is null. */
  record PeerSlice(Peer peer, IdRange range, @Nullable String sliceName) {}

  private final List<Peer> peers;
  private volatile List<Peer> donors = List.of();

  SliceTransfer(List<Peer> peers) {
    this.peers = peers;
  }

  void setDonors(List<Peer> nodes) {
    donors = nodes;
  }

  boolean hasPeers() {
    return !peers.isEmpty() || !donors.isEmpty();
  }

  /** Serves the slices of {@code views}, by name, to the other replicas. */
  public static void addRoutes(
      Routes routes, Map<String, StoredView> views, BuildScheduler scheduler) {
    routes.addBlocking(
        LIST_METHOD,
        call -> {
          ByteReader input = new ByteReader(call.getPayload());
          StoredView view = views.get(input.readString());
          long fingerprint = input.readSignedVarLong();
          ByteWriter output = new ByteWriter();
          if (view != null) {
            // In this order, a build that ends meanwhile is listed at least once.
            scheduler
                .listRunningRanges(view, fingerprint)
                .forEach(range -> writeOffer(output, range, null));
            view.listSlices().stream()
                .filter(slice -> slice.getDescriptor().fingerprint() == fingerprint)
                .forEach(slice -> writeOffer(output, slice.getRange(), slice.getName()));
          }
          return output.toByteArray();
        });
    DirectorySender sender = new DirectorySender();
    sender.addRoutes(routes);
    routes.addStream(
        COPY_METHOD,
        call -> {
          ByteReader input = new ByteReader(call.getPayload());
          sendSlice(
              sender, requireNonNull(views.get(input.readString())), input.readString(), call);
        });
  }

  private static void writeOffer(ByteWriter output, IdRange range, @Nullable String sliceName) {
    range.write(output);
    Values.write(output, sliceName);
  }

  private static void sendSlice(
      DirectorySender sender, StoredView view, String sliceName, ServerCall call)
      throws IOException, InterruptedException {
    Path links = view.createSlicePath();
    try {
      if (view.listSlices().stream()
          .noneMatch(slice -> slice.getName().equals(sliceName) && slice.tryLinkFiles(links))) {
        throw new DocfedException(
            ErrorCode.NOT_FOUND, "slice " + sliceName + " has been discarded");
      }
      sender.offerFiles(links, call);
    } finally {
      DurableFiles.deleteDirectory(links);
    }
  }

  /** Asks all peers concurrently. One that does not answer offers nothing. */
  List<PeerSlice> listOffers(String viewName, long fingerprint) {
    ByteWriter request = new ByteWriter();
    request.writeString(viewName);
    request.writeSignedVarLong(fingerprint);
    return Stream.concat(peers.stream(), donors.stream())
        .map(
            peer ->
                CompletableFuture.supplyAsync(
                    () -> listOffers(peer, request.toByteArray()), Thread::startVirtualThread))
        .toList()
        .stream()
        .flatMap(offers -> offers.join().stream())
        .toList();
  }

  private static List<PeerSlice> listOffers(Peer peer, byte[] request) {
    List<PeerSlice> offers = new ArrayList<>();
    try {
      ByteReader input =
          new ByteReader(
              peer.call(
                  TrafficClass.INTERACTIVE, LIST_METHOD, request, Deadline.after(LIST_TIMEOUT)));
      while (input.getRemaining() > 0) {
        offers.add(new PeerSlice(peer, IdRange.read(input), (String) Values.read(input)));
      }
    } catch (DocfedException e) {
      LOG.debug("{} offers no slices", peer.getNode().name(), e);
    }
    return offers;
  }

  /** Writes the offered slice's files durably into a new directory. */
  static void copyFiles(String viewName, PeerSlice offer, Path directory, Deadline deadline)
      throws IOException, InterruptedException {
    ByteWriter request = new ByteWriter();
    request.writeString(viewName);
    request.writeString(requireNonNull(offer.sliceName()));
    try (ResponseStream stream =
        offer.peer().openStream(TrafficClass.BULK, COPY_METHOD, request.toByteArray(), deadline)) {
      new DirectoryReceiver(offer.peer(), stream, deadline)
          .receiveFiles(directory, _ -> {}, _ -> {});
    }
  }
}

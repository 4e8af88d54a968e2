package io.docfed.view.node;

import io.docfed.model.Deadline;
import io.docfed.model.id.IdRange;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import io.docfed.rpc.Peer;
import io.docfed.rpc.TrafficClass;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The views of one mediator or view node.
 *
 * @param isReady whether the stored slices have been opened and have caught up with the log
 * @param layout null until the node has received it
 * @param readyTime how long the host has been ready
 * @param coveredRangesByView what the slices answer for, also outside the node's part of the layout
 */
public record ViewHostStatus(
    boolean isReady,
    @Nullable ViewLayout layout,
    List<ViewStatus> views,
    Duration readyTime,
    Map<String, List<IdRange>> coveredRangesByView) {
  /** The RPC method, which takes no request. */
  static final int METHOD = 300;

  public static ViewHostStatus fetch(Peer peer, Deadline deadline) {
    ByteReader input =
        new ByteReader(peer.call(TrafficClass.INTERACTIVE, METHOD, new byte[0], deadline));
    return new ViewHostStatus(
        input.readBoolean(),
        input.readBoolean() ? ViewLayout.read(input) : null,
        Codecs.readList(input, ViewStatus::read),
        Duration.ofMillis(input.readVarLong()),
        Codecs.readMap(input, _ -> Codecs.readList(input, IdRange::read)));
  }

  public Optional<ViewStatus> findView(String name) {
    return views.stream().filter(view -> view.name().equals(name)).findFirst();
  }

  /** Returns none unless the host is ready, and its slices of the view have the fingerprint. */
  List<IdRange> listCoveredRanges(String viewName, long fingerprint) {
    return isReady
            && findView(viewName).filter(view -> view.fingerprint() == fingerprint).isPresent()
        ? coveredRangesByView.getOrDefault(viewName, List.of())
        : List.of();
  }

  void write(ByteWriter output) {
    output.writeBoolean(isReady);
    output.writeBoolean(layout != null);
    if (layout != null) {
      layout.write(output);
    }
    Codecs.writeList(output, views, ViewStatus::write);
    output.writeVarLong(readyTime.toMillis());
    Codecs.writeMap(
        output,
        coveredRangesByView,
        (_, ranges) -> Codecs.writeList(output, ranges, IdRange::write));
  }
}

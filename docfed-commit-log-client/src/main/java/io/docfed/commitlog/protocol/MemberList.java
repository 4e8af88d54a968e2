package io.docfed.commitlog.protocol;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import io.docfed.rpc.Topology;
import java.util.List;

/**
 * A membership with addresses.
 *
 * @param nodes the members whose address the sender knows
 */
public record MemberList(Membership membership, List<Topology.Node> nodes) {
  /** Returns no nodes while the membership changes, or an address is unknown. */
  public List<Topology.Node> listSettledNodes() {
    return membership.isChanging() || nodes.size() != membership.voters().size()
        ? List.of()
        : nodes;
  }

  public void write(ByteWriter output) {
    membership.write(output);
    Codecs.writeList(
        output,
        nodes,
        (node, _) -> {
          output.writeString(node.name());
          output.writeString(node.host());
          output.writeVarLong(node.port());
        });
  }

  public static MemberList read(ByteReader input) {
    return new MemberList(Membership.read(input), Codecs.readList(input, MemberList::readNode));
  }

  private static Topology.Node readNode(ByteReader input) {
    return new Topology.Node(
        input.readString(),
        Topology.Role.COMMIT_LOG,
        null,
        0,
        input.readString(),
        input.readVarInt());
  }
}

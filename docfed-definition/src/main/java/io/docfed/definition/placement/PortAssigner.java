package io.docfed.definition.placement;

import io.docfed.rpc.Topology;
import java.util.stream.IntStream;

/** The ports on which a machine's nodes accept calls. */
public interface PortAssigner {
  /** Returns the ports that a node of the role may use, in order of preference. */
  IntStream listPorts(Topology.Role role);
}

package io.docfed.source.node.definition;

import io.docfed.definition.NodeDefinition;
import io.docfed.rpc.Routes;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import io.docfed.source.wire.SourceMethods;
import java.io.Closeable;
import java.io.IOException;
import java.util.Optional;

/** Starts what runs beside a source node, such as a live source's capture. */
public interface Companion {
  /** A started companion. */
  interface Session extends Closeable {
    /** Adds its handler of {@link SourceMethods#CALL_OWNER_DATABASE}. */
    void addRoutes(Routes routes);

    /** Continues under a version that only moves the replicas of other sources. */
    void adoptTopology(Topology topology) throws IOException;
  }

  /** Returns empty if the node needs none. The caller closes the transport after the session. */
  Optional<? extends Session> start(NodeDefinition definition, Transport transport)
      throws IOException;
}

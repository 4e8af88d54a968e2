package io.docfed.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.docfed.definition.StoredJson;
import io.docfed.definition.placement.AgentReport;
import io.docfed.model.Deadline;
import io.docfed.rpc.Peer;
import io.docfed.rpc.Topology;
import io.docfed.rpc.TrafficClass;
import java.util.List;

/** The calls that a machine's agent answers. */
public final class AgentCalls {
  /** Takes nothing, and returns an {@link AgentReport} as JSON. */
  public static final int REPORT_METHOD = 410;

  /** Takes nothing, and returns the machine's certificate as PEM text. */
  public static final int READ_CERTIFICATE_METHOD = 411;

  /** Takes a certificate for the machine's present key, as PEM text. */
  public static final int INSTALL_CERTIFICATE_METHOD = 412;

  /**
   * Takes nothing, and returns the commit log's members as JSON, or none unless the agent has just
   * read the log.
   */
  public static final int LIST_LOG_NODES_METHOD = 413;

  private AgentCalls() {}

  public static List<Topology.Node> listLogNodes(Peer agent, Deadline deadline) {
    return StoredJson.decode(
            agent.call(TrafficClass.INTERACTIVE, LIST_LOG_NODES_METHOD, new byte[0], deadline),
            Topology.class)
        .nodes();
  }

  public static AgentReport fetchReport(Peer agent, Deadline deadline) {
    return StoredJson.decode(
        agent.call(TrafficClass.INTERACTIVE, REPORT_METHOD, new byte[0], deadline),
        AgentReport.class);
  }

  public static String readCertificate(Peer agent, Deadline deadline) {
    return new String(
        agent.call(TrafficClass.INTERACTIVE, READ_CERTIFICATE_METHOD, new byte[0], deadline),
        UTF_8);
  }

  public static void installCertificate(Peer agent, String certificate, Deadline deadline) {
    var _ =
        agent.call(
            TrafficClass.INTERACTIVE,
            INSTALL_CERTIFICATE_METHOD,
            certificate.getBytes(UTF_8),
            deadline);
  }
}

package io.docfed.definition.placement;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.docfed.rpc.Topology;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What the agent of a machine says about it.
 *
 * @param controlling whether it runs the controller, and reaches the commit log
 * @param rolloutNumber the rollout that the agent itself has restarted for
 * @param featureLevel the highest that the agent's release supports
 * @param directoryNames the nodes that have files here, also those that it does not run
 * @param strayNodes former nodes that have a process or files here, and are not listed as retired,
 *     as on a machine that has returned with an old disk. Empty below {@link
 *     io.docfed.commitlog.FeatureLevel#RELEASE_0_4}
 * @param deletedNames the deletable nodes that have neither a process nor files here
 * @param problems what it or its controller cannot do now
 */
public record AgentReport(
    boolean controlling,
    String release,
    long rolloutNumber,
    int featureLevel,
    long freeBytes,
    Map<String, LocalNode> nodesByName,
    List<String> directoryNames,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Topology.Node> strayNodes,
    List<String> deletedNames,
    List<String> problems) {

  /** A node that the agent runs, with the rollout and the feature level of its process. */
  public record LocalNode(long byteCount, long rolloutNumber, int featureLevel) {}

  public AgentReport withController(boolean isControlling, List<String> controllerProblems) {
    return new AgentReport(
        isControlling,
        release,
        rolloutNumber,
        featureLevel,
        freeBytes,
        nodesByName,
        directoryNames,
        strayNodes,
        deletedNames,
        Stream.concat(problems.stream(), controllerProblems.stream()).toList());
  }
}

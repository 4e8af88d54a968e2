package io.docfed.source.node.definition;

import io.docfed.definition.ClusterDefinition;
import io.docfed.definition.NodeDefinition;
import io.docfed.definition.change.Vote;
import io.docfed.definition.host.DefinitionHost;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.rpc.ServerCall;
import io.docfed.source.node.SourceNode;
import java.nio.file.Path;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers a source node's requests for a vote, and keeps the validation of the last proposal.
 * Thread-safe.
 */
final class ProposalVoter implements AutoCloseable {
  private final DefinitionHost host;
  private final String nodeName;
  private final Path directory;
  private final Supplier<@Nullable SourceNode> runningNode;
  private final BiFunction<ShardValidation, Deadline, Vote> addedNodeVoter;
  private @Nullable ShardValidation validation;

  /**
   * {@code addedNodeVoter} votes on a proposal that adds this node, once its database has passed.
   */
  ProposalVoter(
      DefinitionHost host,
      String nodeName,
      Path directory,
      Supplier<@Nullable SourceNode> runningNode,
      BiFunction<ShardValidation, Deadline, Vote> addedNodeVoter) {
    this.host = host;
    this.nodeName = nodeName;
    this.directory = directory;
    this.runningNode = runningNode;
    this.addedNodeVoter = addedNodeVoter;
  }

  Vote vote(@Nullable NodeDefinition active, ServerCall call) {
    ClusterDefinition proposal = ClusterDefinition.decode(call.getPayload());
    if (active == null || active.getVersion() < proposal.version() - 1) {
      host.wakeUp();
      return new Vote.Unreachable("it has not read the active definition yet");
    }
    if (active.getVersion() >= proposal.version()) {
      return new Vote.Refused("another change was applied meanwhile");
    }
    try {
      ShardValidation checks = getValidation(active, proposal);
      checks.checkDatabase(call.getDeadline());
      return active.runsNode(nodeName)
          ? checks.vote(runningNode.get(), call.getDeadline())
          : addedNodeVoter.apply(checks, call.getDeadline());
    } catch (DocfedException e) {
      return switch (e.getCode()) {
        case SOURCE_ERROR, INVALID_REQUEST -> new Vote.Refused(e.getMessage());
        default -> new Vote.Unreachable(e.getMessage());
      };
    }
  }

  private synchronized ShardValidation getValidation(
      NodeDefinition active, ClusterDefinition proposal) {
    if (validation == null || !validation.getProposed().definition().equals(proposal)) {
      close();
      validation =
          new ShardValidation(
              active,
              host.resolve(proposal),
              nodeName,
              directory,
              host.bindTransport(active.getVersion(), 0));
    }
    return validation;
  }

  @Override
  public synchronized void close() {
    if (validation != null) {
      validation.close();
      validation = null;
    }
  }
}

package io.docfed.commitlog.raft;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import io.docfed.commitlog.protocol.MemberList;
import io.docfed.rpc.Topology;
import io.docfed.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last committed members that a node of this machine has seen, as lines of a name and an
 * address. It lies outside the nodes' directories, so it outlasts both an edit of the cluster file
 * and the loss of a member's disk. No vote or read depends on it. See journal/log-membership.md.
 */
public record MemberFile(Path path) {
  private static final Logger LOG = LoggerFactory.getLogger(MemberFile.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** Returns the file beside the cluster file in clusterDirectory. */
  public static MemberFile locate(Path clusterDirectory) {
    return new MemberFile(clusterDirectory.resolve("log-members"));
  }

  /** Returns no nodes if the file is absent. */
  public List<Topology.Node> readNodes() throws IOException {
    List<Topology.Node> nodes = new ArrayList<>();
    for (String line : Files.isReadable(path) ? Files.readAllLines(path) : List.<String>of()) {
      try {
        List<String> words = Splitter.on(' ').splitToList(line);
        HostAndPort address = HostAndPort.fromString(words.getLast());
        nodes.add(
            new Topology.Node(
                words.getFirst(),
                Topology.Role.COMMIT_LOG,
                null,
                0,
                address.getHost(),
                address.getPort()));
      } catch (IllegalArgumentException | IllegalStateException e) {
        throw new IOException(
            "%s has the line \"%s\", expected NAME HOST:PORT; delete the file"
                .formatted(path, line),
            e);
      }
    }
    return nodes;
  }

  /** Writes each committed membership of a member that has caught up, until it is interrupted. */
  void recordMembers(MemberDirectory directory) {
    List<Topology.Node> written = List.of();
    while (!Thread.currentThread().isInterrupted()) {
      MemberList members = directory.findCommittedMembers();
      if (members != null
          && members.nodes().size() == members.membership().voters().size()
          && !members.nodes().equals(written)) {
        written = members.nodes();
        writeNodes(written);
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  private void writeNodes(List<Topology.Node> nodes) {
    try {
      if (!readNodes().equals(nodes)) {
        DurableFiles.writeString(
            path,
            nodes.stream()
                .map(
                    node ->
                        node.name() + " " + HostAndPort.fromParts(node.host(), node.port()) + "\n")
                .collect(Collectors.joining()));
      }
    } catch (IOException e) {
      LOG.info("Cannot record the members in {}: {}", path, e.toString());
    }
  }
}

package io.docfed.commitlog.raft;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import io.docfed.commitlog.client.MemberRecord;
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
 * A record of the members, as lines of a name and an address. A member's lies beside the cluster
 * file if it can, and so outlasts both an edit of that file and the loss of the member's directory.
 */
public record MemberFile(Path path) implements MemberRecord {
  private static final Logger LOG = LoggerFactory.getLogger(MemberFile.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** Returns the file in the directory of a cluster file, or of a node. */
  public static MemberFile locate(Path directory) {
    return new MemberFile(directory.resolve("log-members"));
  }

  @Override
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
          && !members.listSettledNodes().isEmpty()
          && !members.nodes().equals(written)) {
        written = members.nodes();
        writeNodes(written);
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  @Override
  public void writeNodes(List<Topology.Node> nodes) {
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

package io.docfed.peers;

import io.docfed.benchmark.check.AmendmentJournal;
import io.docfed.benchmark.check.ReferenceEvaluator;
import io.docfed.benchmark.customs.CustomsGenerator;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The connections of one measurement to a loaded OpenSearch. */
final class OpenSearchPeer implements PeerDriver.Amendments, Closeable {
  private static final int WRITER_COUNT = 32;

  private final int port;
  private final CustomsGenerator data;
  private final AmendmentJournal journal;
  private final OpenSearchPipeline pipeline;
  private final List<OpenSearchConnection> connections = new ArrayList<>();
  private final List<PeerDriver.Writer> writers;

  /** {@code journalFile} must be the same in every measurement since the load. */
  OpenSearchPeer(int port, CustomsGenerator data, Path journalFile) throws IOException {
    this.port = port;
    this.data = data;
    journal = new AmendmentJournal(data, journalFile);
    pipeline = new OpenSearchPipeline(data, journal);
    writers =
        createConnections(WRITER_COUNT)
            .<PeerDriver.Writer>map(
                connection -> random -> pipeline.sendAmendment(connection, random))
            .toList();
  }

  List<PeerDriver.Client> createClients(int clientCount) {
    return createConnections(clientCount)
        .<PeerDriver.Client>map(connection -> new OpenSearchClient(connection, data))
        .toList();
  }

  @Override
  public List<PeerDriver.Writer> listWriters() {
    return writers;
  }

  @Override
  public ReferenceEvaluator flushAmendments() throws IOException {
    return pipeline.flushAmendments(connections.getFirst());
  }

  private Stream<OpenSearchConnection> createConnections(int connectionCount) {
    List<OpenSearchConnection> created =
        Stream.generate(() -> new OpenSearchConnection(port, PeerDriver.TIMEOUT))
            .limit(connectionCount)
            .toList();
    connections.addAll(created);
    return created.stream();
  }

  @Override
  public void close() throws IOException {
    connections.forEach(OpenSearchConnection::close);
    journal.close();
  }
}

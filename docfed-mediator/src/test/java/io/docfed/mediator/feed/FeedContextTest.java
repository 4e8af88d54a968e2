package io.docfed.mediator.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.LogHead;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.client.InMemoryCommitLogs;
import io.docfed.definition.ClusterDefinition;
import io.docfed.definition.ClusterFiles;
import io.docfed.mediator.amendment.EarlierFederations;
import io.docfed.mediator.amendment.PastVisibility;
import io.docfed.mediator.live.LiveSources;
import io.docfed.mediator.read.DocumentReaderFactory;
import io.docfed.model.catalog.Federation;
import io.docfed.model.config.FederationLoader;
import io.docfed.rpc.Topology;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class FeedContextTest {
  private static final String FEDERATION =
      "{document: orders, identity: {id: BIGINT}, fields: {%s: VARCHAR}, sources: {shop: {view: SELECT * FROM orders, store: {type: postgresql}, read_only: %s}}}";

  private static Commit.DefinitionChange createChange(
      long version, String fieldName, boolean isReadOnly) {
    String text = FEDERATION.formatted(fieldName, isReadOnly);
    Topology topology =
        new Topology(
            List.of(new Topology.Node("shop", Topology.Role.SOURCE, "shop", 0, "127.0.0.1", 1)));
    ClusterFiles files = new ClusterFiles(text, FederationLoader.parse(text), topology);
    return new Commit.DefinitionChange(
        LogPosition.createUnverified(10 * version),
        Instant.EPOCH,
        version,
        ClusterDefinition.createInitial(files, Instant.EPOCH).encode());
  }

  @Test
  void comparesVersionsThatTheKnownHeadLacks() {
    List<Commit.DefinitionChange> changes =
        List.of(
            createChange(2, "note", true),
            createChange(3, "note", true),
            createChange(4, "remark", true),
            createChange(5, "remark", false));
    Federation federation = FederationLoader.parse(FEDERATION.formatted("note", false));
    try (CommitLog emptyLog = InMemoryCommitLogs.create(federation)) {
      LogHead staleHead = emptyLog.getKnownHead();
      CommitLog log =
          Reflection.newProxy(
              CommitLog.class,
              (_, method, arguments) ->
                  method.getName().equals("readDefinition")
                      ? changes.get(Math.toIntExact((Long) arguments[0]) - 2)
                      : staleHead);
      FeedContext feed =
          new FeedContext(
              federation,
              log,
              Reflection.newProxy(DocumentReaderFactory.class, (_, _, _) -> null),
              new LiveSources(federation, emptyLog),
              new EarlierFederations(log),
              new PastVisibility(federation, log, new EarlierFederations(log)));

      assertThat(changes.subList(1, 4))
          .map(feed::changesDocuments)
          .containsExactly(false, true, true);
    }
  }
}

package io.docfed.systemtests.live;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.docfed.model.catalog.Federation;
import io.docfed.model.config.FederationLoader;
import io.docfed.source.capture.CaptureProvider;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import java.util.List;
import org.junit.jupiter.api.AutoClose;

/** A server for each test, and one live source of its table {@code orders (id, v)}. */
abstract class LiveSourceFixture {
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: VARCHAR}
      fields: {v: VARCHAR}
      sources: {shop: {view: SELECT * FROM orders, mode: live, store: {type: postgresql}}}""";

  @AutoClose final OrderDatabases databases = OrderDatabases.start();
  final ObjectNode definition = (ObjectNode) new YAMLMapper().readTree(FEDERATION);
  final ObjectNode options =
      Json.MAPPER.valueToTree(databases.getServer().getStoreOptions("postgres"));

  LiveSourceFixture() throws Exception {
    definition.withObject("/sources/shop/store").set("options", options);
  }

  void executeSql(String sql) throws Exception {
    databases.execute("postgres", sql);
  }

  List<String> checkSource() {
    Federation federation = FederationLoader.parse(definition.toString());
    return CaptureProvider.forSource(federation.getSchema(), federation.getSources().getFirst())
        .checkPrerequisites(false);
  }

  LocalFederation startFederation() throws Exception {
    return LocalFederation.start(definition, List.of(), 1);
  }

  /** Returns the column v of the first answer for current data. */
  List<String> queryValues(LocalFederation federation, String sql) {
    return new LiveCluster(databases, federation)
        .awaitAnswer(LiveCluster.createCurrentQuery(sql))
        .getColumn("v");
  }
}

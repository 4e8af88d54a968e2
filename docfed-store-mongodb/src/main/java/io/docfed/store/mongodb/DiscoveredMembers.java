package io.docfed.store.mongodb;

import com.mongodb.ConnectionString;
import com.mongodb.ServerAddress;
import com.mongodb.connection.ClusterConnectionMode;
import com.mongodb.connection.ClusterDescription;
import com.mongodb.connection.ClusterSettings;
import com.mongodb.connection.ServerDescription;
import com.mongodb.event.ClusterDescriptionChangedEvent;
import com.mongodb.event.ClusterListener;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Passes the members of a replica set that one client has discovered to the process's next client
 * for the same URL. A managed store is reopened during a failover, when the URL's hosts may be
 * down.
 */
final class DiscoveredMembers implements ClusterListener {
  private static final Map<String, ServerDescription> LAST_PRIMARY_BY_URL =
      new ConcurrentHashMap<>();

  private final String urlText;

  private DiscoveredMembers(String urlText) {
    this.urlText = urlText;
  }

  /** Adds the known members to the seeds, unless those come from DNS, and records new members. */
  static void configureSeeds(ConnectionString url, ClusterSettings.Builder settings) {
    if (url.isSrvProtocol()) {
      return;
    }
    settings.addClusterListener(new DiscoveredMembers(url.getConnectionString()));
    ServerDescription primary = LAST_PRIMARY_BY_URL.get(url.getConnectionString());
    if (primary != null) {
      // The name excludes a former member that has joined another replica set.
      settings
          .requiredReplicaSetName(primary.getSetName())
          .hosts(
              Stream.of(url.getHosts(), primary.getHosts(), primary.getPassives())
                  .flatMap(Collection::stream)
                  .map(ServerAddress::new)
                  .distinct()
                  .toList());
    }
  }

  @Override
  public void clusterDescriptionChanged(ClusterDescriptionChangedEvent event) {
    ClusterDescription cluster = event.getNewDescription();
    if (cluster.getConnectionMode() == ClusterConnectionMode.MULTIPLE) {
      cluster.getServerDescriptions().stream()
          .filter(server -> server.isReplicaSetMember() && server.isPrimary())
          .forEach(primary -> LAST_PRIMARY_BY_URL.put(urlText, primary));
    }
  }
}

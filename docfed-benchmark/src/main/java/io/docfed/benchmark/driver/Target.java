package io.docfed.benchmark.driver;

import io.docfed.benchmark.owner.OwnerDatabases;
import io.docfed.benchmark.report.CpuMeter;
import java.net.URI;
import java.util.List;

/**
 * The cluster under test.
 *
 * @param mediators base URLs, such as {@code http://127.0.0.1:8080}. An https URL is checked with
 *     the default {@link javax.net.ssl.SSLContext}
 * @param tokens assigned to the connections round-robin, so that each can be a different user
 */
public record Target(
    List<URI> mediators, List<String> tokens, CpuMeter cpuMeter, OwnerDatabases owners) {
  /** Describes a cluster without live sources. */
  public Target(List<URI> mediators, List<String> tokens, CpuMeter cpuMeter) {
    this(mediators, tokens, cpuMeter, OwnerDatabases.NONE);
  }

  public Target {
    if (mediators.isEmpty() || tokens.isEmpty()) {
      throw new IllegalArgumentException(
          "the benchmark needs at least one mediator and one token, but has %d and %d"
              .formatted(mediators.size(), tokens.size()));
    }
    for (URI mediator : mediators) {
      if (!String.valueOf(mediator.getScheme()).matches("https?")
          || mediator.getHost() == null
          || mediator.getPort() < 0) {
        throw new IllegalArgumentException(
            "expected a mediator URL of the form http[s]://HOST:PORT, but got " + mediator);
      }
    }
  }

  public boolean hasLiveSources() {
    return !owners.getSourceNames().isEmpty();
  }

  URI getMediator(int clientIndex) {
    return mediators.get(clientIndex % mediators.size());
  }

  String getAuthorization(int clientIndex) {
    return "Bearer " + tokens.get(clientIndex % tokens.size());
  }
}

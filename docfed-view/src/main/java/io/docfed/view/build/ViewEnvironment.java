package io.docfed.view.build;

import io.docfed.commitlog.CommitLog;
import io.docfed.mediator.amendment.VersionOverlay;
import io.docfed.model.catalog.Federation;
import io.docfed.source.client.SourceClient;

/** What views need from the rest of the cluster. The caller owns the clients. */
public record ViewEnvironment(Federation federation, SourceClient sources, CommitLog log) {
  public ViewEnvironment {
    sources =
        federation.listLiveSources().isEmpty()
            ? sources
            : VersionOverlay.wrap(federation, sources, log);
  }
}

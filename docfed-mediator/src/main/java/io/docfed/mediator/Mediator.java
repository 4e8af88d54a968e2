package io.docfed.mediator;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.docfed.commitlog.CommitLog;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.admission.AdmissionController;
import io.docfed.mediator.alert.CommitMatcher;
import io.docfed.mediator.amendment.AmendmentCoordinator;
import io.docfed.mediator.amendment.AmendmentService;
import io.docfed.mediator.amendment.ChangeFormat;
import io.docfed.mediator.amendment.ChangeWriter;
import io.docfed.mediator.amendment.EarlierFederations;
import io.docfed.mediator.amendment.PastVisibility;
import io.docfed.mediator.amendment.TransactionCoordinator;
import io.docfed.mediator.amendment.VersionOverlay;
import io.docfed.mediator.cache.RingStore;
import io.docfed.mediator.feed.FeedContext;
import io.docfed.mediator.live.DocumentLookup;
import io.docfed.mediator.live.LiveSources;
import io.docfed.mediator.load.Importer;
import io.docfed.mediator.load.RereadableInput;
import io.docfed.mediator.query.EarlyReadPolicy;
import io.docfed.mediator.query.FilterCompiler;
import io.docfed.mediator.query.QueryEngine;
import io.docfed.mediator.query.QueryService;
import io.docfed.mediator.read.QueryContext;
import io.docfed.mediator.search.FederatedReaderFactory;
import io.docfed.mediator.search.ViewAccess;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.rpc.Routes;
import io.docfed.source.client.ShardWriter;
import io.docfed.source.client.SourceClient;
import io.docfed.source.client.VersionFloor;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/** The query and amendment services over a commit log and sources, without any client protocol. */
public final class Mediator implements AutoCloseable {
  private final Federation federation;
  private final CommitLog commitLog;
  private final Sources sources;
  private final SourceClient reader;
  private final Path temporaryDirectory;
  private final RingStore cacheStore;
  private final FederatedReaderFactory readers;
  private final LiveSources liveSources;
  private final QueryService engine;

  private final FeedContext feed;
  private final FilterCompiler filters;
  private final AmendmentCoordinator amendments;

  /** The two sides of the connection to the sources, and the views that answer instead of them. */
  public record Sources(SourceClient reader, ShardWriter writer, ViewAccess views) {}

  /**
   * The settings of the services.
   *
   * @param cursorKey protects cursors. It is secret, and the same on all mediators of a cluster
   * @param temporaryDirectory holds spilled sorts and the like. Its content is deleted at start
   * @param cacheStore holds the document cache, and may outlive this mediator
   */
  public record Settings(
      byte[] cursorKey,
      Path temporaryDirectory,
      RingStore cacheStore,
      EarlyReadPolicy.Mode earlyReads) {}

  /** The caller keeps the ownership of commitLog and sources, and closes them after this. */
  public Mediator(
      Federation federation,
      CommitLog commitLog,
      Sources sources,
      AmendmentCoordinator.Peers peers,
      Settings settings)
      throws IOException {
    this.federation = federation;
    this.commitLog = commitLog;
    cacheStore = settings.cacheStore();
    this.sources = sources;

    temporaryDirectory = Files.createDirectories(settings.temporaryDirectory());
    MoreFiles.deleteDirectoryContents(temporaryDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    reader = VersionOverlay.wrap(federation, sources.reader(), commitLog);
    readers =
        new FederatedReaderFactory(
            federation,
            reader,
            sources.views(),
            snapshot -> VersionFloor.find(commitLog, snapshot),
            settings.cacheStore());
    liveSources = new LiveSources(federation, commitLog);
    EarlierFederations earlierFederations = new EarlierFederations(commitLog);
    PastVisibility pastVisibility = new PastVisibility(federation, commitLog, earlierFederations);
    engine =
        new QueryEngine(
            federation.getSchema(),
            pastVisibility.guardReaders(liveSources.guardReaders(readers)),
            EarlyReadPolicy.wrap(liveSources, federation, settings.earlyReads()),
            settings.cursorKey(),
            temporaryDirectory);

    feed =
        new FeedContext(
            federation, commitLog, readers, liveSources, earlierFederations, pastVisibility);
    filters = new FilterCompiler(federation.getSchema(), readers, temporaryDirectory);
    amendments =
        new AmendmentCoordinator(
            federation,
            liveSources.guardClient(reader),
            sources.writer(),
            commitLog,
            peers,
            sources.views()::predictLocation,
            DocumentLookup.create(liveSources, engine));
  }

  /**
   * Plans with the statistics of an earlier version, which reads the same rows, until they are
   * refreshed.
   */
  public void inheritStatistics(Mediator previous) {
    readers.inheritStatistics(previous.readers);
  }

  public Federation getFederation() {
    return federation;
  }

  public CommitLog commitLog() {
    return commitLog;
  }

  public RingStore getCacheStore() {
    return cacheStore;
  }

  public QueryService getQueries() {
    return engine;
  }

  public AmendmentService getAmendments() {
    return amendments;
  }

  public TransactionCoordinator getTransactions() {
    return amendments.getTransactions();
  }

  public FeedContext getFeedContext() {
    return feed;
  }

  /** See {@link AmendmentCoordinator#createChangeWriter}. */
  public ChangeWriter createChangeWriter(
      Principal principal, ChangeFormat format, QueryContext limits) {
    return amendments.createChangeWriter(principal, format, limits);
  }

  /** Returns a matcher without searches. */
  public CommitMatcher createMatcher() {
    return new CommitMatcher(feed, filters);
  }

  /** See {@link AmendmentCoordinator#createDryRun}. */
  public AmendmentService createDryRunAmendments() {
    return AmendmentCoordinator.createDryRun(
        federation, liveSources.guardClient(reader), commitLog, sources.views()::predictLocation);
  }

  /** Returns the input of an import, which takes the ownership of source. */
  public RereadableInput createImportInput(InputStream source) throws IOException {
    return new RereadableInput(source, temporaryDirectory);
  }

  /** Returns an importer for one import. */
  public Importer createImporter(Deadline deadline, Consumer<String> progress) {
    Importer importer =
        new Importer(
            federation,
            sources.reader(),
            sources.writer(),
            commitLog,
            temporaryDirectory,
            deadline,
            progress);
    importer.setViews(sources.views()::beginImport);
    return importer;
  }

  /** Returns what this mediator serves to other mediators. */
  public Routes createPeerRoutes(AdmissionController admission) {
    Routes routes = new Routes();
    amendments.addRoutes(routes, admission);

    return routes;
  }

  @Override
  public void close() {

    amendments.close();
  }
}

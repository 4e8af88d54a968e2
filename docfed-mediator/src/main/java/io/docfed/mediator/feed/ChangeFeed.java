package io.docfed.mediator.feed;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonGenerator;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.CommitsExpiredException;
import io.docfed.commitlog.LogDivergedException;
import io.docfed.commitlog.LogHead;
import io.docfed.mediator.access.AccessPolicy;
import io.docfed.mediator.amendment.ChangeWriter;
import io.docfed.mediator.amendment.FreshnessJson;
import io.docfed.mediator.read.QueryContext;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.planner.sql.DocumentAccess;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Pages through the log's commits under a user's policy. Thread-safe. */
public final class ChangeFeed {
  /** A request stops skipping hidden commits after this time, and returns its position. */
  private static final Duration MAX_SKIP_TIME = Duration.ofSeconds(1);

  /**
   * One page.
   *
   * @param after the snapshot after which it begins, or null for the newest
   * @param limit the page ends with the commit that reaches this number of documents
   * @param timeout how long to wait if no commit follows
   */
  public record Request(@Nullable Long after, int limit, Duration timeout) {}

  /** Frees and reclaims the request's slot around a wait for the next commit. */
  public interface Waiter {
    CommitBatch readSuspended(Supplier<CommitBatch> read);
  }

  private final FeedContext feed;
  private final CommitLog log;

  public ChangeFeed(FeedContext feed) {
    this.feed = feed;
    log = feed.log();
  }

  /** Writes {@code {"commits", "next_after", "has_more"}}, and returns {@code next_after}. */
  public long writePage(
      Request request,
      AccessPolicy policy,
      ChangeWriter writer,
      Waiter waiter,
      OutputStream output,
      QueryContext context)
      throws IOException {
    DocumentAccess access = feed.compileAccess(policy);
    Deadline deadline = context.getDeadline();
    Deadline waitDeadline = Deadline.after(request.timeout());
    Deadline skipDeadline = Deadline.after(MAX_SKIP_TIME);
    LogHead head = log.readHead(deadline);
    long headNumber = head.position().number();
    long position = requireNonNullElse(request.after(), headNumber);
    if (position > headNumber) {
      throw createRestartError("the log ends at commit " + headNumber, position);
    }
    FeedPage page = null;
    while ((page == null || page.isEmpty())
        && (!waitDeadline.isExpired() || (position < headNumber && !skipDeadline.isExpired()))) {
      long after = position;
      CommitBatch batch =
          (after < headNumber
                  ? readBatch(after, deadline)
                  : waiter.readSuspended(() -> readBatch(after, deadline)))
              .limitDocuments(request.limit());
      var _ = context.getGovernor().admitWork(context);
      page = new FeedPage(feed, access, batch, headNumber, context);
      position = batch.endNumber();
    }
    JsonGenerator json = ChangeWriter.createGenerator(output);
    json.writeStartObject();
    json.writeArrayFieldStart("commits");
    if (page != null) {
      page.writeCommits(json, writer);
    }
    json.writeEndArray();
    json.writeNumberField("next_after", position);
    json.writeBooleanField("has_more", position < headNumber);
    Federation federation = feed.federation();
    if (federation.hasReadOnlySource()) {
      json.writeObjectField(
          "unversioned_sources",
          federation.getSources().stream().filter(Source::readOnly).map(Source::name).toList());
    }
    if (!federation.listLiveSources().isEmpty() && position >= headNumber) {
      FreshnessJson.writeFields(json, federation.listLiveSources(), head.mirrors());
    }
    json.writeEndObject();
    json.flush();
    return position;
  }

  private CommitBatch readBatch(long after, Deadline deadline) {
    try {
      return CommitBatch.read(log, after, deadline);
    } catch (CommitsExpiredException e) {
      throw createRestartError(
          "the changes of live sources have expired up to commit " + e.getOldestPosition(), after);
    } catch (LogDivergedException _) {
      throw createRestartError("the cluster was restored from a backup that precedes it", after);
    }
  }

  private static DocfedException createRestartError(String reason, long after) {
    return new DocfedException(
        ErrorCode.SNAPSHOT_EXPIRED,
        "the feed cannot continue after %d: %s; query the documents again, and continue after that answer's snapshot"
            .formatted(after, reason));
  }
}

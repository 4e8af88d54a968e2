package io.docfed.server.auth;

import io.docfed.commitlog.CommitLog;
import io.docfed.model.Deadline;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Keeps the accounts in the commit log's replicated map. */
public final class CommitLogAccountStore implements AccountStore {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final CommitLog commitLog;

  public CommitLogAccountStore(CommitLog commitLog) {
    this.commitLog = commitLog;
  }

  @Override
  public Map<String, byte[]> readAll() {
    return commitLog.readMetadata(Deadline.after(TIMEOUT));
  }

  @Override
  public void update(Function<Map<String, byte[]>, Map<String, Optional<byte[]>>> editor) {
    commitLog.updateMetadata(editor, Deadline.after(TIMEOUT));
  }

  @Override
  public void put(String key, byte @Nullable [] value) {
    commitLog.putMetadata(key, value, Deadline.after(TIMEOUT));
  }
}

package io.docfed.source.node.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.source.node.definition.StoredMapping;
import io.docfed.source.node.lifecycle.ReplicaContext;
import io.docfed.source.node.storage.ShardData;
import io.docfed.source.version.JournalUpdate;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The names of the federation's sources, in a managed database's journal. They reveal a source that
 * was added after a backup, even if no commit has changed it together with another.
 */
public final class KnownSources {
  private static final String JOURNAL_KEY = "known-sources";

  private final ReplicaContext context;
  private volatile String names;
  private @Nullable String writtenNames;

  public KnownSources(ReplicaContext context, Federation federation) {
    this.context = context;
    names = formatNames(federation);
  }

  /** Adopts a later definition, for which the store need not reopen. Any thread may call this. */
  public void setFederation(Federation federation) {
    names = formatNames(federation);
  }

  private static String formatNames(Federation federation) {
    return federation.getSources().stream().map(Source::name).collect(Collectors.joining("\n"));
  }

  /** Must be called when the store was opened again, since it may be another copy. */
  public void forgetWrite() {
    writtenNames = null;
  }

  public void writeIfChanged() {
    String current = names;
    if (StoredMapping.hasManagedDatabase(context.shard()) && !current.equals(writtenNames)) {
      JournalUpdate update =
          new JournalUpdate(Map.of(JOURNAL_KEY, current.getBytes(UTF_8)), List.of());
      context.storage().run(data -> data.versions.writeJournal(update));
      writtenNames = current;
    }
  }

  static List<String> read(ShardData data) {
    return Splitter.on('\n')
        .omitEmptyStrings()
        .splitToList(Objects.requireNonNullElse(data.readJournalText(JOURNAL_KEY), ""));
  }
}

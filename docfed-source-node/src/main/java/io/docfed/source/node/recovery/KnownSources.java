package io.docfed.source.node.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.source.node.storage.ShardData;
import io.docfed.source.version.JournalUpdate;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * The names of the federation's sources, in a managed database's journal. They reveal a source that
 * was added after a backup, even if no commit has changed it together with another.
 */
public final class KnownSources {
  private static final String JOURNAL_KEY = "known-sources";

  private KnownSources() {}

  public static void write(ShardData data, Federation federation) {
    String names =
        federation.getSources().stream().map(Source::name).collect(Collectors.joining("\n"));
    if (!names.equals(data.readJournalText(JOURNAL_KEY))) {
      data.versions.writeJournal(
          new JournalUpdate(Map.of(JOURNAL_KEY, names.getBytes(UTF_8)), List.of()));
    }
  }

  static List<String> read(ShardData data) {
    return Splitter.on('\n')
        .omitEmptyStrings()
        .splitToList(Objects.requireNonNullElse(data.readJournalText(JOURNAL_KEY), ""));
  }
}

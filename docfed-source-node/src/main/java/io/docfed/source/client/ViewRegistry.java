package io.docfed.source.client;

import com.google.common.hash.Hashing;
import io.docfed.commitlog.CommitLog;
import io.docfed.model.Deadline;
import io.docfed.model.OutdatedMediatorException;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.schema.Schema;
import io.docfed.source.wire.SourceViews;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The commit log's record of the sources that a federation began with, and of the views in use. A
 * mediator whose federation file lacks such a view would omit rows, or erase values when it amends.
 */
public final class ViewRegistry {
  private static final Logger LOG = LoggerFactory.getLogger(ViewRegistry.class);
  private static final String INITIAL_SOURCES_KEY = CommitLog.WRITE_ONCE_PREFIX + "initial-sources";

  private static final String ADOPTION_PREFIX = CommitLog.WRITE_ONCE_PREFIX + "adopted/";

  /** Each definition has its own key, so a delayed write cannot replace a wider one. */
  private static final String VIEWS_PREFIX = CommitLog.WRITE_ONCE_PREFIX + "views/";

  private ViewRegistry() {}

  /** Returns the initial sources' names, which the first caller's federation determines. */
  public static List<String> resolveInitialSources(
      CommitLog log, Federation federation, Map<String, byte[]> metadata, Deadline deadline) {
    if (metadata.containsKey(INITIAL_SOURCES_KEY)) {
      return listInitialSources(metadata);
    }
    String ownNames =
        federation.getSources().stream().map(Source::name).collect(Collectors.joining("\n"));
    log.putMetadata(INITIAL_SOURCES_KEY, ownNames.getBytes(StandardCharsets.UTF_8), deadline);
    return listInitialSources(log.readMetadata(deadline));
  }

  /** Returns the initial sources' names, or none before {@link #resolveInitialSources}. */
  public static List<String> listInitialSources(Map<String, byte[]> metadata) {
    return new String(
            metadata.getOrDefault(INITIAL_SOURCES_KEY, new byte[0]), StandardCharsets.UTF_8)
        .lines()
        .toList();
  }

  /** Stops every mediator whose federation file does not cover the views. */
  public static void registerViews(CommitLog log, SourceViews views, Deadline deadline) {
    byte[] encoded = views.encode();
    log.putMetadata(VIEWS_PREFIX + Hashing.sha256().hashBytes(encoded), encoded, deadline);
  }

  /** Returns the source's widest registered views that {@code schema} can express, or null. */
  public static @Nullable SourceViews findViews(
      Schema schema, Source source, Map<String, byte[]> metadata) {
    return streamDecodedViews(schema, source, metadata)
        .reduce((left, right) -> left.coversViews(right) ? left : right)
        .orElse(null);
  }

  /** Returns all registered views of the source that {@code schema} can express. */
  public static Stream<SourceViews> streamDecodedViews(
      Schema schema, Source source, Map<String, byte[]> metadata) {
    return streamSourceViews(source, metadata)
        .flatMap(encoded -> Stream.ofNullable(SourceViews.decode(schema, encoded)));
  }

  /** Makes every read of the log's head fail while {@link #checkAllAreKnown} does. */
  public static void installCheck(CommitLog log, Federation federation) {
    AtomicReference<String> loggedMessage = new AtomicReference<>("");
    log.setMetadataCheck(
        metadata -> {
          try {
            checkAllAreKnown(federation, metadata);
          } catch (OutdatedMediatorException e) {
            String message = String.valueOf(e.getMessage());
            if (!message.equals(loggedMessage.getAndSet(message))) {
              LOG.warn("The configuration contradicts the commit log: {}", message);
            }
            throw e;
          }
        });
  }

  /**
   * Throws SOURCE_UNREACHABLE unless the federation agrees with all views, ranges and definitions
   * in the log's metadata.
   */
  public static void checkAllAreKnown(Federation federation, Map<String, byte[]> metadata) {
    // The views can be decoded only with the field types that encoded them.
    DefinitionRegistry.checkAll(
        metadata, definition -> definition.checkSharedFields(federation.getSchema()));
    List<String> unknownNames =
        Stream.concat(
                streamViews(metadata)
                    .filter(encoded -> !SourceViews.areKnown(federation, encoded))
                    .map(SourceViews::decodeSourceName)
                    .filter(name -> !federation.getRemovedSourceNames().contains(name)),
                RangeRegistry.listContradictedSources(federation, metadata).stream())
            .toList();
    if (!unknownNames.isEmpty()) {
      throw new OutdatedMediatorException(unknownNames);
    }
    DefinitionRegistry.checkAll(metadata, definition -> definition.checkFits(federation));
  }

  /** Returns whether the federation covers every registered view of the source. */
  public static boolean areViewsKnown(
      Federation federation, Source source, Map<String, byte[]> metadata) {
    return streamSourceViews(source, metadata)
        .allMatch(encoded -> SourceViews.areKnown(federation, encoded));
  }

  /** Returns the key of the checksum of the rows that a shard adopted, for each generation. */
  public static String formatAdoptionKey(Shard shard, int generation) {
    return ADOPTION_PREFIX + shard.getName() + "/" + generation;
  }

  /** Returns metadata keys that change whenever the source's rows may do so without a commit. */
  public static List<String> listContentKeys(
      Federation federation, Source source, Map<String, byte[]> metadata) {
    List<String> keys = new ArrayList<>();
    DefinitionRegistry.findContentKey(source, metadata).ifPresent(keys::add);
    metadata.forEach(
        (key, value) -> {
          if (key.startsWith(VIEWS_PREFIX)
              && SourceViews.decodeSourceName(value).equals(source.name())) {
            keys.add(key);
          }
        });
    for (Shard shard : federation.getShards(source)) {
      for (int generation = 1;
          metadata.containsKey(formatAdoptionKey(shard, generation));
          generation++) {
        keys.add(formatAdoptionKey(shard, generation));
      }
    }
    return keys;
  }

  private static Stream<byte[]> streamSourceViews(Source source, Map<String, byte[]> metadata) {
    return streamViews(metadata)
        .filter(encoded -> SourceViews.decodeSourceName(encoded).equals(source.name()));
  }

  private static Stream<byte[]> streamViews(Map<String, byte[]> metadata) {
    return metadata.entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(VIEWS_PREFIX))
        .map(Map.Entry::getValue);
  }
}

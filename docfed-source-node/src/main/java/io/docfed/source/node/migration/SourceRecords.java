package io.docfed.source.node.migration;

import com.google.common.collect.Maps;
import io.docfed.commitlog.CommitLog;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.config.ConfigException;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.source.node.baseline.MappingChange;
import io.docfed.source.wire.SourceDefinition;
import io.docfed.source.wire.SourceViews;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What the commit log's metadata recorded of each source before it held the cluster definition: its
 * views since format 1, and its whole definition since format 2.
 */
public final class SourceRecords {
  private static final String DEFINITION_PREFIX = "definition/";
  private static final String VIEWS_PREFIX = CommitLog.WRITE_ONCE_PREFIX + "views/";
  private static final String RANGE_PREFIX = "shard-range/";
  private static final String INITIAL_SOURCES_KEY = CommitLog.WRITE_ONCE_PREFIX + "initial-sources";
  private static final String WITHDRAWAL_PREFIX = CommitLog.WRITE_ONCE_PREFIX + "edit-withdrawal/";

  /** Ends the id of an edit's checksum, with the revision that the edit was to replace. */
  private static final Pattern ATTEMPT_SUFFIX = Pattern.compile("-attempt(\\d+)$");

  private SourceRecords() {}

  /**
   * Throws a ConfigException unless the federation is the one that the records describe. An edit
   * that has not taken effect must not become the first definition, because nothing would validate
   * it.
   */
  public static void checkFits(Federation federation, Map<String, byte[]> metadata) {
    Set<String> recordedNames = new HashSet<>();
    for (byte[] encoded : listValues(metadata, DEFINITION_PREFIX)) {
      SourceDefinition recorded = SourceDefinition.decode(encoded);
      recordedNames.add(recorded.source().name());
      checkDefinition(federation, recorded);
    }
    for (byte[] encoded : listValues(metadata, VIEWS_PREFIX)) {
      String name = SourceViews.decodeSourceName(encoded);
      if (!recordedNames.contains(name)) {
        checkViews(federation, name, encoded, metadata);
      }
    }

    List<String> initialNames = listInitialSources(metadata);
    for (Source source : federation.getSources()) {
      if (!initialNames.isEmpty()
          && !initialNames.contains(source.name())
          && listViews(federation.getSchema(), source, metadata).isEmpty()) {
        throw createError("source " + source + " was added");
      }
      checkRanges(source, metadata, !initialNames.isEmpty());
    }
  }

  private static void checkDefinition(Federation federation, SourceDefinition recorded) {
    Source before = recorded.source();
    Source source = federation.findSource(before.name());
    if (source == null) {
      checkIsRemoved(federation, before.name());
      return;
    }
    SourceDefinition own = SourceDefinition.of(federation.getSchema(), source);
    if (source.mode() != before.mode()
        || !source.store().type().equals(before.store().type())
        || source.ranges().getFirst().shardCount() != before.ranges().getFirst().shardCount()) {
      throw createError(
          "the mode, the store type or the shard count of source " + source + " differs");
    }
    if (!own.schema().identityType().equals(recorded.schema().identityType())
        || !own.source().views().equals(before.views())
        || !Field.haveSameDefinitions(listFields(own), listFields(recorded))) {
      throw createError("the fields or the view of source " + source + " differ");
    }
    if (MappingChange.exists(recorded, own)) {
      throw createError("the mapping of source " + source + " differs");
    }
  }

  private static List<Field> listFields(SourceDefinition definition) {
    return definition.source().views().stream().flatMap(view -> view.fields().stream()).toList();
  }

  private static void checkViews(
      Federation federation, String name, byte[] encoded, Map<String, byte[]> metadata) {
    Source source = federation.findSource(name);
    if (source == null) {
      checkIsRemoved(federation, name);
      return;
    }
    SourceViews own = SourceViews.of(source);
    SourceViews recorded = SourceViews.decode(federation.getSchema(), encoded);
    if (recorded == null
        || !own.coversViews(recorded)
        || listViews(federation.getSchema(), source, metadata).stream()
            .noneMatch(views -> views.coversViews(own))) {
      throw createError("the fields or the view of source " + name + " differ");
    }
  }

  private static void checkIsRemoved(Federation federation, String name) {
    if (!federation.getRemovedSourceNames().contains(name)) {
      throw createError("source " + name + " is missing");
    }
  }

  /**
   * The record of a range has its first id, its shard count, and a token that is 0 if it is active.
   */
  private static void checkRanges(Source source, Map<String, byte[]> metadata, boolean hasRun) {
    Set<ByteBuffer> active = new HashSet<>();
    for (byte[] encoded : listValues(metadata, RANGE_PREFIX + source.name() + "/")) {
      if (ByteBuffer.wrap(encoded).getLong(Long.BYTES + Integer.BYTES) == 0) {
        active.add(ByteBuffer.wrap(encoded, 0, Long.BYTES + Integer.BYTES));
      }
    }
    Set<ByteBuffer> configured =
        source.ranges().stream()
            .skip(1)
            .map(
                range ->
                    ByteBuffer.allocate(Long.BYTES + Integer.BYTES)
                        .putLong(range.startId())
                        .putInt(range.shardCount())
                        .flip())
            .collect(Collectors.toSet());
    if (hasRun && !active.equals(configured)) {
      throw createError("the ranges of source " + source + " differ");
    }
  }

  private static ConfigException createError(String difference) {
    return new ConfigException(
        "the federation file is not the one that the earlier release had in effect: "
            + difference
            + ". Start with that file, and then make the edit with `docfed cluster apply`");
  }

  /** Returns those of the source's recorded views that {@code schema} can express. */
  public static List<SourceViews> listViews(
      Schema schema, Source source, Map<String, byte[]> metadata) {
    return listValues(metadata, VIEWS_PREFIX).stream()
        .filter(encoded -> SourceViews.decodeSourceName(encoded).equals(source.name()))
        .flatMap(encoded -> Stream.ofNullable(SourceViews.decode(schema, encoded)))
        .toList();
  }

  /** Returns whether the source was added to a running cluster by an earlier release. */
  public static boolean wasAdded(Source source, Map<String, byte[]> metadata) {
    List<String> initialNames = listInitialSources(metadata);
    return !initialNames.isEmpty() && !initialNames.contains(source.name());
  }

  private static List<String> listInitialSources(Map<String, byte[]> metadata) {
    return new String(
            metadata.getOrDefault(INITIAL_SOURCES_KEY, new byte[0]), StandardCharsets.UTF_8)
        .lines()
        .toList();
  }

  /** Returns whether the checksum with that id belongs to an edit that never took effect. */
  public static boolean isWithdrawn(
      Source source, String checksumId, Supplier<Map<String, byte[]>> metadata) {
    Matcher suffix = ATTEMPT_SUFFIX.matcher(checksumId);
    return suffix.find()
        && metadata.get().containsKey(WITHDRAWAL_PREFIX + source.name() + "/" + suffix.group(1));
  }

  private static List<byte[]> listValues(Map<String, byte[]> metadata, String keyPrefix) {
    return List.copyOf(Maps.filterKeys(metadata, key -> key.startsWith(keyPrefix)).values());
  }
}

package io.docfed.source.client;

import io.docfed.commitlog.CommitLog;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.OutdatedMediatorException;
import io.docfed.model.catalog.Source;
import io.docfed.model.config.ConfigException;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.Schema;
import io.docfed.source.wire.SourceDefinition;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The commit log's record of the definition in effect for each source. Only the source's own nodes
 * write it, after they have accepted it. A source without an entry fits every federation file.
 */
public final class DefinitionRegistry {
  private static final String KEY_PREFIX = "definition/";

  /**
   * One source's entry. Its encoding is a stored format.
   *
   * @param revision counts the source's earlier definitions and withdrawn edits
   * @param generation counts those edits that changed values or versions without a commit
   * @param isFencePending whether a write that read the previous definition may still commit
   */
  public record Entry(
      SourceDefinition definition, int revision, int generation, boolean isFencePending) {
    public Entry createSuccessor(SourceDefinition next, boolean changesValues, boolean needsFence) {
      return new Entry(next, revision + 1, generation + (changesValues ? 1 : 0), needsFence);
    }

    public Entry markFenced() {
      return new Entry(definition, revision, generation, false);
    }

    public byte[] encode() {
      ByteWriter output = new ByteWriter();
      definition.write(output);
      output.writeVarLong(revision);
      output.writeVarLong(generation);
      output.writeBoolean(isFencePending);
      return output.toByteArray();
    }

    public static Entry decode(byte[] encoded) {
      ByteReader input = new ByteReader(encoded);
      return new Entry(
          SourceDefinition.read(input),
          input.readVarInt(),
          input.readVarInt(),
          input.readBoolean());
    }
  }

  private DefinitionRegistry() {}

  public static @Nullable Entry findEntry(Source source, Map<String, byte[]> metadata) {
    byte[] encoded = metadata.get(formatKey(source));
    return encoded == null ? null : Entry.decode(encoded);
  }

  /** Returns whether the source is read-only in the federation file or in its entry. */
  public static boolean isReadOnly(Source source, Map<String, byte[]> metadata) {
    byte[] encoded = metadata.get(formatKey(source));
    return source.readOnly()
        || (encoded != null && SourceDefinition.decodeReadOnly(new ByteReader(encoded)));
  }

  /**
   * Writes {@code next}, unless the source's entry is no longer the one in {@code readMetadata}.
   *
   * @throws ConfigException if no federation file could fit both it and the other sources' entries
   */
  public static void replaceEntry(
      CommitLog log, Map<String, byte[]> readMetadata, Entry next, Deadline deadline) {
    replaceEntry(log, readMetadata, next, Map.of(), deadline);
  }

  /** Makes {@code otherChanges} to the metadata if, and only if, it writes {@code next}. */
  public static void replaceEntry(
      CommitLog log,
      Map<String, byte[]> readMetadata,
      Entry next,
      Map<String, Optional<byte[]>> otherChanges,
      Deadline deadline) {
    String key = formatKey(next.definition().source());
    log.updateMetadata(
        metadata -> {
          if (!Arrays.equals(metadata.get(key), readMetadata.get(key))) {
            return Map.of();
          }
          listDefinitions(metadata)
              .forEach(other -> other.checkSharedFields(next.definition().schema()));
          Map<String, Optional<byte[]>> changes = new HashMap<>(otherChanges);
          changes.put(key, Optional.of(next.encode()));
          return changes;
        },
        deadline);
  }

  /** Throws SOURCE_UNREACHABLE if {@code check} throws a ConfigException for some entry. */
  static void checkAll(Map<String, byte[]> metadata, Consumer<SourceDefinition> check) {
    for (SourceDefinition definition : listDefinitions(metadata)) {
      try {
        check.accept(definition);
      } catch (ConfigException e) {
        throw new OutdatedMediatorException(
            List.of(definition.source().name()), String.valueOf(e.getMessage()));
      }
    }
  }

  /** Throws SOURCE_UNREACHABLE if the source allows values that its entry does not allow yet. */
  public static void checkInEffect(Schema schema, Source source, Map<String, byte[]> metadata) {
    Entry entry = findEntry(source, metadata);
    if (entry != null && !entry.definition().covers(SourceDefinition.of(schema, source))) {
      throw createPendingError(source);
    }
  }

  public static DocfedException createPendingError(Source source) {
    return new DocfedException(
        ErrorCode.SOURCE_UNREACHABLE,
        "the new view of "
            + source
            + " takes effect once every mediator runs with the current federation file");
  }

  /** Returns a text that changes with the {@link Entry#generation}, if the source has an entry. */
  static Optional<String> findContentKey(Source source, Map<String, byte[]> metadata) {
    return Optional.ofNullable(findEntry(source, metadata))
        .map(entry -> formatKey(source) + "/" + entry.generation());
  }

  private static List<SourceDefinition> listDefinitions(Map<String, byte[]> metadata) {
    return metadata.entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(KEY_PREFIX))
        .map(entry -> Entry.decode(entry.getValue()).definition())
        .toList();
  }

  private static String formatKey(Source source) {
    return KEY_PREFIX + source.name();
  }
}

package io.docfed.source.node.rebaseline;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.docfed.commitlog.AmendmentInfo;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.ShardChange;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.json.JsonNulls;
import io.docfed.model.json.JsonValues;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the amendment requests that give one document the logged rows that a shard's database
 * lacks. They delete no row that another shard holds now, because a delete acts on every partition.
 */
final class RepairRequests {
  private final Federation federation;
  private final Shard shard;
  private final DocumentId id;
  private final LoggedDocument document;
  private final List<RowDifference> differences;

  /** The last logged image of the header at each other shard, or none after a delete. */
  private final Map<String, Optional<Row>> headersByShardName = new HashMap<>();

  /** Whether each other shard last inserted or updated, and did not delete, an undeleted item. */
  private final Map<RowKey, Map<String, Boolean>> presenceByItem = new HashMap<>();

  /** The number of the document's last amendment if that is a drop, else 0, or -1 before any. */
  private long finalDropNumber = -1;

  RepairRequests(
      Federation federation,
      Shard shard,
      DocumentId id,
      LoggedDocument document,
      List<RowDifference> differences) {
    this.document = document;
    this.federation = federation;
    this.shard = shard;
    this.id = id;
    this.differences = differences;
    for (RowDifference difference : differences) {
      if (difference.kind() == RowDifference.Kind.UNDELETED) {
        presenceByItem.put(difference.key(), new HashMap<>());
      }
    }
  }

  /** Adds one of the document's amendments, which must come newest first. */
  void addEarlierAmendment(Commit.Amendment amendment) {
    if (finalDropNumber < 0) {
      finalDropNumber =
          amendment.info().kind() == AmendmentInfo.Kind.DROP ? amendment.getNumber() : 0;
    }
    for (ShardChange part : amendment.changes()) {
      if (part.shardName().equals(shard.getName())) {
        continue;
      }
      for (RowChange row : part.change().rows()) {
        Map<String, Boolean> presence = presenceByItem.get(RowKey.of(row));
        if (row.fragmentIndex() == Schema.HEADER_INDEX) {
          headersByShardName.putIfAbsent(part.shardName(), Optional.ofNullable(row.after()));
        } else if (presence != null) {
          presence.putIfAbsent(part.shardName(), row.after() != null);
        }
      }
    }
  }

  /**
   * Returns the requests in the order of their sending, without {@code amendment_id}. There is none
   * for rows that have moved, or that remain of a dropped document.
   */
  List<ObjectNode> createRequests() {
    List<Source> roots = federation.getRootGroup().sources();
    RowDifference header =
        differences.stream().filter(row -> row.fragment().isHeader()).findFirst().orElse(null);
    RowDifference.Kind rootKind =
        header != null && roots.contains(shard.source())
            ? header.kind()
            : RowDifference.Kind.CHANGED;
    if (rootKind == RowDifference.Kind.UNDELETED) {
      boolean hasMoved =
          streamOtherShards()
              .anyMatch(other -> roots.contains(other.source()) && findHeader(other).isPresent());
      return hasMoved ? List.of() : List.of(createRequest().put("drop", true));
    }
    List<ObjectNode> requests = new ArrayList<>();
    ObjectNode update = createRequest();
    ObjectNode create = null;
    if (header != null && rootKind == RowDifference.Kind.ABSENT) {
      requests.add(createRequest());
      create = requests.getFirst().putObject("create");
      putOtherHeaderParts(create);
      putValues(create, header);
    } else if (header != null && !listSettableFields(header).isEmpty()) {
      putValues(update.putObject("set"), header);
    }
    for (RowDifference item : differences) {
      if (!item.fragment().isHeader()) {
        // A create must not supply a collection of which the id has rows.
        addItem(item, document.hasStoredItems() ? null : create, update);
      }
    }
    if (update.size() > createRequest().size()) {
      requests.add(update);
    }
    return requests;
  }

  private void addItem(RowDifference item, @Nullable ObjectNode create, ObjectNode update) {
    String name = item.fragment().name();
    RawValue key = new RawValue(item.formatKey());
    if (item.kind() == RowDifference.Kind.CHANGED && listSettableFields(item).isEmpty()) {
      return;
    }
    if (item.kind() != RowDifference.Kind.UNDELETED) {
      ObjectNode collections = create != null ? create : update.withObjectProperty("upsert");
      putValues(
          collections
              .withArrayProperty(name)
              .addObject()
              .putRawValue(item.fragment().getKeyField().name(), key),
          item);
    } else if (finalDropNumber < document.getLastCommitNumber()
        && !presenceByItem.getOrDefault(item.key(), Map.of()).containsValue(true)) {
      update.withObjectProperty("delete").withArrayProperty(name).addRawValue(key);
    }
  }

  /** A create must repeat the header's values that the other sources still hold. */
  private void putOtherHeaderParts(ObjectNode create) {
    Fragment header = federation.getSchema().getHeader();
    streamOtherShards()
        .forEach(
            other ->
                findHeader(other)
                    .ifPresent(
                        row ->
                            putValues(
                                create,
                                row,
                                omitComputedFields(
                                    other.source(),
                                    LoggedDocument.listComparedFields(
                                        other.source().getView(header))))));
  }

  private Stream<Shard> streamOtherShards() {
    return federation.getShards().stream().filter(other -> !other.equals(shard));
  }

  private Optional<Row> findHeader(Shard other) {
    return headersByShardName.getOrDefault(other.getName(), Optional.empty());
  }

  private ObjectNode createRequest() {
    Schema schema = federation.getSchema();
    return JsonNodeFactory.instance
        .objectNode()
        .put("type", schema.name())
        .putRawValue(
            "id",
            new RawValue(JsonValues.formatStoredValue(schema.identityType(), id.getStoredValue())));
  }

  private List<Field> listSettableFields(RowDifference difference) {
    return omitComputedFields(shard.source(), difference.fields());
  }

  /** An amendment cannot set them, and the database computes them again. */
  private static List<Field> omitComputedFields(Source source, List<Field> fields) {
    return fields.stream()
        .filter(field -> !source.listComputedFields(field.fragmentIndex()).contains(field))
        .toList();
  }

  private void putValues(ObjectNode target, RowDifference difference) {
    putValues(target, Objects.requireNonNull(difference.logged()), listSettableFields(difference));
  }

  private static void putValues(ObjectNode target, Row row, List<Field> fields) {
    for (Field field : fields) {
      target.putRawValue(
          field.name(), new RawValue(JsonValues.formatStoredValue(field.type(), row.get(field))));
      if (field.nullable()
          && field.type().equals(DataType.JSON)
          && JsonNulls.VALUE.equals(row.get(field))) {
        target.withObjectProperty(JsonNulls.KEY).put(field.name(), true);
      }
    }
  }
}

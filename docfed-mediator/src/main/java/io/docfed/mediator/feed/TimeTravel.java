package io.docfed.mediator.feed;

import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Longs;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.query.QueryService;
import io.docfed.mediator.read.QueryContext;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.json.JsonNulls;
import io.docfed.model.json.JsonSink;
import io.docfed.model.json.JsonValues;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import io.docfed.planner.sql.DocumentAccess;
import io.docfed.source.client.VersionFloor;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes one document as it was at any earlier snapshot, under the user's current policy. */
public final class TimeTravel {
  private final FeedContext feed;
  private final QueryService queries;
  private final Schema schema;

  public TimeTravel(FeedContext feed, QueryService queries) {
    this.queries = queries;
    this.feed = feed;
    schema = feed.federation().getSchema();
  }

  /**
   * Returns a writer of the document. A user with a row filter must be able to see it both at the
   * snapshot and now, as for its history.
   *
   * @throws DocfedException NOT_FOUND if it did not exist, and SNAPSHOT_EXPIRED if that is unknown
   */
  public Consumer<JsonSink> readDocument(
      DocumentId id,
      long snapshot,
      Principal user,
      boolean numbersAsStrings,
      QueryContext context) {
    DocumentAccess access = feed.compileAccess(user.policy());
    Set<Field> filterFields = FeedContext.listFilterFields(access);
    if (access.restrictsRows()) {
      var _ = queries.getDocument(id, null, user, context);
      feed.pastVisibility()
          .checkSnapshot(
              access.getFilterFields(), snapshot, ErrorCode.FORBIDDEN, context.getDeadline());
    }
    context.recordSnapshot(snapshot);
    Set<Field> fields = new HashSet<>(filterFields);
    schema.fragments().forEach(fragment -> fields.addAll(access.getVisibleFields(fragment)));
    PastDocument document =
        requireVisible(
            new PastReader(feed, fields, context).readState(id, snapshot), id, snapshot, access);
    Schema earlierSchema =
        requireNonNullElse(feed.earlierFederations().findAt(snapshot), feed.federation())
            .getSchema();

    long version = readVersion(document, snapshot, context.getDeadline());
    return sink ->
        new Writer(access, earlierSchema, sink, numbersAsStrings).writeDocument(document, version);
  }

  private PastDocument requireVisible(
      DocumentState state, DocumentId id, long snapshot, DocumentAccess access) {
    if (state instanceof DocumentState.Unknown(DocfedException cause)) {
      throw new DocfedException(
          cause.getCode(),
          "document %s cannot be read as of snapshot %d: %s"
              .formatted(id, snapshot, cause.getMessage()));
    }
    PastDocument document = DocumentState.findVisible(state, access);
    if (document != null) {
      return document;
    }
    throw new DocfedException(
        ErrorCode.NOT_FOUND,
        "%s has no document with %s %s as of snapshot %d"
            .formatted(schema.name(), schema.identityName(), id, snapshot));
  }

  /** A commit need not change the root, whose stored version may therefore be older or newer. */
  private long readVersion(PastDocument document, long snapshot, Deadline deadline) {
    return Longs.max(
        feed.log().readVersions(IdList.of(document.id()), snapshot, deadline)[0],
        VersionFloor.find(feed.log(), snapshot),
        document.getHeaderValue(Schema.VERSION_FIELD) instanceof Long stored && stored <= snapshot
            ? stored
            : 0);
  }

  private static boolean hasField(Schema schema, Field field) {
    Fragment fragment = schema.findFragment(field.fragmentIndex());
    return fragment != null && fragment.findField(field.index()) != null;
  }

  /** Omits the fields and collections that were added after the snapshot. */
  private record Writer(
      DocumentAccess access, Schema earlierSchema, JsonSink sink, boolean numbersAsStrings) {
    void writeDocument(PastDocument document, long version) {
      Schema schema = access.getSchema();
      ByteWriter output = sink.getBuffer();
      writeValue('{', schema.identityName(), schema.identityType(), document.id().getStoredValue());
      List<Field> headerFields = listShownFields(schema.getHeader());
      for (Field field : headerFields) {
        writeValue(',', field.name(), field.type(), document.getHeaderValue(field));
      }
      for (Fragment collection : access.getVisibleCollections()) {
        List<Field> fields = listShownFields(collection);
        if (!fields.isEmpty()) {
          output.writeByte(',');
          output.writeBytes(JsonValues.encodeKey(collection.name()));
          writeItems(document.getItems(collection), fields);
        }
      }
      writeValue(',', Schema.VERSION_FIELD.name(), DataType.BIGINT, version);
      JsonNulls.writeMember(output, JsonNulls.findNames(headerFields, document::getHeaderValue));
      output.writeByte('}');
    }

    private List<Field> listShownFields(Fragment fragment) {
      return fragment.getDeclaredFields().stream()
          .filter(field -> access.isVisible(field) && hasField(earlierSchema, field))
          .toList();
    }

    private void writeItems(Iterable<Row> items, List<Field> fields) {
      ByteWriter output = sink.getBuffer();
      output.writeByte('[');
      for (Iterator<Row> rows = items.iterator(); rows.hasNext(); ) {
        Row row = rows.next();
        for (Field field : fields) {
          writeValue(
              field.equals(fields.getFirst()) ? '{' : ',',
              field.name(),
              field.type(),
              row.get(field));
        }
        JsonNulls.writeMember(output, JsonNulls.findNames(fields, row::get));
        output.writeByte('}');
        if (rows.hasNext()) {
          output.writeByte(',');
        }
        sink.flushIfFull();
      }
      output.writeByte(']');
    }

    private void writeValue(char separator, String name, DataType type, @Nullable Object value) {
      ByteWriter output = sink.getBuffer();
      output.writeByte(separator);
      output.writeBytes(JsonValues.encodeKey(name));
      JsonValues.writeStoredValue(output, type, value, numbersAsStrings);
    }
  }
}

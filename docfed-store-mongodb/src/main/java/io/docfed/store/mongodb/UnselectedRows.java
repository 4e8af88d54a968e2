package io.docfed.store.mongodb;

import com.mongodb.client.MongoCursor;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.value.Row;
import java.util.List;
import java.util.Objects;
import org.bson.BsonDocument;
import org.bson.conversions.Bson;

/** The adopted rows that a fragment's view does not select. They stay their owner's. */
record UnselectedRows(Database database, MappedFragment fragment) {
  /** Throws ALREADY_EXISTS if an inserted row would replace one of them. */
  void checkInserts(List<DocumentChange> changes) {
    for (DocumentChange change : changes) {
      List<Row> inserted =
          change.rows().stream()
              .filter(
                  row ->
                      row.fragmentIndex() == fragment.getFragment().index() && row.before() == null)
              .map(RowChange::after)
              .filter(Objects::nonNull)
              .toList();
      if (!inserted.isEmpty()
          && hasMatch(fragment.matchRows(change.id(), inserted), Deadline.createUnlimited())) {
        throw new DocfedException(
            ErrorCode.ALREADY_EXISTS,
            "source %s already has a row of %s of document %s with an inserted key, outside its view"
                .formatted(database.getSource(), fragment.getFragment(), change.id()));
      }
    }
  }

  /** Names them for {@link io.docfed.source.store.Store#listUnmappedData}, if there are any. */
  List<String> listNames(Deadline deadline) {
    return hasMatch(new BsonDocument(), deadline)
        ? List.of("the rows of " + fragment.collectionName() + " outside the view")
        : List.of();
  }

  boolean isSelected(BsonDocument document) {
    FragmentView view = fragment.mapping().view();
    return view.selects(fragment.readRows(document, listFilteredFields()).getFirst().row());
  }

  private List<BsonField> listFilteredFields() {
    return fragment.selectFields(
        fragment.mapping().view().selection().stream().map(FieldFilter::field).toList());
  }

  private boolean hasMatch(Bson filter, Deadline deadline) {
    if (fragment.mapping().view().selection().isEmpty()) {
      return false;
    }
    try (MongoCursor<BsonDocument> cursor =
        database
            .getCollectionWithoutTimeout(fragment.collectionName())
            .find(filter)
            .collation(Database.BINARY_COLLATION)
            .projection(fragment.createProjection(listFilteredFields()))
            .cursor()) {
      while (cursor.hasNext()) {
        deadline.check();
        if (!isSelected(cursor.next())) {
          return true;
        }
      }
      return false;
    }
  }
}

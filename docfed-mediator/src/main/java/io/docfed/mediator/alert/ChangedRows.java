package io.docfed.mediator.alert;

import io.docfed.commitlog.AmendmentInfo;
import io.docfed.commitlog.Commit;
import io.docfed.model.change.RowChange;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Atom;
import io.docfed.model.value.Row;
import io.docfed.planner.rewrite.Condition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What one commit changes in one document, as far as it can change the result of a filter. */
final class ChangedRows {
  /** Stands for a change of anything, such as of the document's existence. */
  static final ChangedRows ALL = new ChangedRows(null);

  private static final Row NULL_HEADER = Row.of();

  private final @Nullable List<RowChange> rows;
  private final Set<Field> fields = new HashSet<>();

  private ChangedRows(@Nullable List<RowChange> rows) {
    this.rows = rows;
  }

  static ChangedRows read(Schema schema, Commit.Amendment amendment) {
    if (amendment.info().kind() != AmendmentInfo.Kind.UPDATE || amendment.isChunked()) {
      return ALL;
    }
    List<RowChange> rows = new ArrayList<>();
    amendment.changes().forEach(part -> rows.addAll(part.change().rows()));
    ChangedRows changed = new ChangedRows(rows);
    for (RowChange change : rows) {
      Row before = change.before();
      Row after = change.after();
      for (Field field : schema.getFragment(change.fragmentIndex()).fields()) {
        if (before == null
            || after == null
            || !Objects.equals(before.get(field), after.get(field))) {
          changed.fields.add(field);
        }
      }
    }
    return changed;
  }

  /** Returns null if anything may have changed. */
  @Nullable Set<Field> findFields() {
    return rows == null ? null : fields;
  }

  boolean changesAny(Set<Field> readFields) {
    return rows == null || !Collections.disjoint(readFields, fields);
  }

  /** Returns false only if the condition has the same result before and after. */
  boolean mayChangeResult(Condition condition) {
    return rows == null
        || switch (condition) {
          case Condition.All all -> mayChangeAnyResult(all.operands());
          case Condition.Any any -> mayChangeAnyResult(any.operands());
          case Condition.Match match -> changesMatch(rows, match.atom());
          case Condition.NoMatch noMatch -> changesMatch(rows, noMatch.atom());
          case Condition.IdIn _, Condition.IdWithin _ -> false;
          case Condition.Residual _ -> true;
        };
  }

  private boolean mayChangeAnyResult(List<Condition> operands) {
    for (Condition operand : operands) {
      if (mayChangeResult(operand)) {
        return true;
      }
    }
    return false;
  }

  /** An atom of the header has one filter, so one source's part of the header decides it. */
  private static boolean changesMatch(List<RowChange> rows, Atom atom) {
    for (RowChange change : rows) {
      if (change.fragmentIndex() == atom.fragment().index()
          && isMatch(atom, change.before()) != isMatch(atom, change.after())) {
        return true;
      }
    }
    return false;
  }

  private static boolean isMatch(Atom atom, @Nullable Row row) {
    return row != null
        ? atom.matches(row)
        : atom.fragment().isHeader() && atom.matches(NULL_HEADER);
  }
}

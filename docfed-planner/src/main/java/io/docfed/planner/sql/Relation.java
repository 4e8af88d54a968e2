package io.docfed.planner.sql;

import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.HeaderField;
import io.docfed.model.expression.Expression.Identity;
import io.docfed.model.expression.Expression.IsNull;
import io.docfed.model.expression.Expression.ItemField;
import io.docfed.model.expression.Expression.Parameter;
import io.docfed.model.expression.Variable;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.OutputColumn;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One table of a FROM clause, stored or derived. Two relations are never equal. */
final class Relation {
  private final String alias;
  private final List<OutputColumn> columns;
  private final Set<String> hiddenNames;
  private final boolean isDocument;

  private final @Nullable Expression identity;
  private boolean isPaddedByOperator;
  private boolean isFunction;
  private Expression presence = Expression.TRUE;
  private @Nullable Variable paddedVariable;

  /**
   * The columns' values are as they are before an outer join pads this relation.
   *
   * @param identity that of each row's document, if it has one
   */
  Relation(
      String alias,
      List<OutputColumn> columns,
      Set<String> hiddenNames,
      boolean isDocument,
      @Nullable Expression identity) {
    this.identity = identity;
    this.alias = alias;
    this.columns = columns;
    this.hiddenNames = hiddenNames;
    this.isDocument = isDocument;
  }

  /** Returns the document type if variable is null, and else the variable's collection. */
  static Relation createStored(String alias, @Nullable Variable variable, DocumentAccess access) {
    Schema schema = access.getSchema();
    List<OutputColumn> columns = new ArrayList<>();
    Set<String> hiddenNames = new HashSet<>();
    columns.add(
        new OutputColumn.Scalar(schema.identityName(), new Identity(schema.identityType())));
    for (Field field :
        (variable == null ? schema.getHeader() : variable.collection()).getDeclaredFields()) {
      if (access.isVisible(field)) {
        columns.add(
            new OutputColumn.Scalar(
                field.name(),
                variable == null ? new HeaderField(field) : new ItemField(variable, field)));
      } else {
        hiddenNames.add(field.name());
      }
    }
    if (variable == null) {
      for (Fragment collection : schema.getCollections()) {
        if (access.isVisible(collection)) {
          columns.add(new OutputColumn.Items(collection.name(), collection));
        } else {
          hiddenNames.add(collection.name());
        }
      }
      Field version = Schema.VERSION_FIELD;
      columns.add(new OutputColumn.Scalar(version.name(), new HeaderField(version)));
    }
    return new Relation(
        alias,
        List.copyOf(columns),
        hiddenNames,
        variable == null,
        new Identity(schema.identityType()));
  }

  /** Returns a relation with the same names, whose values are the slots of an operator. */
  Relation withSlots(List<Parameter> slots, @Nullable Parameter identitySlot) {
    Iterator<Parameter> remaining = slots.iterator();
    Relation copy =
        new Relation(
            alias,
            OutputColumn.mapValues(columns, _ -> remaining.next()),
            hiddenNames,
            isDocument,
            identitySlot);
    copy.isFunction = isFunction;
    return copy;
  }

  @Nullable Expression findIdentity() {
    return identity;
  }

  /** Records that a join operator may set all slots to NULL. */
  void markPaddedByOperator() {
    isPaddedByOperator = true;
  }

  /** Records that the rows are a function's values, which the alias names too. */
  void markFunction() {
    isFunction = true;
  }

  boolean isFunctionNamed(String name) {
    return isFunction && alias.equals(name);
  }

  String getAlias() {
    return alias;
  }

  /** Returns the columns that {@code *} represents, without those that the user may not read. */
  List<OutputColumn> getColumns() {
    return columns;
  }

  /** Returns whether the columns are those of the document type. */
  boolean isDocument() {
    return isDocument;
  }

  boolean isHidden(String name) {
    return hiddenNames.contains(name);
  }

  /** Returns the condition that an outer join has not padded this relation. */
  Expression getPresence() {
    return presence;
  }

  boolean isPadded() {
    return isPaddedByOperator || !presence.equals(Expression.TRUE);
  }

  /**
   * Records an outer join, for the references that follow its ON clause.
   *
   * @param variable of the items that are the relation's rows, or null if it has at most one row
   */
  void markOuterJoined(Expression condition, @Nullable Variable variable) {
    paddedVariable = variable;
    presence =
        variable == null ? condition : Expressions.not(new IsNull(Expressions.getKey(variable)));
  }

  /** Returns the value of a column, which is NULL where the relation is padded. */
  Expression getValue(OutputColumn.Scalar column) {
    return column.value() instanceof ItemField field && field.variable().equals(paddedVariable)
        ? field
        : Expressions.createConditional(presence, column.value());
  }
}

package io.docfed.definition.plan;

import static io.docfed.definition.plan.Step.Effect.COMPATIBLE;
import static io.docfed.definition.plan.Step.Effect.DISCARDS_DATA;
import static io.docfed.definition.plan.Step.Effect.INCOMPATIBLE;

import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.config.ConfigException;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import java.util.List;
import java.util.function.Predicate;

/** Compares two schemas by position, and refuses a change that would misread stored rows. */
record SchemaComparison(Schema before, Schema after, Predicate<Field> isStored, StepList steps) {
  static SchemaComparison of(Federation before, Federation after, StepList steps) {
    // The history may have values of a removed source, whose fields are no longer known.
    return new SchemaComparison(
        before.getSchema(),
        after.getSchema(),
        field ->
            !before.getRemovedSourceNames().isEmpty()
                || !before.getGroup(field).sources().stream().allMatch(Source::readOnly),
        steps);
  }

  /** A policy or a prepared statement that has the name would silently mean the other part. */
  private static final String REUSED_NAME =
      "this name has another meaning now; apply its rename or drop first";

  void addSteps() {
    if (!before.name().equals(after.name())) {
      throw steps.createError(
          "the document type " + before.name() + " cannot be renamed", "document");
    }
    if (!before.identityType().equals(after.identityType())) {
      throw steps.createError(
          "the identity's type cannot change from " + before.identityType(), "identity");
    }
    if (!before.identityName().equals(after.identityName())) {
      steps.add(
          COMPATIBLE,
          "rename the identity " + before.identityName() + " to " + after.identityName());
    }

    for (Fragment next : after.getCollections()) {
      Fragment namesake = before.findCollection(next.name());
      if ((namesake != null && namesake.index() != next.index())
          || before.getHeader().findField(next.name()) != null) {
        throw steps.createError(REUSED_NAME, "collections", next.name());
      }
    }
    for (Fragment old : before.fragments()) {
      Fragment next = after.findFragment(old.index());
      if (next == null) {
        checkIsNotRenamed(old);
        steps.add(DISCARDS_DATA, "drop collection " + old + ", with all its items");
        continue;
      }
      if (!next.name().equals(old.name())) {
        steps.add(COMPATIBLE, "rename collection " + old + " to " + next);
      }
      compareFields(old, next);
    }
    listAddedCollections().forEach(added -> steps.add(COMPATIBLE, "add collection " + added));
  }

  private List<Fragment> listAddedCollections() {
    return after.fragments().stream()
        .filter(fragment -> before.findFragment(fragment.index()) == null)
        .toList();
  }

  private void checkIsNotRenamed(Fragment dropped) {
    for (Fragment added : listAddedCollections()) {
      if (listTypes(added).equals(listTypes(dropped))) {
        throw steps.createError(
            describeAmbiguity(dropped.name(), added.name()), "collections", added.name());
      }
    }
  }

  private static List<DataType> listTypes(Fragment fragment) {
    return fragment.fields().stream().map(Field::type).toList();
  }

  private static String describeAmbiguity(String droppedName, String addedName) {
    return ("%s is dropped while this one is added. To keep its values, add `renamed: {%s: %s}`."
            + " To discard them, apply the two changes separately")
        .formatted(droppedName, droppedName, addedName);
  }

  private void compareFields(Fragment old, Fragment next) {
    List<Field> added =
        next.fields().stream().filter(field -> old.findField(field.index()) == null).toList();
    for (Field field : next.fields()) {
      Field namesake = old.findField(field.name());
      if ((namesake != null && namesake.index() != field.index())
          || (next.isHeader() && before.findCollection(field.name()) != null)) {
        throw createError(next, field, REUSED_NAME);
      }
    }
    for (Field field : old.getDeclaredFields()) {
      Field successor = next.findField(field.index());
      if (successor != null) {
        compareField(next, field, successor);
        continue;
      }
      for (Field other : added) {
        if (other.type().kind() == field.type().kind()) {
          throw createError(next, other, describeAmbiguity(formatName(next, field), other.name()));
        }
      }
      steps.add(DISCARDS_DATA, "drop field " + formatName(next, field) + ", with all its values");
    }
    for (Field field : added) {
      if (!field.nullable()) {
        throw createError(
            next, field, "an added field must be nullable, because the stored rows lack it");
      }
      steps.add(COMPATIBLE, "add field " + formatName(next, field) + " " + formatType(field));
    }
  }

  private void compareField(Fragment fragment, Field old, Field next) {
    if (!old.name().equals(next.name())) {
      steps.add(COMPATIBLE, "rename field " + formatName(fragment, old) + " to " + next);
    }
    if (old.type().equals(next.type()) && old.nullable() == next.nullable()) {
      return;
    }
    boolean keepsStoredValues = old.type().widensTo(next.type());
    boolean isReadAgain = old.type().isNumeric() && next.type().isNumeric() && !isStored.test(old);
    if (!(keepsStoredValues || isReadAgain) || (old.nullable() && !next.nullable())) {
      throw createError(
          fragment,
          next,
          ("its type cannot change from %s to %s. A field can become nullable, an INTEGER a BIGINT,"
                  + " and a DECIMAL can get a larger precision at the same scale. A number that only read-only sources have ever held can get any numeric type."
                  + " If databases hold all its values, drop the field, and then add it again as a nullable one")
              .formatted(formatType(old), formatType(next)));
    }
    // Rows are encoded between nodes according to their fields' nullability.
    steps.add(
        keepsStoredValues && old.nullable() == next.nullable() ? COMPATIBLE : INCOMPATIBLE,
        "%s field %s from %s to %s"
            .formatted(
                keepsStoredValues ? "widen" : "change",
                formatName(fragment, next),
                formatType(old),
                formatType(next)));
  }

  private ConfigException createError(Fragment fragment, Field field, String reason) {
    return fragment.isHeader()
        ? steps.createError(reason, "fields", field.name())
        : steps.createError(reason, "collections", fragment.name(), field.name());
  }

  private static String formatName(Fragment fragment, Field field) {
    return fragment.isHeader() ? field.name() : fragment + "." + field;
  }

  private static String formatType(Field field) {
    return field.type() + (field.nullable() ? "?" : "");
  }
}

package io.docfed.model.config;

import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Source;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Atom;
import java.util.List;

/** Decides whether stored data stays valid under an edited federation file. */
public final class FederationChange {
  private FederationChange() {}

  /**
   * Accepts added sources, removed read-only ones, a read-only source that becomes managed,
   * appended nullable fields, appended collections, a larger precision, wider selections, and any
   * change of capabilities, indexes, store options or replica count. The commit log decides about
   * the ranges after a source's first.
   *
   * @throws ConfigException naming the first change that would hide or misread stored data
   */
  public static void checkCompatible(Federation stored, Federation edited) {
    checkSchema(stored.getSchema(), edited.getSchema());
    if (!edited.getRemovedSourceNames().containsAll(stored.getRemovedSourceNames())) {
      throw createError("removed_sources no longer lists all of " + stored.getRemovedSourceNames());
    }
    for (Source before : stored.getSources()) {
      Source after = edited.findSource(before.name());
      if (after == null
          && before.readOnly()
          && edited.getRemovedSourceNames().contains(before.name())) {
        continue;
      }
      if (after == null) {
        throw createError(
            "source "
                + before
                + " was removed"
                + (before.readOnly()
                    ? "; to confirm that, list it in removed_sources"
                    : ", but is not read-only"));
      }
      checkRanges(before, after);
      if (!after.store().type().equals(before.store().type())) {
        throw createError("the store type of " + before + " changed");
      }
      if (after.readOnly() && !before.readOnly()) {
        throw createError("source " + before + " became read-only, which would drop its versions");
      }
      for (FragmentView view : before.views()) {
        FragmentView newView = after.findView(view.fragment());
        if (newView == null
            || !newView.fields().containsAll(view.fields())
            || !new Atom(view.fragment(), view.selection())
                .implies(new Atom(view.fragment(), newView.selection()))) {
          throw createError(
              "the view of "
                  + before
                  + " no longer selects all of "
                  + view.fragment()
                  + " that it did");
        }
      }
    }
  }

  private static void checkRanges(Source before, Source after) {
    int shardCountBefore = before.ranges().getFirst().shardCount();
    int shardCountAfter = after.ranges().getFirst().shardCount();
    if (shardCountBefore != shardCountAfter) {
      throw createError(
          "the shard count of %s changed from %d to %d"
              .formatted(before, shardCountBefore, shardCountAfter));
    }
  }

  private static void checkSchema(Schema stored, Schema edited) {
    if (!stored.identityType().equals(edited.identityType())) {
      throw createError("the identity's type changed");
    }
    for (Fragment before : stored.fragments()) {
      if (edited.fragments().indexOf(before) != before.index()) {
        throw createError(before + " was removed, renamed or reordered");
      }
      List<Field> fields = edited.getFragment(before.index()).fields();
      for (Field field : before.fields()) {
        if (!fields.contains(field)
            || !holdsValuesOf(fields.get(field.index()).type(), field.type())
            || (field.nullable() && !fields.get(field.index()).nullable())) {
          throw createError(
              "field "
                  + field
                  + " of "
                  + before
                  + " was removed, renamed, reordered or given another type; only the precision of a DECIMAL may grow");
        }
      }
      for (Field added : fields.subList(before.fields().size(), fields.size())) {
        if (!added.nullable()) {
          throw createError("the added field " + added + " of " + before + " is not nullable");
        }
      }
    }
  }

  /** A DECIMAL is stored as an integer at its scale, so another scale would misread it. */
  private static boolean holdsValuesOf(DataType edited, DataType stored) {
    return edited.kind() == stored.kind()
        && edited.scale() == stored.scale()
        && edited.precision() >= stored.precision();
  }

  private static ConfigException createError(String change) {
    return new ConfigException("the federation file does not fit the stored data: " + change);
  }
}

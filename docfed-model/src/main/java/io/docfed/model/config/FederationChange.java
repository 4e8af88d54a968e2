package io.docfed.model.config;

import com.google.common.collect.Iterables;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Source;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Atom;
import java.util.List;

/**
 * Decides whether stored data stays valid under an edited federation file. Every check throws a
 * {@link ConfigException} that names the first change that would hide or misread stored data.
 */
public final class FederationChange {
  /** Whether a required field may have become nullable. */
  public enum Nullability {
    /** For processes that exchange rows, whose encoding depends on it. */
    EQUAL,
    /** For stored rows, whose encoding does not. */
    WIDENED
  }

  private FederationChange() {}

  /** Checks that {@code edited} can read the rows that all sources of {@code stored} wrote. */
  public static void checkCompatible(Federation stored, Federation edited) {
    for (Source source : stored.getSources()) {
      checkSource(stored.getSchema(), source, edited, Nullability.WIDENED);
    }
  }

  /**
   * Checks the part of {@code edited} that concerns one source. Accepts the removal of a read-only
   * source, a read-only source that becomes managed, appended nullable fields, appended
   * collections, a larger precision, wider selections, and any change of capabilities, indexes,
   * store options or replica count. The commit log decides about the ranges after the first.
   */
  public static void checkSource(
      Schema storedSchema, Source before, Federation edited, Nullability nullability) {
    Source after = edited.findSource(before.name());
    if (after != null) {
      checkSource(storedSchema, before, edited.getSchema(), after, nullability);
    } else if (before.readOnly() && edited.getRemovedSourceNames().contains(before.name())) {
      checkFields(storedSchema, before, edited.getSchema(), nullability);
    } else {
      throw createError(
          "source "
              + before
              + " was removed"
              + (before.readOnly()
                  ? "; to confirm that, list it in removed_sources"
                  : ", but is not read-only"));
    }
  }

  /** Compares two definitions of one source, each with its own schema. */
  public static void checkSource(
      Schema storedSchema,
      Source before,
      Schema editedSchema,
      Source after,
      Nullability nullability) {
    checkFields(storedSchema, before, editedSchema, nullability);
    checkRanges(before, after);
    if (!after.store().type().equals(before.store().type())) {
      throw createError("the store type of " + before + " changed");
    }
    if (after.isLive() != before.isLive()) {
      throw createError(
          "the mode of %s changed from %s to %s"
              .formatted(before, before.mode().getConfigName(), after.mode().getConfigName()));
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

  /**
   * Checks that one schema can extend both {@code other} and the part of {@code storedSchema} that
   * the source holds. {@code other} may lack appended fields, or have a smaller precision.
   */
  public static void checkSharedFields(Schema storedSchema, Source source, Schema other) {
    checkIdentity(storedSchema, other);
    for (FragmentView view : source.views()) {
      if (view.fragment().index() < other.fragments().size()) {
        List<Field> fields = getSameFragment(view.fragment(), other).fields();
        for (Field field : view.fields()) {
          if (field.index() < fields.size()) {
            checkEncoding(view.fragment(), field, fields.get(field.index()), Nullability.EQUAL);
          }
        }
      }
    }
  }

  public static ConfigException createError(String change) {
    return new ConfigException("the federation file does not fit the stored data: " + change);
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

  /** Ignores the fields of other sources, which may not have accepted them yet. */
  private static void checkFields(
      Schema stored, Source source, Schema edited, Nullability nullability) {
    checkIdentity(stored, edited);
    for (FragmentView view : source.views()) {
      Fragment before = view.fragment();
      List<Field> fields = getSameFragment(before, edited).fields();
      for (Field field : view.fields()) {
        if (field.index() >= fields.size()
            || fields.get(field.index()).type().precision() < field.type().precision()) {
          throw createFieldError(before, field);
        }
        checkEncoding(before, field, fields.get(field.index()), nullability);
      }
      for (Field added : Iterables.skip(fields, before.fields().size())) {
        if (!added.nullable()) {
          throw createError("the added field " + added + " of " + before + " is not nullable");
        }
      }
    }
  }

  private static void checkIdentity(Schema stored, Schema edited) {
    if (!stored.identityType().equals(edited.identityType())) {
      throw createError("the identity's type changed");
    }
  }

  private static Fragment getSameFragment(Fragment stored, Schema edited) {
    if (edited.fragments().indexOf(stored) != stored.index()) {
      throw createError(stored + " was removed, renamed or reordered");
    }
    return edited.getFragment(stored.index());
  }

  /** A DECIMAL is stored as an integer at its scale, so another scale would misread it. */
  private static void checkEncoding(
      Fragment fragment, Field stored, Field edited, Nullability nullability) {
    if (!edited.equals(stored)
        || edited.type().kind() != stored.type().kind()
        || edited.type().scale() != stored.type().scale()) {
      throw createFieldError(fragment, stored);
    }
    if (edited.nullable() != stored.nullable()
        && (stored.nullable() || nullability == Nullability.EQUAL)) {
      throw createError(
          "field %s of %s became %s"
              .formatted(stored, fragment, edited.nullable() ? "nullable" : "required"));
    }
  }

  private static ConfigException createFieldError(Fragment fragment, Field field) {
    return createError(
        "field "
            + field
            + " of "
            + fragment
            + " was removed, renamed, reordered or given another type; only the precision of a DECIMAL may grow");
  }
}

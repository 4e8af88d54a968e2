package io.docfed.source.wire;

import io.docfed.model.schema.Field;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Output;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import org.jspecify.annotations.Nullable;

/**
 * A hash of the names and encodings of the fields that a subquery uses. The commit log cannot
 * compare two processes' declarations of an appended field before it has recorded one.
 */
final class FieldFingerprint {
  private static final int MULTIPLIER = 0x9E3779B1;

  private int hash;

  private FieldFingerprint() {}

  static long compute(Subquery<?> subquery) {
    FieldFingerprint fingerprint = new FieldFingerprint();
    fingerprint.addSubquery(subquery);
    return Integer.toUnsignedLong(fingerprint.hash);
  }

  private void addSubquery(Subquery<?> subquery) {
    switch (subquery) {
      case Subquery.Find find -> {
        find.selection().atoms().forEach(this::addAtom);
        addField(find.order().field());
        find.outputs().forEach(this::addOutput);
      }
      case Subquery.Fetch fetch -> {
        for (RowProjection projection : fetch.projections()) {
          addAtom(projection.atom());
          projection.fields().forEach(this::addField);
        }
      }
      case Subquery.FetchChunk chunk -> addSubquery(chunk.fetch());
      case Subquery.FindAny any ->
          any.alternatives().forEach(atoms -> atoms.forEach(this::addAtom));
      case Subquery.Count(Selection selection) -> selection.atoms().forEach(this::addAtom);
      case Subquery.Bounds(Selection selection) -> selection.atoms().forEach(this::addAtom);
      case Subquery.Statistics _ -> {}
    }
  }

  private void addOutput(Output output) {
    switch (output) {
      case Output.HeaderValue(Field field) -> addField(field);
      case Output.ItemCount(Atom atom) -> addAtom(atom);
      case Output.ItemSum(Atom atom, Field field) -> {
        addAtom(atom);
        addField(field);
      }
    }
  }

  private void addAtom(Atom atom) {
    addNumber(atom.fragment().name().hashCode());
    for (FieldFilter filter : atom.filters()) {
      addField(filter.field());
    }
  }

  private void addField(@Nullable Field field) {
    if (field != null) {
      addNumber(field.name().hashCode());
      addNumber(field.type().kind().ordinal());
      addNumber(field.type().scale());
      addNumber(field.nullable() ? 1 : 0);
    }
  }

  private void addNumber(int number) {
    hash = (hash + number) * MULTIPLIER;
  }
}

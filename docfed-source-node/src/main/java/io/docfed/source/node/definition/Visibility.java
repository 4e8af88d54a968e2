package io.docfed.source.node.definition;

import io.docfed.model.DocfedException;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Row;
import io.docfed.model.value.ValueParser;
import io.docfed.source.client.DefinitionRegistry;
import io.docfed.source.node.baseline.AdoptionCommits;
import io.docfed.source.node.baseline.MappingChange;
import io.docfed.source.node.read.CapabilityCheck;
import io.docfed.source.wire.SourceDefinition;
import io.docfed.source.wire.SourceViews;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node may show and accept while some mediator may not know its definition.
 *
 * @param source as the node's federation file defines it
 * @param needsAttachment whether the shard's rows exist only from its first commit on
 * @param isAttachmentPending whether that commit is still to come
 * @param inEffect the source as every mediator knows it, or null until the log has recorded it
 * @param narrowerViews the views of inEffect, if the node's own definition is wider
 * @param replacedConstants the fields that have a constant in inEffect, and a column in source
 * @param earlierCapabilities allows what mediators planned before an edit removed a capability
 */
public record Visibility(
    Source source,
    boolean needsAttachment,
    boolean isAttachmentPending,
    @Nullable Source inEffect,
    @Nullable SourceViews narrowerViews,
    List<Field> replacedConstants,
    @Nullable CapabilityCheck earlierCapabilities) {
  public static Visibility create(
      SourceDefinition own,
      @Nullable SourceDefinition inEffect,
      boolean needsAttachment,
      boolean isAttachmentPending,
      @Nullable CapabilityCheck earlierCapabilities) {
    return new Visibility(
        own.source(),
        needsAttachment,
        isAttachmentPending,
        inEffect == null ? null : inEffect.source(),
        inEffect == null || inEffect.covers(own) ? null : SourceViews.of(inEffect.source()),
        inEffect == null ? List.of() : MappingChange.listReplacedConstants(inEffect, own),
        earlierCapabilities);
  }

  /** Returns whether the shard is empty at a snapshot in which its last commit is lastCommit. */
  public boolean hidesRows(long lastCommit) {
    return needsAttachment && lastCommit == 0;
  }

  /**
   * Refuses to read the rows that a wider condition has added to a read-only source: an outdated
   * mediator would assume that they satisfy the narrower one. Refuses the versions of a source that
   * becomes managed, because they are still in the commit log.
   */
  public void checkReadable(Subquery<?> subquery) {
    if (isBecomingManaged() && Subquery.readsVersion(subquery)) {
      throw createRefusal();
    }
    if (narrowerViews == null || inEffect == null || !inEffect.readOnly()) {
      return;
    }
    for (FragmentView view : source.views()) {
      boolean isNewFragment =
          narrowerViews.views().stream().noneMatch(old -> old.fragment().equals(view.fragment()));
      if (isNewFragment ? !view.selection().isEmpty() : !narrowerViews.coversRows(view)) {
        throw createRefusal();
      }
    }
  }

  /** Refuses a change that an outdated mediator would misread, or erase with its next amendment. */
  public void checkChange(DocumentChange change) {
    if (inEffect == null || isBecomingManaged()) {
      throw createRefusal();
    }
    List<Field> appendedFields = AdoptionCommits.listAppendedFields(source, narrowerViews);
    for (RowChange row : change.rows()) {
      if ((!appendedFields.isEmpty() && mayChangeValues(row, appendedFields))
          || (!replacedConstants.isEmpty() && mayChangeValues(row, replacedConstants))) {
        throw createRefusal();
      }
      if (row.before() != null && isNewlySelected(row.fragmentIndex(), row.before())) {
        throw createRefusal();
      }
      Row after = row.after();
      if (after != null
          && ((narrowerViews != null && !narrowerViews.coversRow(row.fragmentIndex(), after))
              || exceedsPrecision(inEffect, row, after))) {
        throw createRefusal();
      }
    }
  }

  private boolean isNewlySelected(int fragmentIndex, Row row) {
    return narrowerViews != null && narrowerViews.rejectsRow(fragmentIndex, row);
  }

  /**
   * The database may have values for the appended fields, of which an outdated mediator would lose
   * those of a document that it moves. {@link AdoptionCommits} needs them to be constant too.
   */
  private static boolean mayChangeValues(RowChange row, List<Field> appendedFields) {
    boolean isUpdate = row.before() != null && row.after() != null;
    return appendedFields.stream()
        .anyMatch(
            field ->
                field.fragmentIndex() == row.fragmentIndex()
                    ? !isUpdate || row.setsField(field)
                    : !isUpdate && row.fragmentIndex() == Schema.HEADER_INDEX);
  }

  private static boolean exceedsPrecision(Source definition, RowChange row, Row after) {
    for (FragmentView view : definition.views()) {
      if (view.fragment().index() == row.fragmentIndex()) {
        for (Field field : view.fields()) {
          if (field.type().precision() > 0
              && after.get(field) instanceof Long value
              && (row.before() == null || !value.equals(row.before().get(field)))
              && !ValueParser.isInRange(field.type(), value)) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private boolean isBecomingManaged() {
    return inEffect != null && inEffect.readOnly() && !source.readOnly();
  }

  /** Until the attachment, the database's rows are unknown. Only earlier snapshots lack them. */
  public void checkAttached() {
    if (isAttachmentPending) {
      throw createRefusal();
    }
  }

  public void checkAmendable(long lastCommit) {
    if (hidesRows(lastCommit)) {
      throw createRefusal();
    }
  }

  public void checkImportable() {
    if (isAttachmentPending || inEffect == null || narrowerViews != null) {
      throw createRefusal();
    }
  }

  private DocfedException createRefusal() {
    return DefinitionRegistry.createPendingError(source);
  }
}

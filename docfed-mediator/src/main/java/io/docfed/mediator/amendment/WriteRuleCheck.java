package io.docfed.mediator.amendment;

import com.google.common.collect.Iterables;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.RowChange;
import io.docfed.model.change.Snapshot;
import io.docfed.model.change.WriteRule;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses, for one amendment, a change that would run a database's rule which can read a hidden
 * field. Under {@code CHECK (amount <= credit_limit)}, the outcomes of twenty amounts would give
 * the limit. The rules are read for each amendment, because their owner can add one at any time.
 */
final class WriteRuleCheck {
  /** The name under which a policy trusts what the columns of all databases can hold. */
  private static final String COLUMN_TYPES = "column_types";

  private record SourceChange(Source source, RowChange change) {}

  private final CoordinatorContext context;
  private final DocumentId id;
  private final Snapshot snapshot;
  private final PolicyGuard guard;
  private final Map<Source, List<WriteRule>> disclosingRulesBySource = new HashMap<>();
  private @Nullable SourceChange previous;

  WriteRuleCheck(CoordinatorContext context, DocumentId id, Snapshot snapshot, PolicyGuard guard) {
    this.context = context;
    this.id = id;
    this.snapshot = snapshot;
    this.guard = guard;
  }

  /** Returns a sink that passes on the changes that the user may make, and throws FORBIDDEN. */
  ChangeRouter.Sink guardSink(ChangeRouter.Sink sink) {
    return !guard.hasHiddenFields()
        ? sink
        : (source, change) -> {
          checkItemMove(new SourceChange(source, change));
          checkChange(source, change);
          sink.accept(source, change);
        };
  }

  /** Does not depend on the document's items, whose existence may be hidden. */
  void checkHeaderMove(Row before, Row after) {
    if (guard.hasHiddenFields()) {
      context.federation().getSources().stream()
          .filter(source -> !ChangeRouter.holdsDocument(source, before))
          .filter(source -> ChangeRouter.holdsDocument(source, after))
          .forEach(source -> source.views().forEach(view -> checkTarget(source, view)));
    }
  }

  /** The router passes an item's deletion and its insertion at another source consecutively. */
  private void checkItemMove(SourceChange current) {
    SourceChange other = previous;
    previous = current;
    int fragmentIndex = current.change().fragmentIndex();
    if (other != null
        && fragmentIndex != Schema.HEADER_INDEX
        && fragmentIndex == other.change().fragmentIndex()
        && current.change().getKey().equals(other.change().getKey())) {
      Fragment collection = context.federation().getSchema().getFragment(fragmentIndex);
      Stream.of(other, current)
          .filter(half -> half.change().before() == null)
          .forEach(half -> checkTarget(half.source(), half.source().getView(collection)));
    }
  }

  /** Whether a column, a code list or a constant accepts a hidden value discloses that value. */
  private void checkTarget(Source target, FragmentView view) {
    WriteRule rule = WriteRule.createConstraint(COLUMN_TYPES, view.fields());
    if (target.hasOwnerRows() && !target.readOnly() && guard.canDiscloseHiddenField(rule)) {
      throw new DocfedException(
          ErrorCode.FORBIDDEN,
          "you cannot move data that is hidden from you into source %s, whose columns may refuse some values; if they hold all, an administrator can add %s to the trusted_rules of your policy"
              .formatted(target, COLUMN_TYPES));
    }
  }

  private void checkChange(Source source, RowChange change) {
    for (WriteRule rule : disclosingRulesBySource.computeIfAbsent(source, this::readRules)) {
      for (Field field : rule.triggeringFields()) {
        if (guard.isVisible(field) && writesField(change, field)) {
          throw new DocfedException(
              ErrorCode.FORBIDDEN,
              "you cannot write %s: the rule %s of source %s can compare it with a field that is hidden from you; if it discloses nothing, an administrator can add it to the trusted_rules of your policy"
                  .formatted(field, rule.name(), source));
        }
      }
    }
  }

  private static boolean writesField(RowChange change, Field field) {
    Row before = change.before();
    Row after = change.after();
    return field.fragmentIndex() == change.fragmentIndex()
        && (before == null
            || after == null
            || !Objects.equals(before.get(field), after.get(field)));
  }

  private List<WriteRule> readRules(Source source) {
    // A rule can reach any external database, but no embedded store.
    Set<Field> reachableFields =
        context.federation().getSources().stream()
            .filter(Source::hasOwnerRows)
            .flatMap(other -> other.views().stream())
            .flatMap(view -> view.fields().stream())
            .collect(Collectors.toSet());
    if (!source.hasOwnerRows() || reachableFields.stream().allMatch(guard::isVisible)) {
      return List.of();
    }
    SourceCalls<List<WriteRule>> calls = new SourceCalls<>();
    calls.add(
        source,
        context
            .writer()
            .listWriteRules(
                context.federation().getShard(source, id),
                snapshot,
                Deadline.after(PageFetcher.CALL_TIMEOUT)));
    return Iterables.getOnlyElement(calls.awaitAll()).stream()
        .map(
            rule ->
                new WriteRule(
                    rule.name(),
                    rule.triggeringFields(),
                    rule.inputFields().stream().filter(reachableFields::contains).toList()))
        .filter(guard::canDiscloseHiddenField)
        .toList();
  }
}

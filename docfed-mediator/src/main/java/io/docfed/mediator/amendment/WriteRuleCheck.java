package io.docfed.mediator.amendment;

import com.google.common.collect.Iterables;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.RowChange;
import io.docfed.model.change.Snapshot;
import io.docfed.model.change.WriteRule;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Field;
import io.docfed.model.value.Row;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Refuses, for one amendment, a change that would run a database's rule which can read a hidden
 * field. Under {@code CHECK (amount <= credit_limit)}, the outcomes of twenty amounts would give
 * the limit. The rules are read for each amendment, because their owner can add one at any time.
 */
final class WriteRuleCheck {
  private final CoordinatorContext context;
  private final DocumentId id;
  private final Snapshot snapshot;
  private final PolicyGuard guard;
  private final Map<Source, List<WriteRule>> disclosingRulesBySource = new HashMap<>();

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
          checkChange(source, change);
          sink.accept(source, change);
        };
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
    if (!source.hasOwnerRows()
        || source.views().stream()
            .allMatch(view -> view.fields().stream().allMatch(guard::isVisible))) {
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
        .filter(guard::canDiscloseHiddenField)
        .toList();
  }
}

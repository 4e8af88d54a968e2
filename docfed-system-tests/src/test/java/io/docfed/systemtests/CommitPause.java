package io.docfed.systemtests;

import io.docfed.mediator.amendment.AmendmentObserver;
import io.docfed.model.id.DocumentId;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Runs a test's action between an amendment's prepare and its commit. */
public final class CommitPause implements AmendmentObserver {
  private static final Map<DocumentId, Runnable> ACTIONS = new ConcurrentHashMap<>();

  static void runBeforeNextCommit(DocumentId id, Runnable action) {
    ACTIONS.put(id, action);
  }

  @Override
  public void onStep(Step step, DocumentId id) {
    Runnable action = step == Step.PREPARED ? ACTIONS.remove(id) : null;
    if (action != null) {
      action.run();
    }
  }
}

package io.docfed.source.node.recovery;

import io.docfed.commitlog.LogPosition;
import io.docfed.model.id.DocumentId;

/** The commits that remain after the loss of the commit log: those of a backup, or none. */
public interface SurvivingLog {
  SurvivingLog EMPTY =
      new SurvivingLog() {
        @Override
        public long getHeadNumber() {
          return 0;
        }

        @Override
        public boolean containsPosition(LogPosition position) {
          return position.number() == 0;
        }

        @Override
        public long findLastAmendment(DocumentId id) {
          return 0;
        }

        @Override
        public boolean containsAmendment(String amendmentId) {
          return false;
        }
      };

  long getHeadNumber();

  boolean containsPosition(LogPosition position);

  /** Returns the number of the document's last amendment, or 0. */
  long findLastAmendment(DocumentId id);

  boolean containsAmendment(String amendmentId);
}

package io.docfed.model;

import java.util.Collection;

/** This mediator's federation file lacks views in use, so it cannot give even a partial answer. */
public final class OutdatedMediatorException extends DocfedException {
  private static final long serialVersionUID = 1;

  public OutdatedMediatorException(Collection<String> sourceNames) {
    this(
        createSourceUnreachable(
            sourceNames,
            "its view or one of its ranges is not in this mediator's federation file: restart the mediator with the current one"));
  }

  /** The {@code mismatch} names what the file contradicts in the sources' definitions. */
  public OutdatedMediatorException(Collection<String> sourceNames, String mismatch) {
    this(createSourceUnreachable(sourceNames, mismatch + "; correct this process's files"));
  }

  private OutdatedMediatorException(DocfedException error) {
    super(error.getCode(), error.getMessage(), error.getUnreachableSources(), null);
  }
}

package io.docfed.cli.change;

import io.docfed.cli.io.CommandException;

/** A change of the definition has ended without any effect. */
public final class ChangeAbortedException extends CommandException {
  private static final long serialVersionUID = 1;

  ChangeAbortedException(String reason) {
    super("the change was aborted, because " + reason);
  }
}

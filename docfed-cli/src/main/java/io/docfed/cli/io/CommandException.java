package io.docfed.cli.io;

/** A failure whose message is all that the user needs, so no stack trace is printed. */
public class CommandException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public CommandException(String message) {
    super(message);
  }
}

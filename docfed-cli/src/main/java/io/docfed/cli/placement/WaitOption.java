package io.docfed.cli.placement;

import picocli.CommandLine.Option;

/** The option of the commands whose work the agents finish. */
final class WaitOption {
  @Option(
      names = "--no-wait",
      description =
          "Return once the request is recorded. `docfed cluster hosts` shows its progress.")
  private boolean skipsWait;

  boolean shouldWait() {
    return !skipsWait;
  }
}

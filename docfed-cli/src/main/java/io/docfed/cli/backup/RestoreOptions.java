package io.docfed.cli.backup;

import picocli.CommandLine.Option;

/** The omissions of a backup that the operator accepts. */
final class RestoreOptions {
  @Option(
      names = "--mapped-fields-only",
      description =
          "Accept that the unmapped columns and properties of managed databases are not restored.")
  boolean mappedFieldsOnly;

  @Option(
      names = "--accept-missing-items",
      description = "Accept that a backup of format 1 may lack the items that the error names.")
  boolean acceptsMissingItems;
}

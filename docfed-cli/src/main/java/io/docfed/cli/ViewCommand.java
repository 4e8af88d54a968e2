package io.docfed.cli;

import io.docfed.cli.cluster.ViewListCommand;
import picocli.CommandLine.Command;

/** {@code docfed view}. */
@Command(
    name = "view",
    description = "Inspect the materialized views, or propose some.",
    subcommands = {ViewListCommand.class, ViewSuggestCommand.class})
final class ViewCommand {}

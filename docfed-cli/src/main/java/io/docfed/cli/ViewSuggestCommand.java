package io.docfed.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLGenerator;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.docfed.cli.audit.StoredAuditFiles;
import io.docfed.cli.io.CommandException;
import io.docfed.mediator.load.TextStreams;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.json.JsonInput;
import io.docfed.storage.DirectoryStorage;
import io.docfed.storage.StoredObject;
import io.docfed.view.suggest.ViewAdvisor;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code docfed view suggest}. */
@Command(
    name = "suggest",
    description = "Propose materialized views for the statements in audit logs. Needs no cluster.")
final class ViewSuggestCommand implements Callable<Integer> {
  private static final YAMLMapper YAML =
      YAMLMapper.builder()
          .disable(YAMLGenerator.Feature.WRITE_DOC_START_MARKER, YAMLGenerator.Feature.SPLIT_LINES)
          .build();

  @Option(
      names = "--config",
      paramLabel = "FILE",
      required = true,
      description = "The federation file.")
  private Path config = Path.of("");

  @Option(
      names = "--min-share",
      paramLabel = "PERCENT",
      description =
          "The share of the searches that a filtered view must serve. Default: ${DEFAULT-VALUE}.")
  private double minSharePercent = 5;

  @Parameters(
      paramLabel = "AUDIT_FILE",
      description = "The mediators' audit.jsonl files, or their gzipped archives.")
  private List<Path> auditFiles = List.of();

  @Mixin private StoredAuditFiles storedFiles = new StoredAuditFiles();

  @Override
  public Integer call() throws IOException {
    if (!(minSharePercent > 0 && minSharePercent <= 100)) {
      throw new CommandException(
          "--min-share must be above 0 and at most 100, but is " + minSharePercent);
    }
    if (auditFiles.isEmpty() && !storedFiles.hasLocation()) {
      throw new CommandException("give audit files, or --from");
    }
    ViewAdvisor advisor = new ViewAdvisor(FederationLoader.load(config));
    for (Path file : auditFiles) {
      readStatements(new StoredObject(new DirectoryStorage(Path.of("")), file.toString()), advisor);
    }
    if (storedFiles.hasLocation()) {
      storedFiles.readFiles(file -> readStatements(file, advisor));
    }
    if (advisor.getSearchCount() == 0) {
      throw new CommandException("the audit files have no search that is valid in " + config);
    }
    System.out.printf(
        Locale.ROOT,
        "# From %,d searches. Statements do not show how many documents a filter keeps:%n"
            + "# compare the sizes in `docfed view list`, and remove a filtered view that is not small.%n"
            + "materialized_views:%n",
        advisor.getSearchCount());
    for (ViewAdvisor.Proposal proposal : advisor.proposeViews(minSharePercent / 100)) {
      System.out.printf(
          Locale.ROOT, "  # For %.0f%% of the searches.%n", proposal.searchShare() * 100);
      System.out.print(
          YAML.writeValueAsString(Map.of(proposal.name(), proposal.definition())).indent(2));
    }
    return 0;
  }

  /** The file of a running or crashed mediator may have part of a record. */
  private static void readStatements(StoredObject file, ViewAdvisor advisor) throws IOException {
    try (InputStream raw = file.openInput();
        BufferedReader reader =
            new BufferedReader(
                new InputStreamReader(TextStreams.openUtf8(raw), StandardCharsets.UTF_8))) {
      long lineNumber = 0;
      long invalidLineCount = 0;
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        lineNumber++;
        try {
          addRecord(JsonInput.MAPPER.readTree(line), advisor);
        } catch (JsonProcessingException _) {
          if (invalidLineCount++ == 0) {
            System.err.println(
                file + ":" + lineNumber + ": skipping this and any later line that is not JSON");
          }
        }
      }
    }
  }

  private static void addRecord(JsonNode record, ViewAdvisor advisor) {
    if (record.path("operation").asText().equals("query")
        && record.path("outcome").asText().equals("STARTED")) {
      List<@Nullable Object> parameters = new ArrayList<>();
      record.path("parameters").forEach(parameter -> parameters.add(parameter.textValue()));
      advisor.addStatement(record.path("text").asText(), parameters);
    }
  }
}

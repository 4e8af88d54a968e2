package io.docfed.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.cli.io.MediatorClient;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that edit the policy of a user or a role. */
final class PolicyOptions {
  @Option(
      names = "--row-filter",
      paramLabel = "SQL",
      description = "The user sees only documents whose header satisfies this predicate.")
  private @Nullable String rowFilter;

  @Option(
      names = "--hide",
      split = ",",
      paramLabel = "FIELD",
      description = "A header field, a collection or COLLECTION.FIELD that the user cannot read.")
  private @Nullable List<String> hiddenFields;

  @Option(
      names = "--trust",
      split = ",",
      paramLabel = "TABLE.RULE",
      description = "A database's trigger or constraint that discloses no hidden field.")
  private @Nullable List<String> trustedRules;

  @Option(
      names = "--replace-policy",
      description = "Remove the parts of the stored policy that are not given.")
  private boolean replacesPolicy;

  /** Returns the fields of a request, which omit the parts that keep their stored values. */
  ObjectNode toJson() {
    ObjectNode body = MediatorClient.createObject();
    if (rowFilter != null || replacesPolicy) {
      body.put("row_filter", rowFilter);
    }
    putNames(body, "hidden_fields", hiddenFields);
    putNames(body, "trusted_rules", trustedRules);
    return body;
  }

  private void putNames(ObjectNode body, String key, @Nullable List<String> names) {
    if (names != null || replacesPolicy) {
      Objects.requireNonNullElse(names, List.<String>of()).forEach(body.putArray(key)::add);
    }
  }
}

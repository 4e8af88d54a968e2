package io.docfed.server.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.mediator.access.AccessPolicy;
import io.docfed.mediator.access.Role;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Federation;
import io.docfed.server.json.Json;
import io.docfed.server.json.JsonFields;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Reads and writes the role and policy of a user, or of a role that JWTs claim. */
final class PolicyJson {
  static final List<String> FIELD_NAMES = List.of("row_filter", "hidden_fields", "trusted_rules");

  private final Supplier<Federation> federation;

  PolicyJson(Supplier<Federation> federation) {
    this.federation = federation;
  }

  static Role parseRole(String name) {
    return Arrays.stream(Role.values())
        .filter(candidate -> candidate.name().equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(
            () -> JsonFields.createInvalid("role", "must be analyst, officer or administrator"));
  }

  /**
   * Returns a function from the stored policy to the requested one, which throws if that cannot be
   * enforced. An omitted field keeps its value, so that changing a role cannot lift a restriction.
   */
  UnaryOperator<AccessPolicy> parseEditor(JsonFields fields, Role role) {
    String rowFilter = fields.findString("row_filter");
    Set<String> hiddenFields = readNames(fields, "hidden_fields");
    Set<String> trustedRules = readNames(fields, "trusted_rules");
    return stored -> {
      AccessPolicy policy =
          new AccessPolicy(
              fields.isOmitted("row_filter") ? stored.rowFilter() : rowFilter,
              fields.isOmitted("hidden_fields") ? stored.hiddenFields() : hiddenFields,
              fields.isOmitted("trusted_rules") ? stored.trustedRules() : trustedRules);
      if (role == Role.ADMINISTRATOR && !policy.isUnrestricted()) {
        throw JsonFields.createInvalid(
            "role", "cannot be administrator for a user with a policy, who could remove it");
      }
      policy.checkEnforceable(federation.get());
      return policy;
    };
  }

  private static Set<String> readNames(JsonFields fields, String key) {
    return fields.getArray(key).stream().map(JsonNode::asText).collect(Collectors.toSet());
  }

  static ObjectNode describe(Role role, AccessPolicy policy) {
    ObjectNode description =
        Json.createObject()
            .put("role", role.getName())
            .put("row_filter", policy.rowFilter())
            .putPOJO("hidden_fields", new TreeSet<>(policy.hiddenFields()));
    return policy.trustedRules().isEmpty()
        ? description
        : description.putPOJO("trusted_rules", new TreeSet<>(policy.trustedRules()));
  }

  /** Adds why a stored policy cannot be enforced in today's federation, if so. */
  ObjectNode describeStored(Role role, AccessPolicy policy) {
    try {
      policy.checkEnforceable(federation.get());
      return describe(role, policy);
    } catch (DocfedException e) {
      return describe(role, policy).put("problem", e.getMessage());
    }
  }
}

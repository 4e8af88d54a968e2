package io.docfed.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.io.MediatorClient;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code docfed user}. */
@Command(name = "user", description = "Manage users, their roles and their policies.")
final class UserCommand {
  @Command(
      name = "set",
      description = "Create or change a user. An omitted part of the policy stays as it is.")
  void setUser(
      @Mixin ConnectionOptions connection,
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--role",
              required = true,
              paramLabel = "ROLE",
              description = "analyst, officer or administrator.")
          String role,
      @Option(
              names = "--row-filter",
              paramLabel = "SQL",
              description = "The user sees only documents whose header satisfies this predicate.")
          @Nullable String rowFilter,
      @Option(
              names = "--hide",
              split = ",",
              paramLabel = "FIELD",
              description =
                  "A header field, a collection or COLLECTION.FIELD that the user cannot read.")
          @Nullable List<String> hiddenFields,
      @Option(
              names = "--replace-policy",
              description = "Remove the parts of the stored policy that are not given.")
          boolean replacesPolicy)
      throws IOException, InterruptedException {
    ObjectNode body = MediatorClient.createObject().put("role", role);
    if (rowFilter != null || replacesPolicy) {
      body.put("row_filter", rowFilter);
    }
    if (hiddenFields != null || replacesPolicy) {
      Objects.requireNonNullElse(hiddenFields, List.<String>of())
          .forEach(body.putArray("hidden_fields")::add);
    }
    System.out.println(ApiCall.send(connection, "PUT", "/v1/users/" + ApiCall.escape(name), body));
  }

  @Command(name = "list", description = "Print one line of JSON for each user.")
  void listUsers(@Mixin ConnectionOptions connection) throws IOException, InterruptedException {
    ApiCall.printList(connection, "/v1/users", "users");
  }

  @Command(
      name = "confirm",
      description = "Give users their stored role and policy again after a restore.")
  void confirmUsers(
      @Mixin ConnectionOptions connection,
      @Parameters(paramLabel = "NAME", arity = "0..*") @Nullable List<String> names,
      @Option(
              names = "--role-claims",
              description =
                  "Accept the role that a JWT claims again, for people who are not stored users.")
          boolean roleClaims)
      throws IOException, InterruptedException {
    if (names == null && !roleClaims) {
      throw new CommandException("give the names of users, or --role-claims");
    }
    ObjectNode body = MediatorClient.createObject().put("role_claims", roleClaims);
    if (names != null) {
      names.forEach(body.putArray("users")::add);
    }
    ApiCall.send(connection, "POST", "/v1/account-confirmations", body);
  }

  @Command(name = "delete", description = "Delete a user and revoke the user's tokens.")
  void deleteUser(@Mixin ConnectionOptions connection, @Parameters(paramLabel = "NAME") String name)
      throws IOException, InterruptedException {
    ApiCall.send(connection, "DELETE", "/v1/users/" + ApiCall.escape(name), null);
  }
}

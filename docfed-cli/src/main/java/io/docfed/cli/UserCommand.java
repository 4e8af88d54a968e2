package io.docfed.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.io.MediatorClient;
import java.io.IOException;
import java.util.List;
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
      @Mixin PolicyOptions policy)
      throws IOException, InterruptedException {
    ObjectNode body = policy.toJson().put("role", role);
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

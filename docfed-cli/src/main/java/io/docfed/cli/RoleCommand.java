package io.docfed.cli;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code docfed role}. */
@Command(
    name = "role",
    description = "Manage the policies of people who have a JWT with a role and no stored user.")
final class RoleCommand {
  private static final String PATH = "/v1/role-policies";

  @Command(
      name = "set",
      description = {
        "Accept JWTs that claim the role, under a policy.",
        "An omitted part of the policy stays as it is, and restricts nothing at first."
      })
  void setPolicy(
      @Mixin ConnectionOptions connection,
      @Parameters(paramLabel = "ROLE", description = "analyst, officer or administrator.")
          String role,
      @Mixin PolicyOptions policy)
      throws IOException, InterruptedException {
    System.out.println(
        ApiCall.send(connection, "PUT", PATH + "/" + ApiCall.escape(role), policy.toJson()));
  }

  @Command(name = "list", description = "Print one line of JSON for each role that has a policy.")
  void listPolicies(@Mixin ConnectionOptions connection) throws IOException, InterruptedException {
    ApiCall.printList(connection, PATH, "role_policies");
  }

  @Command(name = "delete", description = "Stop accepting JWTs by their claim of the role.")
  void deletePolicy(
      @Mixin ConnectionOptions connection, @Parameters(paramLabel = "ROLE") String role)
      throws IOException, InterruptedException {
    ApiCall.send(connection, "DELETE", PATH + "/" + ApiCall.escape(role), null);
  }
}

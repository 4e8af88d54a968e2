package io.docfed.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.io.MediatorClient;
import io.docfed.server.auth.Tokens;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code docfed token}. */
@Command(name = "token", description = "Issue, list and revoke tokens.")
final class TokenCommand {
  @Command(
      name = "issue",
      description = "Print a new token. Only its hash is stored, so it cannot be shown again.")
  void issueToken(
      @Mixin ConnectionOptions connection,
      @Parameters(paramLabel = "USER") String user,
      @Option(
              names = "--expires-in",
              defaultValue = "90d",
              paramLabel = "TIME",
              description = "Such as 30s, 15m, 8h or 90d. Default: ${DEFAULT-VALUE}.")
          String lifetime)
      throws IOException, InterruptedException {
    ObjectNode body =
        MediatorClient.createObject()
            .put("user", user)
            .put("lifetime_seconds", parseLifetime(lifetime).toSeconds());
    JsonNode token = ApiCall.send(connection, "POST", "/v1/tokens", body);
    System.err.printf(
        "Token %s expires at %s.%n",
        token.path("token_id").asText(), token.path("expires_at").asText());
    System.out.println(token.path("token").asText());
  }

  @Command(
      name = "list",
      description = "Print one line of JSON for each token, without its secret.")
  void listTokens(@Mixin ConnectionOptions connection) throws IOException, InterruptedException {
    ApiCall.printList(connection, "/v1/tokens", "tokens");
  }

  @Command(
      name = "revoke",
      description = "Make a token invalid on every mediator, within 3 seconds.")
  void revokeToken(
      @Mixin ConnectionOptions connection,
      @Parameters(paramLabel = "TOKEN_ID", description = "The id, or the token itself.")
          String tokenId)
      throws IOException, InterruptedException {
    ApiCall.send(
        connection, "DELETE", "/v1/tokens/" + ApiCall.escape(Tokens.resolveId(tokenId)), null);
  }

  private static Duration parseLifetime(String text) {
    if (!text.matches("\\d{1,9}[smhd]")) {
      throw new CommandException(
          "--expires-in " + text + ": expected a number followed by s, m, h or d");
    }
    return Duration.parse((text.endsWith("d") ? "P" : "PT") + text);
  }
}

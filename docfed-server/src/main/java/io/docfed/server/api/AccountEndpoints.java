package io.docfed.server.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.mediator.access.AccessPolicy;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.access.Role;
import io.docfed.model.catalog.Federation;
import io.docfed.server.auth.AccountDirectory;
import io.docfed.server.auth.Accounts;
import io.docfed.server.auth.StoredToken;
import io.docfed.server.auth.Tokens;
import io.docfed.server.auth.User;
import io.docfed.server.http.Exchange;
import io.docfed.server.http.Route;
import io.docfed.server.json.Json;
import io.docfed.server.json.JsonFields;
import io.docfed.server.request.Operation;
import io.netty.handler.codec.http.HttpMethod;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Users, their tokens, and the policies of the roles that JWTs claim. */
public final class AccountEndpoints {
  private static final Duration DEFAULT_TOKEN_LIFETIME = Duration.ofDays(90);

  private final AccountDirectory directory;
  private final PolicyJson policies;

  public AccountEndpoints(AccountDirectory directory, Supplier<Federation> federation) {
    this.directory = directory;
    policies = new PolicyJson(federation);
  }

  public List<Route> listRoutes() {
    return List.of(
        Route.get(
            "/v1/me",
            Role.ANALYST,
            Operation.STATUS,
            exchange -> exchange.writeJson(describeUser(exchange.getPrincipal()))),
        createRoute(HttpMethod.GET, "/v1/users", this::listUsers),
        createRoute(HttpMethod.PUT, "/v1/users/{name}", this::putUser),
        createRoute(HttpMethod.DELETE, "/v1/users/{name}", this::deleteUser),
        createRoute(HttpMethod.GET, "/v1/role-policies", this::listRolePolicies),
        createRoute(HttpMethod.PUT, "/v1/role-policies/{role}", this::putRolePolicy),
        createRoute(HttpMethod.DELETE, "/v1/role-policies/{role}", this::deleteRolePolicy),
        createRoute(HttpMethod.POST, "/v1/account-confirmations", this::confirmAccess),
        createRoute(HttpMethod.GET, "/v1/tokens", this::listTokens),
        createRoute(HttpMethod.POST, "/v1/tokens", this::issueToken),
        createRoute(HttpMethod.DELETE, "/v1/tokens/{token_id}", this::revokeToken));
  }

  private static Route createRoute(HttpMethod method, String path, Route.Handler handler) {
    return Route.of(method, path, Role.ADMINISTRATOR, Operation.ACCOUNTS, handler);
  }

  /** Every handler calls this before it changes or lists accounts. */
  private static void auditStart(Exchange exchange, JsonNode... parameters) {
    exchange.request().describe(exchange.request().getText(), List.of(parameters));
    exchange.request().auditStart();
    exchange.checkAccess();
  }

  private void listUsers(Exchange exchange) {
    auditStart(exchange);
    Accounts accounts = directory.readLatest();
    List<ObjectNode> users =
        accounts.usersByName().values().stream()
            .sorted(Comparator.comparing(User::name))
            .map(
                user ->
                    Json.createObject()
                        .put("name", user.name())
                        .<ObjectNode>setAll(
                            policies.describeStored(user.role(), user.toPrincipal().policy()))
                        .put("confirmed", !accounts.unconfirmedNames().contains(user.name())))
            .toList();
    exchange.writeJson(
        Map.of("users", users, "role_claims_confirmed", !accounts.areRoleClaimsUnconfirmed()));
  }

  private void putUser(Exchange exchange) {
    JsonFields fields =
        new JsonFields(
            exchange.getBody(),
            Stream.concat(Stream.of("role"), PolicyJson.FIELD_NAMES.stream()).toList());
    Role role = PolicyJson.parseRole(fields.getString("role"));
    UnaryOperator<AccessPolicy> policyEditor = policies.parseEditor(fields, role);
    auditStart(exchange, Json.parse(exchange.getBody()));
    User user = directory.putUser(exchange.getPathParameter(0), role, policyEditor);
    exchange.writeJson(describeUser(user.toPrincipal()));
  }

  private void listRolePolicies(Exchange exchange) {
    auditStart(exchange);
    Accounts accounts = directory.readLatest();
    List<ObjectNode> descriptions = new ArrayList<>();
    for (Role role : Role.values()) {
      AccessPolicy policy = accounts.findRolePolicy(role);
      if (policy != null) {
        descriptions.add(policies.describeStored(role, policy));
      }
    }
    exchange.writeJson(Map.of("role_policies", descriptions));
  }

  private void putRolePolicy(Exchange exchange) {
    Role role = PolicyJson.parseRole(exchange.getPathParameter(0));
    UnaryOperator<AccessPolicy> policyEditor =
        policies.parseEditor(new JsonFields(exchange.getBody(), PolicyJson.FIELD_NAMES), role);
    auditStart(exchange, Json.parse(exchange.getBody()));
    exchange.writeJson(PolicyJson.describe(role, directory.putRolePolicy(role, policyEditor)));
  }

  private void deleteRolePolicy(Exchange exchange) {
    Role role = PolicyJson.parseRole(exchange.getPathParameter(0));
    auditStart(exchange);
    directory.deleteRolePolicy(role);
    exchange.writeJson(Map.of("status", "deleted"));
  }

  private void confirmAccess(Exchange exchange) {
    JsonFields fields = new JsonFields(exchange.getBody(), List.of("users", "role_claims"));
    List<String> userNames = fields.getArray("users").stream().map(JsonNode::asText).toList();
    boolean roleClaims = fields.getBoolean("role_claims", false);
    auditStart(
        exchange, Json.createObject().putPOJO("users", userNames).put("role_claims", roleClaims));
    directory.confirmAccess(userNames, roleClaims);
    exchange.writeJson(Map.of("status", "confirmed"));
  }

  private void deleteUser(Exchange exchange) {
    auditStart(exchange);
    directory.deleteUser(exchange.getPathParameter(0));
    exchange.writeJson(Map.of("status", "deleted"));
  }

  private void listTokens(Exchange exchange) {
    auditStart(exchange);
    List<ObjectNode> tokens =
        directory.readLatest().tokensByHash().values().stream()
            .sorted(
                Comparator.comparing(StoredToken::user)
                    .thenComparingLong(StoredToken::issuedAtMillis))
            .map(AccountEndpoints::describeToken)
            .toList();
    exchange.writeJson(Map.of("tokens", tokens));
  }

  private void issueToken(Exchange exchange) {
    JsonFields fields = new JsonFields(exchange.getBody(), List.of("user", "lifetime_seconds"));
    long lifetimeSeconds =
        fields.getLong(
            "lifetime_seconds",
            1,
            AccountDirectory.MAX_TOKEN_LIFETIME.toSeconds(),
            DEFAULT_TOKEN_LIFETIME.toSeconds());
    String user = fields.getString("user");
    String secret = Tokens.generateToken();
    auditStart(
        exchange,
        Json.createObject()
            .put("token_id", StoredToken.toId(Tokens.hashToken(secret)))
            .put("user", user)
            .put("lifetime_seconds", lifetimeSeconds));
    StoredToken token = directory.addToken(user, secret, Duration.ofSeconds(lifetimeSeconds));
    exchange.writeJson(describeToken(token).put("token", secret));
  }

  private void revokeToken(Exchange exchange) {
    auditStart(exchange);
    directory.revokeToken(Tokens.resolveId(exchange.getPathParameter(0)));
    exchange.writeJson(Map.of("status", "revoked"));
  }

  private static ObjectNode describeUser(Principal user) {
    return Json.createObject()
        .put("name", user.name())
        .setAll(PolicyJson.describe(user.role(), user.policy()));
  }

  private static ObjectNode describeToken(StoredToken token) {
    return Json.createObject()
        .put("token_id", token.getId())
        .put("user", token.user())
        .putPOJO("issued_at", Instant.ofEpochMilli(token.issuedAtMillis()))
        .putPOJO("expires_at", Instant.ofEpochMilli(token.expiresAtMillis()));
  }
}

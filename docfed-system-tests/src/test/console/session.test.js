// Signing in, and what happens when the token or the mediator stops working.
import assert from "node:assert/strict";
import { after } from "node:test";
import { OAuth2Server } from "oauth2-mock-server";
import { clickButton, getButton, getCard, openConsole, signIn, testInBrowser, waitForText } from "./support/browser.js";
import { MEDIATOR_URL, OIDC_PORT, callApi, createDossier, createUser, issueToken } from "./support/federation.js";
import { fillEditor, getResultIds, openHeaderEditor, previewAndCommit, runSql } from "./support/pages.js";

const PROVIDER_BUTTON = `Sign in at 127.0.0.1:${OIDC_PORT}`;

const provider = new OAuth2Server();
await provider.issuer.keys.generate("RS256");
await provider.start(OIDC_PORT, "127.0.0.1");
provider.issuer.url = `http://127.0.0.1:${OIDC_PORT}`;
const CLAIMS = { sub: "olga", aud: "docfed", roles: ["officer"] };
provider.service.on("beforeTokenSigning", (token) => Object.assign(token.payload, CLAIMS));
after(() => provider.stop());
await callApi("role-policies/officer", { method: "PUT", body: {} });

testInBrowser("a JWT whose role has no policy is refused with that reason", async (page) => {
  const token = await provider.issuer.buildToken({
    scopesOrTransform: (_, payload) => Object.assign(payload, CLAIMS, { roles: ["analyst"] }),
  });
  await page.goto(MEDIATOR_URL);
  await page.getByLabel("Token").fill(token);
  await page.getByLabel("Token").press("Enter");
  await waitForText(page, "its role analyst has no policy");
  await page.getByLabel("Token").waitFor();
});

testInBrowser("OpenID Connect signs in with PKCE, and returns to the draft after the token expires", async (page) => {
  const { id } = await createDossier();
  await page.goto(`${MEDIATOR_URL}/#/document/${id}`);
  const [tokenRequest] = await Promise.all([page.waitForRequest("**/token"), clickButton(page, PROVIDER_BUTTON)]);
  // The provider checks the verifier against the challenge.
  assert.match(tokenRequest.postData() ?? "", /code_verifier=[\w-]{43}/);
  await waitForText(page, "olga (officer)");
  assert.equal(page.url(), `${MEDIATOR_URL}/#/document/${id}`);
  await clickButton(getCard(page, "Header"), "Amend");
  await fillEditor(page, { Status: "HELD" });

  const expiredToken = await provider.issuer.buildToken({
    expiresIn: -3600,
    scopesOrTransform: (_, payload) => Object.assign(payload, CLAIMS),
  });
  // The editor's delayed lookup of the status must not get the 401 before the preview does.
  await page.route("**/v1/query", (route) => route.abort());
  await page.evaluate((token) => sessionStorage.setItem("docfed.token", token), expiredToken);
  await clickButton(page, "Preview");
  await getButton(page, PROVIDER_BUTTON).waitFor();
  await page.unrouteAll();
  await clickButton(page, PROVIDER_BUTTON);
  await previewAndCommit(page);
  await waitForText(getCard(page, "History"), "Update by olga");
});

testInBrowser("another user's sign-in at the provider removes the previous user's query", async (page) => {
  const { token } = await createUser({ role: "analyst" });
  await openConsole(page, "#/sql", token);
  await runSql(page, "SELECT dossier_id FROM dossiers WHERE dossier_id = 3");
  assert.deepEqual(await getResultIds(page), ["3"]);
  await page.evaluate(() => sessionStorage.removeItem("docfed.token"));
  await page.reload();
  await clickButton(page, PROVIDER_BUTTON);
  await waitForText(page, "olga (officer)");
  assert.doesNotMatch(page.url(), /#\/sql/);
});

testInBrowser("a provider's refusal and a response that this tab did not ask for are reported", async (page) => {
  await page.goto(`${MEDIATOR_URL}/?code=stale&state=stale`);
  await waitForText(page, "This sign-in was not started in this tab");
  provider.service.once("beforeAuthorizeRedirect", ({ url }) => {
    url.searchParams.delete("code");
    url.searchParams.set("error", "access_denied");
  });
  await clickButton(page, PROVIDER_BUTTON);
  await waitForText(page, "The provider refused the sign-in: access_denied");
});

testInBrowser("a token revoked on another mediator leads to the sign-in, and the draft is kept", async (page) => {
  const { id } = await createDossier();
  const { user, token, token_id: tokenId } = await createUser({ role: "officer" });
  await openHeaderEditor(page, id, token);
  await fillEditor(page, { Status: "HELD" });
  await page.getByRole("link", { name: "Sources" }).click();
  await callApi(`tokens/${tokenId}`, { method: "DELETE" });
  await waitForText(page, "unknown, expired or revoked");
  await signIn(page, (await issueToken(user)).token);
  await page.getByRole("link", { name: `Draft ${id}` }).click();
  assert.equal(await page.getByLabel("Status").inputValue(), "HELD");

  page.once("dialog", (dialog) => dialog.accept());
  await clickButton(page, "Sign out");
  await page.getByLabel("Token").waitFor();
  assert.equal(await page.evaluate(() => localStorage.length + sessionStorage.length), 0);
});

testInBrowser("an unreachable mediator is named, and a retry works", async (page) => {
  await openConsole(page, "#/sql");
  await page.route("**/v1/**", (route) => route.abort("connectionrefused"));
  await runSql(page, "SELECT dossier_id FROM dossiers WHERE dossier_id = 3");
  await waitForText(page, `The mediator at ${new URL(MEDIATOR_URL).host} does not answer.`);
  await page.reload();
  await getButton(page, "Try again").waitFor();
  await page.unrouteAll();
  await clickButton(page, "Try again");
  assert.deepEqual(await getResultIds(page), ["3"]);
});

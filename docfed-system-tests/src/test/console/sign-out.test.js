// Nothing of one user reaches the next user of the browser.
import assert from "node:assert/strict";
import { clickButton, getButton, openConsole, signIn, testInBrowser, waitForText } from "./support/browser.js";
import { callApi, createDossier, createUser, waitForAccountChange } from "./support/federation.js";
import { fillEditor, getResultIds, getSqlEditor, openHeaderEditor, runSql } from "./support/pages.js";

const PRIVATE_SQL = "SELECT dossier_id FROM dossiers WHERE dossier_id = 3 AND mrn <> 'private'";

testInBrowser("signing out in one tab signs out the others", async (page) => {
  const { id } = await createDossier();
  await openHeaderEditor(page, id);
  await fillEditor(page, { Status: "HELD" });
  const tab = await page.context().newPage();
  await openConsole(tab, "#/search");
  tab.once("dialog", (dialog) => dialog.accept());
  await clickButton(tab, "Sign out");
  await page.getByLabel("Token").waitFor();
  assert.equal(await page.evaluate(() => localStorage.length + sessionStorage.length), 0);
});

testInBrowser("Back shows no query of the user who signed out", async (page) => {
  await openConsole(page, "#/sql");
  await runSql(page, PRIVATE_SQL);
  await getResultIds(page);
  await page.getByRole("link", { name: "Sources" }).click();
  await clickButton(page, "Sign out");
  await signIn(page, (await createUser({ role: "analyst" })).token);
  await page.goBack();
  await page.waitForURL((url) => url.hash === "");
  await getButton(page, "Search").waitFor();
});

testInBrowser("after a revocation, another user sees neither the link nor unsent SQL", async (page) => {
  const { token, token_id: tokenId } = await createUser({ role: "analyst" });
  await openConsole(page, "#/sql", token);
  await runSql(page, PRIVATE_SQL);
  await getResultIds(page);
  await getSqlEditor(page).fill("SELECT 'private, unsent'");
  await callApi(`tokens/${tokenId}`, { method: "DELETE" });
  await waitForAccountChange(token, /UNAUTHENTICATED/);
  await page.reload();
  await waitForText(page, "unknown, expired or revoked");
  await signIn(page, (await createUser({ role: "analyst" })).token);
  await page.getByRole("link", { name: "SQL" }).click();
  assert.doesNotMatch(await getSqlEditor(page).inputValue(), /private/);
  assert.doesNotMatch(await page.evaluate(() => JSON.stringify(sessionStorage) + location.href), /private/);
});

// What the results page and its downloads say is true, and typed queries are kept.
import assert from "node:assert/strict";
import { clickButton, getCard, holdRequests, openConsole, testInBrowser, waitForText } from "./support/browser.js";
import { callApi, createDossier, createUser, stopSource, waitForAccountChange } from "./support/federation.js";
import {
  downloadFile,
  fillComparison,
  fillEditor,
  getResultIds,
  getSqlEditor,
  previewAndCommit,
  runSearch,
  runSql,
  selectCarrier,
} from "./support/pages.js";

testInBrowser("a CSV download leaves codes that look like numbers unchanged", async (page) => {
  await openConsole(page, "#/sql");
  await runSql(page, "SELECT '0101500000' AS a, '8471.30' AS b, '8501' AS c, '''=1' AS d");
  assert.match((await downloadFile(page, "Download CSV")).text, /\r\n"0101500000","8471.30","8501","'=1"\r\n$/);
});

testInBrowser("a partial answer claims no absence, and its download names the source", async (page) => {
  await stopSource("watchlist");
  await openConsole(page, "#/sql");
  await runSql(page, "SELECT dossier_id FROM alerts");
  await clickButton(page, "Show a partial answer");
  await waitForText(page, "No match is certain");
  await runSql(page, "SELECT dossier_id, d.alerts FROM dossiers d WHERE dossier_id = 7");
  await clickButton(page, "Show a partial answer");
  assert.match((await downloadFile(page, "Download CSV")).name, /-without-watchlist-partial\.csv$/);
});

testInBrowser("a download is refused after the user's policy has changed", async (page) => {
  const { user, token } = await createUser({ role: "analyst" });
  await openConsole(page, "#/sql", token);
  await runSql(page, "SELECT dossier_id FROM dossiers WHERE dossier_id < 9");
  await getResultIds(page);
  await callApi(`users/${user}`, { method: "PUT", body: { role: "analyst", row_filter: "port = 'P02'" } });
  await waitForAccountChange(token, /P02/);
  await clickButton(page, "Download CSV");
  await waitForText(page, "Your rights have changed");
});

testInBrowser("a download that another query cancels is reported", async (page) => {
  await openConsole(page, "#/sql");
  await runSql(page, "SELECT dossier_id FROM dossiers WHERE dossier_id = 3");
  await getResultIds(page);
  await holdRequests(page, "**/v1/query");
  await clickButton(page, "Download CSV");
  await runSql(page, "SELECT 1");
  await waitForText(page, "The download of the previous result was cancelled");
});

testInBrowser("a result from before the user's amendment says so", async (page) => {
  const { id } = await createDossier();
  await openConsole(page, "#/sql");
  await runSql(page, `SELECT dossier_id FROM dossiers WHERE dossier_id = ${id} AND status = 'RELEASED'`);
  await page.locator("tbody a").click();
  await clickButton(getCard(page, "Header"), "Amend");
  await fillEditor(page, { Status: "HELD" });
  await previewAndCommit(page);
  await page.goBack();
  await waitForText(page, "from before your amendment");
  await clickButton(page, "Run again");
  await waitForText(page, "Nothing matches");
});

testInBrowser("a search reaches the last day, and finds a value with outer spaces", async (page) => {
  const { id, carrier } = await createDossier({ mrn: " 26X ", lodged_at: "9999-12-31T23:59:59Z" });
  await openConsole(page, "#/search");
  await selectCarrier(page, carrier);
  await fillComparison(page, "lodged_at", "is up to", "9999-12-31");
  await clickButton(page, "+ Field");
  await fillComparison(page, "mrn", "is", " 26X ");
  assert.deepEqual(await runSearch(page), [id]);
});

testInBrowser("a link holds a number without the browser's separators", async (page) => {
  await openConsole(page, "#/search");
  await fillComparison(page, "declared_value", "is over", "10,000");
  await runSearch(page);
  assert.match(decodeURIComponent(page.url()), /"text":"10000"/);
});

testInBrowser("SQL that was not run survives Back and Forward, and Undo cannot overwrite it", async (page) => {
  await openConsole(page, "#/sql");
  await runSql(page, "SELECT dossier_id FROM dossiers WHERE dossier_id = 3");
  await getResultIds(page);
  await getSqlEditor(page).fill("SELECT 'unsent'");
  await page.goBack();
  await page.locator("table").waitFor({ state: "detached" });
  await page.goForward();
  await getResultIds(page);
  assert.equal(await getSqlEditor(page).inputValue(), "SELECT 'unsent'");

  await page.getByRole("link", { name: "Search" }).click();
  await clickButton(page, "Edit as SQL");
  await waitForText(page, "The search has replaced your SQL");
  await getSqlEditor(page).fill("SELECT 'newer'");
  assert.equal(await page.getByRole("button", { name: "Undo" }).count(), 0);
});

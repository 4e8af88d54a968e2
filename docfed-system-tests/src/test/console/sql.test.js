// The SQL page.
import assert from "node:assert/strict";
import { clickButton, openConsole, testInBrowser, waitForText } from "./support/browser.js";
import { MEDIATOR_URL, SECOND_MEDIATOR_URL } from "./support/federation.js";
import { fillComparison, getResultIds, getSqlEditor, runSql } from "./support/pages.js";

/** @param {import("playwright-core").Page} page */
function getSelectedText(page) {
  return getSqlEditor(page).evaluate((element) => {
    const { value, selectionStart, selectionEnd } = /** @type {HTMLTextAreaElement} */ (element);
    return value.slice(selectionStart, selectionEnd);
  });
}

testInBrowser("columns keep their order and names, also _version", async (page) => {
  await openConsole(page, "#/sql");
  await runSql(
    page,
    'SELECT dossier_id, mrn AS "2026", port AS "1", status, status, _version FROM dossiers WHERE dossier_id = 3',
  );
  await getResultIds(page);
  assert.deepEqual(await page.locator("th").allTextContents(), [
    "dossier_id",
    "2026",
    "1",
    "status",
    "status_2",
    "_version",
  ]);
  assert.deepEqual((await page.locator("td").allTextContents()).slice(2, 5), ["P01", "RELEASED", "RELEASED"]);
});

testInBrowser("a link holds the SQL, and a reload keeps text that was not run", async (page) => {
  const sql = "SELECT dossier_id FROM dossiers\nWHERE dossier_id = 1 + 2 AND mrn NOT LIKE '%?&#é'";
  await openConsole(page, "#/sql");
  await runSql(page, sql);
  await getResultIds(page);
  await getSqlEditor(page).fill("SELECT 1");
  await page.reload();
  assert.equal(await getSqlEditor(page).inputValue(), "SELECT 1");
  await openConsole(page, page.url().replace(MEDIATOR_URL, SECOND_MEDIATOR_URL));
  assert.deepEqual(await getResultIds(page), ["3"]);
  assert.equal(await getSqlEditor(page).inputValue(), sql);
});

testInBrowser("Edit as SQL clears the old table, finds the same rows, and can be undone", async (page) => {
  const sql = "SELECT dossier_id FROM dossiers WHERE dossier_id = 3";
  await openConsole(page, "#/sql");
  await runSql(page, sql);
  await getResultIds(page);
  await page.getByRole("link", { name: "Search" }).click();
  await fillComparison(page, "lodged_at", "is", "2026-03-02");
  await clickButton(page, "Edit as SQL");
  await waitForText(page, "The search has replaced your SQL");
  assert.equal(await page.locator("table").count(), 0);
  await clickButton(page, "Run");
  assert.deepEqual(await getResultIds(page), ["8", "7", "6", "5"]);
  await clickButton(page, "Undo");
  assert.equal(await getSqlEditor(page).inputValue(), sql);
});

testInBrowser("Run and Explain select a misspelled keyword, and name its column", async (page) => {
  await openConsole(page, "#/sql");
  for (const button of ["Run", "Explain"]) {
    await getSqlEditor(page).fill("SELECT mrn FORM dossiers ");
    await clickButton(page, button);
    await waitForText(page, 'line 1, column 12: syntax error at or near "FORM"');
    assert.equal(await getSelectedText(page), "FORM");
  }
});

testInBrowser("completion after an alias offers every collection, and Explain draws the plan", async (page) => {
  await openConsole(page, "#/sql");
  const editor = getSqlEditor(page);
  await editor.fill("SELECT * FROM dossiers d WHERE EXISTS (SELECT 1 FROM d.");
  const names = await page.getByRole("option").allTextContents();
  assert.deepEqual(names.slice(-3), ["inspections", "payments", "alerts"]);
  await editor.pressSequentially("al");
  await editor.press("Tab");
  await editor.pressSequentially(")");
  await clickButton(page, "Explain");
  await waitForText(page, "Work at each source");
  await waitForText(page.locator(".plan"), "watchlist");
  await clickButton(page, "Run");
  assert.deepEqual(await getResultIds(page), ["7"]);
  await waitForText(page, "read without a snapshot: watchlist");
});

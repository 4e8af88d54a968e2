// Wording, layout and controls that could mislead.
import assert from "node:assert/strict";
import { clickButton, getButton, getCard, openConsole, testInBrowser, waitForText } from "./support/browser.js";
import { amendDossier, createDossier, createLineItem, stopSource } from "./support/federation.js";
import { fillComparison, fillEditor, openHeaderEditor, runSearch, runSql } from "./support/pages.js";

/** @import { Locator } from "playwright-core" */

/** @param {Locator} locator */
async function assertNoHorizontalOverflow(locator) {
  const [contentWidth, width] = await locator.evaluate((element) => [element.scrollWidth, element.clientWidth]);
  assert.ok(contentWidth <= width, `${contentWidth} px of content in ${width} px`);
}

testInBrowser("going to a line that does not exist says so, and marks no other", async (page) => {
  const lineItems = Array.from({ length: 40 }, (_, index) => createLineItem(2 * index + 1));
  const { id } = await createDossier({ line_items: lineItems });
  await openConsole(page, `#/document/${id}`);
  const input = page.getByLabel("Go to line number");
  for (const lineNumber of ["40", "500"]) {
    await input.fill("41");
    await input.press("Enter");
    await page.locator("tr.marked").getByText("41", { exact: true }).waitFor();
    await input.fill(lineNumber);
    await input.press("Enter");
    await waitForText(page, `No item has the line number ${lineNumber}.`);
    assert.equal(await page.locator("tr.marked").count(), 0);
  }
});

testInBrowser("one comparison of an item condition can be removed alone", async (page) => {
  await openConsole(page, "#/search");
  await clickButton(page, "+ Inspections");
  await fillComparison(page, "result", "is", "PASSED");
  await clickButton(page, "+ and");
  await fillComparison(page, "result", "is", "FAILED");
  await clickButton(page, "Remove this comparison");
  assert.deepEqual(await runSearch(page), ["120", "80", "40"]);
  assert.equal(await getButton(page, "Remove this comparison").count(), 0);
});

testInBrowser("a sum over an unreachable source is unknown, not empty", async (page) => {
  await stopSource("watchlist");
  await openConsole(page, "#/sql");
  await runSql(page, "SELECT sum(alert_number) AS alert_number FROM alerts");
  await clickButton(page, "Show a partial answer");
  assert.equal(await page.locator("tbody td").textContent(), "unknown");
});

testInBrowser("a further page that needs an unreachable source offers a partial answer", async (page) => {
  await openConsole(page, "#/sql");
  await runSql(page, "SELECT dossier_id, mrn FROM dossiers WHERE dossier_id <= 120");
  await getButton(page, "Load more").waitFor();
  await stopSource("port-03");
  await clickButton(page, "Load more");
  await clickButton(page, "Show a partial answer");
  await waitForText(page, "These sources could not be reached: port-03");
});

testInBrowser("the work of one subquery is in the singular", async (page) => {
  await openConsole(page, "#/sql");
  await runSql(page, "SELECT count(*) FROM dossiers WHERE port = 'P03'");
  await waitForText(page, "1 subquery to 1 source ·");
});

testInBrowser("the amendment of a dropped dossier is refused in the officer's terms", async (page) => {
  const { id } = await createDossier();
  await openHeaderEditor(page, id);
  await fillEditor(page, { Status: "HELD" });
  await amendDossier(id, { drop: true });
  await clickButton(page, "Preview");
  assert.equal(
    await page.getByRole("alert").textContent(),
    "The document has been dropped, or is now hidden from you. Nothing was saved.Try again",
  );
});

testInBrowser("a long reason does not widen the page", async (page) => {
  const { id } = await createDossier();
  await amendDossier(id, { set: { status: "HELD" }, reason: "x".repeat(500) });
  await openConsole(page, `#/document/${id}`);
  await waitForText(getCard(page, "History"), "xxx");
  await assertNoHorizontalOverflow(page.locator("html"));
});

testInBrowser("every column of a search fits a window of 1,280 px", async (page) => {
  await page.setViewportSize({ width: 1280, height: 800 });
  await openConsole(page, "#/search");
  await fillComparison(page, "dossier_id", "is at most", "1000");
  await runSearch(page);
  await assertNoHorizontalOverflow(page.getByRole("group", { name: "Results" }));
});

// The search form, its links and its results.
import assert from "node:assert/strict";
import { parse as parseCsv } from "csv-parse/sync";
import { clickButton, getButton, holdRequests, openConsole, testInBrowser, waitForText } from "./support/browser.js";
import {
  MEDIATOR_URL,
  SECOND_MEDIATOR_URL,
  amendDossier,
  createDossier,
  createUser,
  stopSource,
} from "./support/federation.js";
import {
  downloadFile,
  fillComparison,
  getResultIds,
  readWorkbook,
  runSearch,
  runSql,
  selectCarrier,
} from "./support/pages.js";

/** @import { Page } from "playwright-core" */

/** Runs the search, and waits until its result has replaced the earlier one. @param {Page} page @param {string} heading */
async function searchForHeading(page, heading) {
  await clickButton(page, "Search");
  await page.getByRole("heading", { name: heading, exact: true }).waitFor();
}

testInBrowser("a link reproduces a search on another mediator, and a reload keeps later edits", async (page) => {
  await openConsole(page, "#/search");
  await fillComparison(page, "declared_value", "is over", "5000");
  await clickButton(page, "+ Inspections");
  await fillComparison(page, "result", "is", "FAILED");
  await page.getByLabel("Direction").selectOption("ASC");
  assert.deepEqual(await runSearch(page), ["80", "120"]);
  const link = page.url();

  await page.getByLabel("Value", { exact: true }).first().fill("9000");
  await waitForText(page, "The query above has been edited");
  await page.reload();
  await waitForText(page, "The query above has been edited");
  assert.equal(await page.getByLabel("Value", { exact: true }).first().inputValue(), "9000");
  assert.deepEqual(await runSearch(page), ["120"]);
  await page.goBack();
  await page.getByRole("link", { name: "80" }).waitFor();

  await openConsole(page, link.replace(MEDIATOR_URL, SECOND_MEDIATOR_URL));
  assert.deepEqual(await getResultIds(page), ["80", "120"]);
});

testInBrowser("a link that is truncated or names a hidden field runs nothing", async (page) => {
  const { token } = await createUser({ role: "analyst", hidden_fields: ["carrier"] });
  const search = JSON.stringify({ conditions: [{ where: [{ field: "carrier", operator: "=", text: "C0001" }] }] });
  await openConsole(page, `#/search?q=${encodeURIComponent(search)}`, token);
  await waitForText(page, '"carrier" is not available');
  await page.goto(page.url().slice(0, -12));
  await waitForText(page, "It is incomplete or damaged");
  assert.equal(await page.locator("progress, tbody").count(), 0);
});

testInBrowser("values are offered within the user's policy, and a difference in case is pointed out", async (page) => {
  const { token } = await createUser({ role: "analyst", row_filter: "port = 'P02' AND dossier_id < 200" });
  await openConsole(page, "#/search", token);
  await (await fillComparison(page, "port", "is")).focus();
  await page.getByRole("listbox").waitFor();
  assert.deepEqual(await page.getByRole("listbox").getByRole("option").allTextContents(), ["P02"]);
  await page.getByRole("listbox").getByText("P02").click();
  await clickButton(page, "+ Inspections");
  await page.getByLabel("Quantifier").selectOption({ label: "Has no" });
  await fillComparison(page, "result", "is", "failed");
  await waitForText(page, '"failed" differs only in case from "FAILED"');
  await clickButton(page, "Use FAILED");
  await searchForHeading(page, "39 rows");
});

testInBrowser("a difference in case is found outside the sampled values", async (page) => {
  await openConsole(page, "#/search");
  await clickButton(page, "+ Line items");
  await fillComparison(page, "hs_code", "is", "x5");
  await clickButton(page, "Use X5");
  assert.deepEqual(await runSearch(page), ["5"]);
});

testInBrowser("a timestamp is compared with a whole day or minute", async (page) => {
  await openConsole(page, "#/search");
  await selectCarrier(page, "C0001");
  await fillComparison(page, "lodged_at", "is", "2026-03-02");
  assert.deepEqual(await runSearch(page), ["8", "7", "6", "5"]);
  for (const [label, heading] of [
    ["is up to", "8 rows"],
    ["is before", "4 rows"],
    ["is after", "50 of 112 rows"],
    ["is not", "50 of 116 rows"],
  ]) {
    await page.getByLabel("Operator").last().selectOption({ label });
    await searchForHeading(page, heading);
  }
  await page.getByLabel("Operator").last().selectOption({ label: "is" });
  await page.getByLabel("Time in UTC").fill("08:00");
  assert.deepEqual(await runSearch(page), ["6"]);
});

testInBrowser("numbers are read with either separator", async (page) => {
  await openConsole(page, "#/search");
  await selectCarrier(page, "C0001");
  for (const text of ["10,000", "10 000", "10.000,00", "10,000.00", "10000,0", " +10000 "]) {
    await fillComparison(page, "declared_value", "is", text);
    assert.deepEqual(await runSearch(page), ["100"], text);
  }
  await fillComparison(page, "declared_value", "is", "1,00,0");
  await clickButton(page, "Search");
  await waitForText(page, "Enter a number");
});

testInBrowser(
  "10,000 gets a question where the comma is the decimal separator",
  async (page) => {
    await openConsole(page, "#/search");
    await fillComparison(page, "declared_value", "is", "10,000");
    await clickButton(page, "Search");
    await waitForText(page, "10,000 can mean 10000 or 10.");
  },
  { locale: "de-DE" },
);

testInBrowser("is not includes empty values", async (page) => {
  await openConsole(page, "#/search");
  await selectCarrier(page, "C0001");
  await fillComparison(page, "container_number", "is not", "MSKU0000002");
  await searchForHeading(page, "50 of 119 rows");
});

testInBrowser("the result fits 1,920 px, and has plain headings, a total and a progress indicator", async (page) => {
  await page.setViewportSize({ width: 1920, height: 1080 });
  await openConsole(page, "#/search");
  await selectCarrier(page, "C0001");
  await searchForHeading(page, "50 of 120 rows");
  assert.deepEqual((await page.locator("th").allTextContents()).slice(0, 3), ["Dossier id", "Mrn", "Port"]);
  assert.ok(await page.getByLabel("Results").evaluate((region) => region.scrollWidth <= region.clientWidth));
  const release = await holdRequests(page, "**/v1/query");
  await clickButton(page, "Load more");
  await page.getByRole("progressbar").waitFor();
  release();
  await waitForText(page, "100 of 120 rows");
  await clickButton(page, "Load more");
  await page.getByRole("heading", { name: "120 rows", exact: true }).waitFor();
  assert.equal(new Set(await getResultIds(page)).size, 120);
  assert.equal(await getButton(page, "Load more").count(), 0);
});

testInBrowser(
  "a download holds exact values at the snapshot on the screen, and a workbook no formula",
  async (page) => {
    const mrn = '=1+1,"é"\nx';
    const { id, carrier } = await createDossier({ mrn, declared_value: "-0.10", transport_mode: "0101" });
    await openConsole(page, "#/search");
    await selectCarrier(page, carrier);
    await runSearch(page);
    await amendDossier(id, { set: { status: "HELD" } });

    const csv = await downloadFile(page, "Download CSV");
    assert.match(csv.name, /^dossiers-snapshot-\d+\.csv$/);
    /** @type {Record<string, string>[]} */
    const [row] = parseCsv(csv.text, { columns: true });
    assert.deepEqual(
      [row.dossier_id, row.mrn, row.status, row.declared_value, row.container_number, row.line_items_count],
      [id, `'${mrn}`, "RELEASED", "-0.10", "", "1"],
    );
    assert.equal(row.transport_mode, "0101");
    await waitForText(page, "1 cell that a spreadsheet would run");
    const workbook = await downloadFile(page, "Download XLSX");
    assert.match(workbook.name, /^dossiers-snapshot-\d+\.xlsx$/);
    const [headings, values] = readWorkbook(workbook.path).Rows;
    const cells = Object.fromEntries(headings.map((heading, index) => [heading, values[index]]));
    assert.deepEqual(
      [cells.dossier_id, cells.mrn, cells.transport_mode, cells.status, cells.declared_value, cells.line_items_count],
      [id, mrn, "0101", "RELEASED", -0.1, 1],
    );
    const parquet = await downloadFile(page, "Download PARQUET");
    assert.match(parquet.name, /^dossiers-snapshot-\d+\.parquet$/);
    assert.match(parquet.text, /^PAR1.*line_items.*PAR1$/s);
    assert.match((await downloadFile(page, "Download ARROW")).text, /^ARROW1.*line_items.*ARROW1$/s);
    const json = await downloadFile(page, "Download JSON");
    assert.ok(json.text.includes(`"dossier_id":${id},`) && json.text.includes('"declared_value":-0.10,'), json.text);
    const [dossier] = JSON.parse(json.text);
    assert.deepEqual([dossier.mrn, dossier.status, dossier.line_items.length], [mrn, "RELEASED", 1]);
  },
);

testInBrowser("a download and a count cover every page", async (page) => {
  await openConsole(page, "#/sql");
  await runSql(page, "SELECT line_number FROM line_items WHERE dossier_id = 1000 AND line_number <= 25000");
  const expected = Array.from({ length: 25_000 }, (_, index) => index + 1);
  assert.deepEqual(
    parseCsv((await downloadFile(page, "Download CSV")).text, { from: 2, bom: true }).map(Number),
    expected,
  );
  assert.equal(JSON.parse((await downloadFile(page, "Download JSON")).text).length, expected.length);
  assert.deepEqual(
    readWorkbook((await downloadFile(page, "Download XLSX")).path)
      .Rows.slice(1)
      .flat(),
    expected,
  );
  await clickButton(page, "Count all");
  await waitForText(page, "50 of 25,000 rows");
});

testInBrowser("the download of a partial answer says so, and marks what is unknown", async (page) => {
  await stopSource("watchlist");
  await openConsole(page, "#/sql");
  await runSql(page, "SELECT dossier_id, d.alerts FROM dossiers d WHERE dossier_id = 7");
  await clickButton(page, "Show a partial answer");
  const { name, text } = await downloadFile(page, "Download CSV");
  assert.match(name, /-partial\.csv$/);
  assert.match(text, /\r\n7,#N\/A\r\n$/);
  const workbook = await downloadFile(page, "Download XLSX");
  assert.match(workbook.name, /-without-watchlist-partial\.xlsx$/);
  const sheets = readWorkbook(workbook.path);
  assert.deepEqual(sheets.Rows[1], [7, "#N/A"]);
  assert.deepEqual(sheets["Partial answer"][2], ["Unreachable sources", "watchlist"]);
  await clickButton(page, "Download PARQUET");
  await page.locator(".banner.error", { hasText: "watchlist" }).waitFor();
});

testInBrowser("the text field finds words, parts of words and misspellings, and is part of the link", async (page) => {
  const { id } = await createDossier({ mrn: "Stainless tube QZX-77" });
  await openConsole(page, "#/search");
  await page.getByLabel("Look in").selectOption("mrn");
  for (const [text, operator] of [
    ["TUBE stainless", "words"],
    ["nless tu", "contains"],
    ["stanless tube", "similar"],
  ]) {
    await page.getByLabel("Text to find").fill(text);
    await page.getByLabel("Match", { exact: true }).selectOption(operator);
    assert.deepEqual(await runSearch(page), [id]);
  }

  await openConsole(page, page.url().replace(MEDIATOR_URL, SECOND_MEDIATOR_URL));
  assert.deepEqual(await getResultIds(page), [id]);
  assert.equal(await page.getByLabel("Text to find").inputValue(), "stanless tube");
});

testInBrowser(
  "Find looks in the descriptions by default",
  async (page) => {
    const { id, carrier } = await createDossier();
    await openConsole(page, "#/search");
    await selectCarrier(page, carrier);
    await page.getByLabel("Text to find").fill("goods");
    assert.deepEqual(await runSearch(page), [id]);
  },
  { isKnownIssue: true },
);

testInBrowser(
  "a link without its # shows a page",
  async (page) => {
    await openConsole(page, "#/search");
    const response = await page.goto(new URL("/search", page.url()).href);
    assert.match(response?.headers()["content-type"] ?? "", /html/);
  },
  { isKnownIssue: true },
);

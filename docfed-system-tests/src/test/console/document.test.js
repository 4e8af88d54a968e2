// Reading a document: its sources, large collections and history.
import assert from "node:assert/strict";
import {
  assertInViewport,
  clickButton,
  getButton,
  getCard,
  openConsole,
  testInBrowser,
  waitForText,
} from "./support/browser.js";
import { LARGE_DOSSIER_ID, createDossier, createLineItem, createUser, getDossier } from "./support/federation.js";
import { fillEditor, openHeaderEditor, previewAndCommit } from "./support/pages.js";

/** @param {import("playwright-core").Page} page @param {string} label @param {string} text */
async function submitLookup(page, label, text) {
  await page.getByLabel(label).fill(text);
  await page.getByLabel(label).press("Enter");
}

testInBrowser("a read-only source and an analyst get no Amend", async (page) => {
  await openConsole(page, "#/document/7");
  await waitForText(getCard(page, "Alerts"), "undervalued before");
  await waitForText(getCard(page, "Alerts"), "from watchlist, read-only");
  assert.equal(await getCard(page, "Alerts").getByRole("button").count(), 0);
  assert.deepEqual(await getCard(page, "Payments").getByRole("button").allTextContents(), ["Add", "Amend"]);
  await clickButton(page, "Sign out");
  await page.getByLabel("Token").waitFor();
  await openConsole(page, "#/document/7", (await createUser({ role: "analyst" })).token);
  await waitForText(page, "from port-02");
  assert.equal(await getButton(page, "Amend").count(), 0);
});

testInBrowser("markup in data stays text", async (page) => {
  const markup = `<img src=x onerror="document.title='injected'">`;
  const { id } = await createDossier({ mrn: markup });
  await openHeaderEditor(page, id);
  await waitForText(getCard(page, "Header"), markup);
  await fillEditor(page, { Status: markup });
  await previewAndCommit(page);
  assert.equal((await getDossier(id)).status, markup);
  assert.equal(await page.locator("main img").count(), 0);
  assert.equal(await page.title(), "docfed");
});

testInBrowser("a large collection scrolls, finds text and goes to a key", async (page) => {
  await openConsole(page, `#/document/${LARGE_DOSSIER_ID}`);
  const card = getCard(page, "Line items");
  await waitForText(card, "Line items (30,000)");
  await card.getByRole("group").press("End");
  await waitForText(card, "H30000");
  assert.ok((await card.locator("tr").count()) < 20);
  await submitLookup(page, "Find text", "h1234");
  await waitForText(card, '11 of 30,000 items contain "h1234"');
  await waitForText(card, "H12340");
  await submitLookup(page, "Go to line number", "17,777");
  await waitForText(card.locator("tr.marked"), "H17777");
});

testInBrowser("long text does not push Amend out of a scrolling collection", async (page) => {
  const items = Array.from({ length: 30 }, (_, index) => createLineItem(index + 1, "a long description ".repeat(5)));
  await openConsole(page, `#/document/${(await createDossier({ line_items: items })).id}`);
  const region = getCard(page, "Line items").getByRole("group");
  await getButton(region, "Amend").first().waitFor();
  assert.ok(await region.evaluate((element) => element.scrollWidth <= element.clientWidth));
});

testInBrowser("a commit keeps the position in a collection, and its confirmation is on screen", async (page) => {
  await openConsole(page, `#/document/${LARGE_DOSSIER_ID}`);
  const card = getCard(page, "Line items");
  const description = `amended at ${Date.now()}`;
  await submitLookup(page, "Go to line number", "23456");
  await clickButton(card.locator("tr", { hasText: "H23456" }), "Amend");
  await fillEditor(page, { Description: description });
  await previewAndCommit(page);
  await waitForText(card.locator("tbody tr").first(), description);
  await page.evaluate(() => scrollTo(0, document.body.scrollHeight));
  await assertInViewport(page.getByText("The amendment is saved"));
});

testInBrowser("a collection whose snapshot has expired continues at the latest", async (page) => {
  await openConsole(page, `#/document/${LARGE_DOSSIER_ID}`);
  const card = getCard(page, "Line items");
  await waitForText(card, "H12");
  // A snapshot expires after 10 minutes, so the mediator's refusal is simulated.
  const json = { error: { code: "SNAPSHOT_EXPIRED", message: "expired" } };
  await page.route("**/v1/query", (route) => route.fulfill({ status: 410, json }), { times: 1 });
  await card.getByRole("group").evaluate((viewport) => (viewport.scrollTop = viewport.scrollHeight));
  await waitForText(page, "The snapshot had expired");
  await waitForText(card, "H30000");
});

testInBrowser("the history pages through all changes of one amendment", async (page) => {
  const { id } = await createDossier({
    line_items: Array.from({ length: 120 }, (_, index) => createLineItem(index + 1)),
  });
  await openConsole(page, `#/document/${id}`);
  const card = getCard(page, "History");
  const parts = new Set();
  for (const range of ["1 to 50", "51 to 100", "101 to 121"]) {
    if (parts.size > 0) await clickButton(card, "Next changes");
    await waitForText(card, `Changed rows ${range}`);
    (await card.locator("td:first-child").allTextContents()).forEach((part) => parts.add(part));
  }
  assert.equal(parts.size, 121);
  assert.equal(await getButton(card, "Next changes").count(), 0);
});

testInBrowser("a long number far into a collection is shown whole", async (page) => {
  const items = Array.from({ length: 600 }, (_, index) => createLineItem(index + 1));
  items[590].duty = "123456789012.50";
  await openConsole(page, `#/document/${(await createDossier({ line_items: items })).id}`);
  await submitLookup(page, "Go to line number", "591");
  const cell = getCard(page, "Line items").locator("tr.marked td", { hasText: "012.50" });
  assert.ok(await cell.evaluate((element) => element.scrollWidth <= element.clientWidth));
});

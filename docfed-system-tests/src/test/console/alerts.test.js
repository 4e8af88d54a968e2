// Saved searches with their alerts, and earlier versions of a document.
import assert from "node:assert/strict";
import { assertInViewport, clickButton, getCard, openConsole, testInBrowser, waitForText } from "./support/browser.js";
import { amendDossier, createDossier, createLineItem, createUser } from "./support/federation.js";
import { fillComparison, runSearch, runSql, selectCarrier } from "./support/pages.js";

/** @param {import("playwright-core").Page} page @param {string} name */
async function saveSearch(page, name) {
  await page.getByText("Alert me when the matches change").click();
  await page.getByLabel("Name of the search").fill(name);
  await clickButton(page, "Save the search");
}

testInBrowser("a saved search alerts when a dossier starts and stops matching", async (page) => {
  const { id, carrier } = await createDossier();
  await openConsole(page, "#/search", (await createUser({ role: "analyst" })).token);
  await selectCarrier(page, carrier);
  await fillComparison(page, "status", "is", "HELD");
  assert.deepEqual(await runSearch(page), []);
  await saveSearch(page, "<b>held</b>");
  await page.getByRole("status").getByRole("link", { name: "Alerts" }).click();
  await waitForText(getCard(page, "Saved searches"), "<b>held</b>");
  await amendDossier(id, { set: { status: "HELD" } });
  await amendDossier(id, { set: { status: "RELEASED" } });
  const card = getCard(page, "Changes of their matches");
  await waitForText(card, "2 alerts");
  assert.deepEqual(await card.locator("tbody td:last-child").allTextContents(), [
    "Stopped matching",
    "Started matching",
  ]);
  assert.deepEqual(await card.locator("tbody a").allTextContents(), [id, id]);
  page.once("dialog", (dialog) => dialog.accept());
  await clickButton(page, "Delete");
  await waitForText(page, "No saved searches");
});

testInBrowser("a search that cannot be saved says why", async (page) => {
  await openConsole(page, "#/sql");
  await runSql(page, "SELECT count(*) FROM dossiers");
  await saveSearch(page, "count");
  await waitForText(page.getByRole("alert"), "must test single documents");
});

testInBrowser("a dropped document still has its history", async (page) => {
  const { id } = await createDossier({ line_items: [createLineItem(1, "dropped goods")] });
  await amendDossier(id, { drop: true });
  await openConsole(page, `#/document/${id}`);
  await waitForText(page, "does not exist");
  const history = getCard(page, "History");
  await clickButton(history, "Show this version");
  await waitForText(history.getByRole("group", { name: /^As of version/ }), "dropped goods");
});

testInBrowser("the history shows a whole earlier version", async (page) => {
  const { id } = await createDossier({ line_items: [createLineItem(1, "first goods")] });
  await amendDossier(id, { set: { status: "HELD" }, delete: { line_items: [1] } });
  await openConsole(page, `#/document/${id}`);
  const history = getCard(page, "History");
  await history.getByRole("button", { name: "Show this version" }).nth(1).click();
  const version = history.getByRole("group", { name: /^As of version/ });
  await waitForText(version, "RELEASED");
  await waitForText(version, "first goods");
  await history.getByLabel("UTC time").fill("2999-01-01T00:00");
  await clickButton(history, "Show");
  await waitForText(history.getByRole("group", { name: /^As of 2999/ }), "HELD");
});

testInBrowser("an earlier version is marked wherever the page is scrolled", async (page) => {
  const items = Array.from({ length: 25 }, (_, index) => createLineItem(index + 1));
  const { id } = await createDossier({ line_items: items });
  await amendDossier(id, { set: { status: "HELD" } });
  await openConsole(page, `#/document/${id}`);
  const history = getCard(page, "History");
  await history.getByRole("button", { name: "Show this version" }).nth(1).click();
  const version = history.getByRole("group", { name: /^As of version/ });
  await version.locator("tbody tr").last().scrollIntoViewIfNeeded();
  await assertInViewport(version.getByText(/^As of version/));
});

testInBrowser("a search that was edited after it ran is not saved", async (page) => {
  await openConsole(page, "#/search", (await createUser({ role: "analyst" })).token);
  await selectCarrier(page, (await createDossier()).carrier);
  await runSearch(page);
  await fillComparison(page, "status", "is", "HELD");
  await saveSearch(page, "held");
  await waitForText(page.getByRole("alert"), "Run it, and then save it");
});

testInBrowser(
  "a saved search can be opened",
  async (page) => {
    await openConsole(page, "#/search", (await createUser({ role: "analyst" })).token);
    await selectCarrier(page, (await createDossier()).carrier);
    await runSearch(page);
    await saveSearch(page, "mine");
    await page.getByRole("status").getByRole("link", { name: "Alerts" }).click();
    const card = getCard(page, "Saved searches");
    await waitForText(card, "mine");
    assert.ok((await card.getByRole("link").count()) > 0);
  },
  { isKnownIssue: true },
);

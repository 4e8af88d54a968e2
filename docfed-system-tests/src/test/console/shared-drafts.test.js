// One draft in several tabs, and outcomes that arrive after the user has moved on.
import assert from "node:assert/strict";
import {
  clickButton,
  getButton,
  getCard,
  holdRequests,
  openConsole,
  testInBrowser,
  waitForText,
} from "./support/browser.js";
import {
  amendDossier,
  callApi,
  createDossier,
  createLineItem,
  createUser,
  getDossier,
  waitForAccountChange,
} from "./support/federation.js";
import { fillEditor, openHeaderEditor, previewAndCommit } from "./support/pages.js";

/** @import { Page } from "playwright-core" */

const NEW_PAYMENT = { "Payment number": "1", "Tax type": "VAT", Status: "PAID", Amount: "5", "Due date": "2026-05-01" };

/** @param {Page} page @param {string} id */
async function openSecondTab(page, id) {
  const tab = await page.context().newPage();
  await openConsole(tab, `#/document/${id}`);
  await getCard(tab, "Header").waitFor();
  return tab;
}

testInBrowser("after a conflict, typing a row's earlier value changes it back", async (page) => {
  const { id } = await createDossier();
  await openConsole(page, `#/document/${id}`);
  await clickButton(getCard(page, "Line items"), "Amend");
  await fillEditor(page, { Duty: "9.99" });
  await amendDossier(id, { set: { status: "HELD" }, upsert: { line_items: [{ line_number: 1, quantity: 5 }] } });
  await clickButton(page, "Preview");
  await clickButton(page, "Preview against the new version");
  await getButton(page, "Commit").waitFor();
  await fillEditor(page, { Quantity: "1" });
  await clickButton(getCard(page, "Header"), "Amend");
  await fillEditor(page, { Status: "RELEASED" });
  await previewAndCommit(page);
  const { status, line_items: items } = await getDossier(id);
  assert.deepEqual([status, items[0].quantity, items[0].duty], ["RELEASED", "1", "9.99"]);
});

testInBrowser("two tabs add to one draft, and neither loses an edit", async (page) => {
  const { id } = await createDossier();
  await openConsole(page, `#/document/${id}`);
  const tab = await openSecondTab(page, id);
  await clickButton(getCard(page, "Payments"), "Add");
  await fillEditor(page, NEW_PAYMENT);
  await clickButton(getCard(tab, "Header"), "Amend");
  await fillEditor(tab, { Status: "HELD" });
  await page.reload();
  await previewAndCommit(page);
  const { status, payments } = await getDossier(id);
  assert.deepEqual([status, payments.length], ["HELD", 1]);
});

testInBrowser("a draft that another tab has committed is not offered again", async (page) => {
  const { id } = await createDossier();
  await openConsole(page, `#/document/${id}`);
  await clickButton(getCard(page, "Payments"), "Add");
  await fillEditor(page, NEW_PAYMENT);
  const tab = await openSecondTab(page, id);
  await previewAndCommit(page);
  await waitForText(tab, "committed or discarded elsewhere");
  await getCard(tab, "Payments \\(1\\)").waitFor();
  assert.equal(await tab.locator("fieldset").count(), 0);

  await clickButton(getCard(page, "Header"), "Amend");
  assert.equal(await page.getByText("The amendment is saved").count(), 0);
});

testInBrowser("a late response deletes no newer draft", async (page) => {
  const { id } = await createDossier();
  await openHeaderEditor(page, id);
  await fillEditor(page, { Status: "HELD" });
  const release = await holdRequests(page, "**/v1/amendments");
  await clickButton(page, "Preview");
  await clickButton(page, "Commit");
  const tab = await openSecondTab(page, id);
  await clickButton(tab, "Send again");
  await waitForText(tab, "The amendment is saved");
  await waitForText(getCard(tab, "Header"), "HELD");
  await clickButton(getCard(tab, "Header"), "Amend");
  await fillEditor(tab, { Mrn: "26NEWER" });
  const response = page.waitForEvent("requestfinished", (request) => request.url().endsWith("/v1/amendments"));
  release();
  await response;
  await tab.reload();
  await previewAndCommit(tab);
  assert.equal((await getDossier(id)).mrn, "26NEWER");
});

testInBrowser("a refusal is reported on the page that the user has gone to", async (page) => {
  const { id } = await createDossier();
  await openHeaderEditor(page, id);
  await fillEditor(page, { Status: "HELD" });
  const release = await holdRequests(page, "**/v1/amendments");
  await clickButton(page, "Preview");
  await clickButton(page, "Commit");
  await page.getByRole("link", { name: "Search" }).click();
  await amendDossier(id, { set: { mrn: "26OTHER" } });
  release();
  await waitForText(page, `The amendment of ${id} was not saved.`);
  await page.getByRole("link", { name: "Open the draft" }).click();
  assert.equal(await page.getByLabel("Status").inputValue(), "HELD");
});

testInBrowser("the draft of a dossier that has become hidden can be discarded", async (page) => {
  const { id } = await createDossier();
  const { user, token } = await createUser({ role: "officer" });
  await openHeaderEditor(page, id, token);
  await fillEditor(page, { Status: "HELD" });
  await callApi(`users/${user}`, { method: "PUT", body: { role: "officer", row_filter: "port = 'P02'" } });
  await waitForAccountChange(token, /P02/);
  await page.reload();
  await waitForText(page, "does not exist");
  page.once("dialog", (dialog) => dialog.accept());
  await clickButton(page, "Discard");
  assert.equal(await page.evaluate(() => localStorage.length), 0);
});

testInBrowser("an edit keeps mixed line breaks, and can turn a blank text into NULL", async (page) => {
  const description = "a\r\nb\nc\rd";
  const { id } = await createDossier({ container_number: "", line_items: [createLineItem(1, description)] });
  await openHeaderEditor(page, id);
  await waitForText(getCard(page, "Header").locator("dl"), "blank text");
  await page.getByLabel("Make this blank text empty").check();
  await clickButton(getCard(page, "Line items"), "Amend");
  await page.getByLabel("Description").press("Control+End");
  await page.keyboard.type("X");
  await previewAndCommit(page);
  const dossier = await getDossier(id);
  assert.deepEqual([dossier.container_number, dossier.line_items[0].description], [null, `${description}X`]);
});

// A draft whose rows another officer changes before it is committed.
import assert from "node:assert/strict";
import { clickButton, getButton, getCard, openConsole, testInBrowser, waitForText } from "./support/browser.js";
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

const DELETE_FIRST_LINE = { delete: { line_items: [1] } };

/** Creates a dossier, and opens the editor of its first line. @param {Page} page @param {string} [description] */
async function openLineEditor(page, description) {
  const { id } = await createDossier({ line_items: [createLineItem(1, description), createLineItem(2)] });
  await openConsole(page, `#/document/${id}`);
  await clickButton(getCard(page, "Line items"), "Amend");
  return id;
}

/** @param {string} id @param {object} values */
function amendFirstLine(id, values) {
  return amendDossier(id, { upsert: { line_items: [{ line_number: 1, ...values }] } });
}

/** @param {Page} page */
async function previewAgainstNewVersion(page) {
  await clickButton(page, "Preview");
  await clickButton(page, "Preview against the new version");
}

/** Returns the texts of the preview's collision notes, and commits. @param {Page} page */
async function commitPreview(page) {
  await getButton(page, "Commit").waitFor();
  const notes = await page.locator(".outcome .collision").allInnerTexts();
  await clickButton(page, "Commit");
  await waitForText(page, "The amendment is saved");
  return notes.map((note) => note.replace(/\s+/g, " "));
}

testInBrowser("a value that is typed before the rebase is saved, although it equals the old row's", async (page) => {
  const id = await openLineEditor(page);
  await fillEditor(page, { Quantity: "7", Duty: "9.99" });
  await amendFirstLine(id, { quantity: 5 });
  await clickButton(page, "Preview");
  await getButton(page, "Preview against the new version").waitFor();
  await fillEditor(page, { Quantity: "1" });
  await page.reload();
  await previewAgainstNewVersion(page);
  const notes = await commitPreview(page);
  const [item] = (await getDossier(id)).line_items;
  assert.deepEqual([item.quantity, item.duty], ["1", "9.99"]);
  assert.match(notes.join(), /Line items 1 .* Quantity was 1 and is now 5\. Your value replaces it\./);
});

testInBrowser("the only typed value is not called unchanged if the document has moved on", async (page) => {
  const { id } = await createDossier();
  await openHeaderEditor(page, id);
  await fillEditor(page, { Status: "HELD" });
  await fillEditor(page, { Status: "RELEASED" });
  await clickButton(page, "Preview");
  await waitForText(page, "No value has been changed yet.");
  await amendDossier(id, { set: { status: "SEIZED" } });
  await previewAgainstNewVersion(page);
  assert.match((await commitPreview(page)).join(), /Header .* Status was RELEASED and is now SEIZED/);
  assert.equal((await getDossier(id)).status, "RELEASED");
});

testInBrowser("a line that was replaced by other goods is marked, also after a second conflict", async (page) => {
  const id = await openLineEditor(page);
  await fillEditor(page, { Duty: "9.99" });
  await amendDossier(id, DELETE_FIRST_LINE);
  await amendDossier(id, { insert: { line_items: [createLineItem(1, "other goods")] } });
  await previewAgainstNewVersion(page);
  await waitForText(page.locator("fieldset"), "Description was goods and is now other goods.");
  await getButton(page, "Commit").waitFor();
  await amendDossier(id, { set: { status: "HELD" } });
  await previewAgainstNewVersion(page);
  assert.deepEqual(await commitPreview(page), [
    "Line items 1 was changed by another amendment after you opened it. Description was goods and is now other goods.",
  ]);
});

testInBrowser("a change of other rows is no collision", async (page) => {
  const id = await openLineEditor(page);
  await fillEditor(page, { Duty: "9.99" });
  await amendDossier(id, { set: { status: "HELD" }, delete: { line_items: [2] } });
  await previewAgainstNewVersion(page);
  assert.deepEqual(await commitPreview(page), []);
});

testInBrowser("the deletion of a line that another officer has changed is marked", async (page) => {
  const id = await openLineEditor(page);
  await page.getByLabel("Delete this item").check();
  await amendFirstLine(id, { duty: "500" });
  await previewAgainstNewVersion(page);
  assert.match((await commitPreview(page)).join(), /Duty was 1\.00 and is now 500\.00\./);
});

testInBrowser("a deleted line is added again only on request, with its stored text", async (page) => {
  const description = " a\r\nb";
  const id = await openLineEditor(page, description);
  await fillEditor(page, { Duty: "9.99" });
  await amendDossier(id, DELETE_FIRST_LINE);
  await previewAgainstNewVersion(page);
  await waitForText(page.locator(".outcome"), "Decide on each deleted item");
  assert.equal(await getButton(page, "Commit").count(), 0);
  await clickButton(page, "Add it again");
  await page.reload();
  await clickButton(page, "Preview");
  assert.match((await commitPreview(page)).join(), /Line items 1 was deleted by .* You add it again\./);
  const [item] = (await getDossier(id)).line_items;
  assert.deepEqual([item.line_number, item.description, item.duty], ["1", description, "9.99"]);
});

testInBrowser("the edit of a deleted line can be dropped, and the other edits commit", async (page) => {
  const id = await openLineEditor(page);
  // With every required field typed, an upsert would add the line again.
  await fillEditor(page, { "Hs code": "1", Description: "x", "Origin country": "SE", Quantity: "2" });
  await fillEditor(page, { "Item value": "3", Duty: "4" });
  await clickButton(getCard(page, "Header"), "Amend");
  await fillEditor(page, { Status: "HELD" });
  await amendDossier(id, DELETE_FIRST_LINE);
  await previewAgainstNewVersion(page);
  await clickButton(page, "Drop my edit");
  await previewAndCommit(page);
  const { status, line_items: items } = await getDossier(id);
  assert.deepEqual([status, items.length], ["HELD", 1]);
});

testInBrowser("a line that both officers delete does not block the amendment", async (page) => {
  const id = await openLineEditor(page);
  await page.getByLabel("Delete this item").check();
  await clickButton(getCard(page, "Header"), "Amend");
  await fillEditor(page, { Status: "HELD" });
  await amendDossier(id, DELETE_FIRST_LINE);
  await previewAgainstNewVersion(page);
  assert.match((await commitPreview(page)).join(), /Line items 1 was deleted by .* Your deletion is not needed\./);
  assert.equal((await getDossier(id)).status, "HELD");
});

testInBrowser("typed values of fields that have become hidden are removed only on request", async (page) => {
  const { id } = await createDossier();
  const { user, token } = await createUser({ role: "officer" });
  await openHeaderEditor(page, id, token);
  await fillEditor(page, { Status: "HELD", Mrn: "26KEPT" });
  await clickButton(getCard(page, "Line items"), "Amend");
  await fillEditor(page, { Duty: "9.99" });
  await callApi(`users/${user}`, { method: "PUT", body: { role: "officer", hidden_fields: ["status", "line_items"] } });
  await waitForAccountChange(token, /line_items/);
  await page.reload();
  await waitForText(page, "Dossiers: Status = HELD");
  await waitForText(page, "Line items: Duty = 9.99");
  await clickButton(page, "Remove them from the draft");
  await previewAndCommit(page);
  const { status, mrn } = await getDossier(id);
  assert.deepEqual([status, mrn], ["RELEASED", "26KEPT"]);
});

testInBrowser("no button discards typed values without a question", async (page) => {
  const id = await openLineEditor(page);
  await fillEditor(page, { Duty: "9.99" });
  /** @type {string[]} */
  const questions = [];
  page.on("dialog", (dialog) => {
    questions.push(dialog.message());
    dialog.dismiss();
  });
  await clickButton(page, "Remove from the amendment");
  await amendFirstLine(id, { quantity: 5 });
  await clickButton(page, "Preview");
  await clickButton(page, "Discard and reload");
  assert.deepEqual(questions, ["Discard your edits of Line items 1?", "Discard this draft, in all tabs?"]);
  assert.equal(await page.getByLabel("Duty").inputValue(), "9.99");
});

testInBrowser("a field whose typing was deleted again keeps another officer's value", async (page) => {
  const id = await openLineEditor(page);
  const description = page.locator("fieldset").getByLabel("Description", { exact: true });
  await description.press("End");
  await description.press("x");
  await description.press("Backspace");
  await fillEditor(page, { Duty: "9.99" });
  await amendFirstLine(id, { description: "other goods" });
  await previewAgainstNewVersion(page);
  await commitPreview(page);
  const [item] = (await getDossier(id)).line_items;
  assert.deepEqual([item.description, item.duty], ["other goods", "9.99"]);
});

testInBrowser("another officer's value can be kept in place of a typed one", async (page) => {
  const id = await openLineEditor(page);
  await fillEditor(page, { Quantity: "7", Duty: "9.99" });
  await amendFirstLine(id, { quantity: 5 });
  await previewAgainstNewVersion(page);
  await clickButton(page, "Keep the other value of Quantity");
  await previewAndCommit(page);
  const [item] = (await getDossier(id)).line_items;
  assert.deepEqual([item.quantity, item.duty], ["5", "9.99"]);
});

testInBrowser("a line is added again with the values that it had when it was deleted", async (page) => {
  const id = await openLineEditor(page);
  await fillEditor(page, { Duty: "9.99" });
  await amendFirstLine(id, { quantity: 5 });
  await amendDossier(id, DELETE_FIRST_LINE);
  await previewAgainstNewVersion(page);
  await clickButton(page, "Add it again");
  await previewAndCommit(page);
  const [item] = (await getDossier(id)).line_items;
  assert.deepEqual([item.quantity, item.duty], ["5", "9.99"]);
});

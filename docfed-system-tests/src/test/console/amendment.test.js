// Validation, drafts, conflicts and outages while amending.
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
import {
  amendDossier,
  callApi,
  createDossier,
  createLineItem,
  createUser,
  getDossier,
  startStoppedSources,
  stopSource,
} from "./support/federation.js";
import { fillEditor, openHeaderEditor, previewAndCommit } from "./support/pages.js";

/** @import { Page } from "playwright-core" */

const NEW_PAYMENT = { "Payment number": "1", "Tax type": "VAT", Status: "PAID", Amount: "5", "Due date": "2026-05-01" };

/** Waits for a problem beside an input. @param {Page} page @param {string} label @param {string} text */
async function waitForProblem(page, label, text) {
  const input = page.getByLabel(label, { exact: true }).and(page.locator("[aria-invalid=true]"));
  await waitForText(page.locator(`#${await input.getAttribute("aria-describedby")}`), text);
}

testInBrowser("every invalid value gets its own message, and the first gets the focus", async (page) => {
  const { id } = await createDossier();
  await openHeaderEditor(page, id);
  await fillEditor(page, { Port: "P99", "Lodged at": "2026-02-30 08:00" });
  await clickButton(getCard(page, "Line items"), "Amend");
  await fillEditor(page, { Quantity: "1.5", "Item value": "12x", Duty: "0.123" });
  await clickButton(getCard(page, "Payments"), "Add");
  await fillEditor(page, { ...NEW_PAYMENT, Amount: "99999999999999", "Paid at": "2026-03-01 25:00" });
  await clickButton(page, "Preview");
  await waitForProblem(page, "Port", "Enter one of P01, P02, P03.");
  await waitForProblem(page, "Lodged at", "This date does not exist.");
  await waitForProblem(page, "Quantity", "Enter a whole number.");
  await waitForProblem(page, "Item value", "Enter a number");
  await waitForProblem(page, "Duty", "at most 2 decimal digits");
  await waitForProblem(page, "Amount", "too large");
  await waitForProblem(page, "Paid at", "Enter the whole time");
  await assertInViewport(page.getByLabel("Port", { exact: true }).and(page.locator(":focus")));
});

testInBrowser("a value that only the mediator refuses, and a repeated key, are marked too", async (page) => {
  const { id } = await createDossier();
  await openConsole(page, `#/document/${id}`);
  await clickButton(getCard(page, "Payments"), "Add");
  await fillEditor(page, NEW_PAYMENT);
  await clickButton(getCard(page, "Payments"), "Add");
  await fillEditor(page, { ...NEW_PAYMENT, "Paid at": "2026-03-01 08:00+99" });
  await clickButton(page, "Preview");
  await waitForProblem(page, "Payment number", "is added above");
  await fillEditor(page, { "Payment number": "2" });
  await clickButton(page, "Preview");
  await waitForProblem(page, "Paid at", "This value is not a valid");
});

testInBrowser("blank required text and a trailing space each get a question", async (page) => {
  const { id } = await createDossier();
  await openHeaderEditor(page, id);
  await fillEditor(page, { Mrn: "", Status: "HELD ", "Container number": " X" });
  await clickButton(page, "Preview");
  await waitForProblem(page, "Mrn", "This field is blank.");
  await waitForProblem(page, "Status", "starts or ends with a space");
  await clickButton(page, "Save it blank");
  await clickButton(page, "Remove it");
  await clickButton(page, "Keep it");
  await previewAndCommit(page);
  const { mrn, status, container_number: containerNumber } = await getDossier(id);
  assert.deepEqual([mrn, status, containerNumber], ["", "HELD", " X"]);
});

testInBrowser("a draft survives leaving the page and a reload, until it is committed", async (page) => {
  const { id } = await createDossier({ line_items: [createLineItem(1), createLineItem(2)] });
  await openHeaderEditor(page, id);
  await fillEditor(page, { Status: "HELD" });
  await clickButton(getCard(page, "Line items"), "Amend");
  await page.getByLabel("Delete this item").check();
  await page.getByLabel("Reason").fill("recount");
  await clickButton(getCard(page, "Payments"), "Add");
  await clickButton(page.locator("fieldset").last(), "Remove from the amendment");
  await page.getByRole("link", { name: "Search" }).click();
  await page.getByRole("link", { name: `Draft ${id}` }).click();
  await page.reload();
  await previewAndCommit(page);
  await waitForText(getCard(page, "History"), "recount");
  const dossier = await getDossier(id);
  assert.deepEqual([dossier.status, dossier.line_items.length, dossier.payments.length], ["HELD", 1, 0]);
  await page.reload();
  await getCard(page, "Header").waitFor();
  assert.equal(await page.locator("fieldset").count(), 0);
});

testInBrowser("a conflict shows who changed what, and the commit keeps both changes", async (page) => {
  const { id } = await createDossier();
  const concurrentUser = await createUser({ role: "officer" });
  await openHeaderEditor(page, id);
  await fillEditor(page, { "Declared value": "1.25" });
  await clickButton(page, "Preview");
  await getButton(page, "Commit").waitFor();
  await amendDossier(id, { set: { status: "SEIZED" }, reason: "tip-off" }, concurrentUser.token);
  await clickButton(page, "Commit");
  const outcome = page.locator(".outcome");
  await waitForText(outcome, `Update by ${concurrentUser.user}`);
  await waitForText(outcome, "tip-off");
  assert.deepEqual(await outcome.locator("del, ins").allTextContents(), ["RELEASED", "SEIZED"]);
  await clickButton(page, "Preview against the new version");
  await clickButton(page, "Commit");
  await waitForText(page, "The amendment is saved");
  const dossier = await getDossier(id);
  assert.deepEqual([dossier.status, dossier.declared_value], ["SEIZED", "1.25"]);
});

testInBrowser("a refusal in an outage names the source, and a retry commits", async (page) => {
  const { id } = await createDossier();
  await openConsole(page, `#/document/${id}`);
  await clickButton(getCard(page, "Payments"), "Add");
  await fillEditor(page, NEW_PAYMENT);
  await clickButton(page, "Preview");
  await getButton(page, "Commit").waitFor();
  await stopSource("treasury");
  await clickButton(page, "Commit");
  assert.equal(
    await page.getByRole("alert").textContent(),
    "The source treasury cannot be reached. Nothing was saved.Try again",
  );
  await assertInViewport(page.getByRole("alert"));
  await startStoppedSources();
  await clickButton(page, "Try again");
  await waitForText(page, "The amendment is saved");
  assert.equal((await getDossier(id)).payments.length, 1);
});

testInBrowser("a dossier opened in an outage can be amended, except for the missing part", async (page) => {
  // At another port, a view that has applied the create would answer for the stopped sources.
  const { id } = await createDossier({ port: "P03" });
  await stopSource("treasury");
  await openHeaderEditor(page, id);
  await waitForText(getCard(page, "Payments"), "treasury could not be reached. This part cannot be amended now.");
  await fillEditor(page, { Status: "HELD" });
  await previewAndCommit(page);
  await waitForText(getCard(page, "Header"), "HELD");
  await stopSource("port-03");
  await page.reload();
  await waitForText(page, "cannot be shown or amended until those sources are back");
});

testInBrowser("a commit whose response is lost is resolved after a reload, and applied once", async (page) => {
  const { id } = await createDossier();
  await openHeaderEditor(page, id);
  await fillEditor(page, { Status: "HELD" });
  await page.route("**/v1/amendments", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await clickButton(page, "Preview");
  await clickButton(page, "Commit");
  await waitForText(page, "It is not yet known whether the amendment was saved");
  await page.reload();
  await clickButton(page, "Send again");
  await waitForText(page, "The amendment is saved");
  assert.equal((await callApi(`documents/dossiers/${id}/history`)).amendments.length, 2);
});

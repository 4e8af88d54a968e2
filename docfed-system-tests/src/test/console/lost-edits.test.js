// Edits that the amendment form must neither lose nor let overwrite someone else's.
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
import { amendDossier, createDossier, createLineItem, getDossier } from "./support/federation.js";
import { fillEditor, openHeaderEditor, previewAndCommit } from "./support/pages.js";

testInBrowser("Add never overwrites another officer's item with the same key", async (page) => {
  const { id } = await createDossier();
  await openConsole(page, `#/document/${id}`);
  await clickButton(getCard(page, "Payments"), "Add");
  await fillEditor(page, { "Payment number": "3", "Tax type": "VAT", Status: "PAID", Amount: "5" });
  await fillEditor(page, { "Due date": "2026-05-01" });
  const payment = { payment_number: 3, tax_type: "DUTY", status: "UNPAID", amount: "900", due_date: "2026-04-01" };
  await amendDossier(id, { upsert: { payments: [payment] } });
  await clickButton(page, "Preview");
  await clickButton(page, "Preview against the new version");
  await waitForText(page.locator("fieldset"), "An item with this payment number exists already");
  assert.equal(await getButton(page, "Commit").count(), 0);
  await fillEditor(page, { "Payment number": "4" });
  await previewAndCommit(page);
  const amounts = (await getDossier(id)).payments.map((/** @type {any} */ item) => item.amount);
  assert.deepEqual(amounts, ["900.00", "5.00"]);
});

testInBrowser("text typed while a preview loads is never left out of a commit", async (page) => {
  const { id } = await createDossier();
  await openHeaderEditor(page, id);
  await fillEditor(page, { Status: "HELD" });
  const release = await holdRequests(page, "**/amendment-previews*");
  const outcome = Promise.race(
    /** @type {const} */ (["requestfinished", "requestfailed"]).map((name) =>
      page.waitForEvent(/** @type {"requestfailed"} */ (name), (request) => request.url().includes("previews")),
    ),
  );
  await Promise.all([page.waitForRequest("**/amendment-previews*"), clickButton(page, "Preview")]);
  await fillEditor(page, { Mrn: "26LATE" });
  release();
  assert.notEqual((await outcome).failure(), null, "the outdated preview was not aborted");
  assert.equal(await getButton(page, "Commit").count(), 0);
  await previewAndCommit(page);
  assert.equal((await getDossier(id)).mrn, "26LATE");
});

testInBrowser("a draft that the browser cannot store is reported, and commits once there is room", async (page) => {
  const { id } = await createDossier();
  await openHeaderEditor(page, id);
  await page.evaluate(() => {
    for (let length = 2 ** 23; length >= 1; length /= 2) {
      try {
        localStorage.setItem("filler", (localStorage.getItem("filler") ?? "") + "x".repeat(length));
      } catch {
        // The next length is smaller.
      }
    }
  });
  await fillEditor(page, { Status: "HELD" });
  await waitForText(page, "storage is full");
  await clickButton(page, "Preview");
  await clickButton(page, "Commit");
  await waitForText(page, "storage is full");
  assert.equal((await getDossier(id)).status, "RELEASED");

  await page.evaluate(() => localStorage.removeItem("filler"));
  await fillEditor(page, { Mrn: "26ROOM" });
  await page.reload();
  await previewAndCommit(page);
  const { status, mrn } = await getDossier(id);
  assert.deepEqual([status, mrn], ["HELD", "26ROOM"]);
});

for (const lineBreak of ["\n", "\r\n"]) {
  testInBrowser(`editing text keeps its line breaks ${JSON.stringify(lineBreak)}`, async (page) => {
    const description = `first${lineBreak}second`;
    const { id } = await createDossier({ line_items: [createLineItem(1, description)] });
    await openConsole(page, `#/document/${id}`);
    await clickButton(getCard(page, "Line items"), "Amend");
    await page.getByLabel("Description").press("Control+End");
    await page.keyboard.type(" line");
    await previewAndCommit(page);
    assert.equal((await getDossier(id)).line_items[0].description, `${description} line`);
  });
}

testInBrowser("10.000 is not saved as ten without a question", async (page) => {
  const { id } = await createDossier();
  await openHeaderEditor(page, id);
  await fillEditor(page, { "Declared value": "10.000" });
  await clickButton(page, "Preview");
  await clickButton(page, "Use 10000");
  await previewAndCommit(page);
  assert.equal((await getDossier(id)).declared_value, "10000.00");
});

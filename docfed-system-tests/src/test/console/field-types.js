// DOUBLE, JSON and array fields, in the federation that FieldTypesTest runs.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { clickButton, getCard, openConsole, waitForText } from "./support/browser.js";
import { launchChromium } from "./support/chromium.js";
import { fillEditor, previewAndCommit } from "./support/pages.js";

const browser = await launchChromium();
after(() => browser.close());

test("shows and amends values with all their digits", async () => {
  const page = await browser.newPage();
  await openConsole(page, "#/document/8");
  await waitForText(page, '"a":12345678901234567890.10');
  await clickButton(page.locator("main"), "Amend");
  await fillEditor(page, { Attributes: "{" });
  await clickButton(page, "Preview");
  await waitForText(page, "Enter JSON");
  await fillEditor(page, {
    Weight: "1.5e-7",
    Attributes: '{"b": "x", "a": 12345678901234567890.10}',
    Counts: "[9223372036854775807, null]",
  });
  await previewAndCommit(page);
  await waitForText(getCard(page, "History"), '["9223372036854775807",null]');
});

test("searches by the elements of an array", async () => {
  const page = await browser.newPage();
  const conditions = [{ where: [{ field: "tags", operator: "@>", text: '["a b", ""]' }] }];
  await openConsole(page, `#/search?${new URLSearchParams({ q: JSON.stringify({ conditions }) })}`);
  await waitForText(page, '["a b",null,"NULL",""');
  assert.equal(await page.locator("table.results tbody tr").count(), 24);
});

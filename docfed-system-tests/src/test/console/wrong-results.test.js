// Input that the search form must not turn into another search than the one on the screen.
import assert from "node:assert/strict";
import { clickButton, getButton, openConsole, testInBrowser, waitForText } from "./support/browser.js";
import { createDossier, stopSource } from "./support/federation.js";
import { fillComparison, getResultIds, getSqlEditor, runSearch, selectCarrier } from "./support/pages.js";

testInBrowser("a day picked in the calendar starts at midnight UTC", async (page) => {
  const carrier = `T${Date.now()}`;
  await openConsole(page, "#/search");
  await selectCarrier(page, carrier);
  const input = await fillComparison(page, "lodged_at", "is from");
  await input.click();
  await input.evaluate((element) => /** @type {HTMLInputElement} */ (element).showPicker());
  // Enter picks today. The calendar opens asynchronously, and has no event that reports it.
  while ((await input.inputValue()) === "") await page.keyboard.press("Enter", { delay: 200 });
  const day = (await input.inputValue()).slice(0, 10);
  const { id } = await createDossier({ carrier, lodged_at: `${day}T00:00:00Z` });
  assert.deepEqual(await runSearch(page), [id]);
});

testInBrowser("10.000 is not read as ten without a question", async (page) => {
  await openConsole(page, "#/search");
  await selectCarrier(page, "C0001");
  await fillComparison(page, "declared_value", "is over", "10.000");
  await clickButton(page, "Search");
  await waitForText(page, "10.000 can mean 10000 or 10");
  assert.equal(await page.locator("tbody").count(), 0);
  await clickButton(page, "Use 10000");
  assert.equal((await runSearch(page)).length, 20);
});

testInBrowser("Edit as SQL refuses a half-typed date and a missing value", async (page) => {
  await openConsole(page, "#/search");
  const input = await fillComparison(page, "lodged_at", "is from");
  await input.pressSequentially("0301");
  await clickButton(page, "Edit as SQL");
  await waitForText(page, "Enter the whole date");
  await fillComparison(page, "carrier", "is", "");
  await clickButton(page, "Edit as SQL");
  await waitForText(page, "Enter a value");
  assert.ok(await getButton(page, "Search").isVisible());
});

testInBrowser("Show a partial answer runs the form as it is now", async (page) => {
  await stopSource("tariff");
  await openConsole(page, "#/search");
  const input = await fillComparison(page, "dossier_id", "is", "5");
  await clickButton(page, "Search");
  await getButton(page, "Show a partial answer").waitFor();
  await input.fill("6");
  await clickButton(page, "Show a partial answer");
  assert.deepEqual(await getResultIds(page), ["6"]);
  await waitForText(page, /could not be reached: tariff/);
});

testInBrowser("Show a partial answer runs the SQL as it is now", async (page) => {
  await stopSource("tariff");
  await openConsole(page, "#/sql");
  await getSqlEditor(page).fill("SELECT * FROM dossiers WHERE dossier_id = 5");
  await clickButton(page, "Run");
  await getButton(page, "Show a partial answer").waitFor();
  await getSqlEditor(page).fill("SELECT * FROM dossiers WHERE dossier_id = 6");
  await clickButton(page, "Show a partial answer");
  assert.deepEqual(await getResultIds(page), ["6"]);
});

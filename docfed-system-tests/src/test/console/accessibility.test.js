// The pages work with the keyboard alone, fit 1,024 px, and pass axe's WCAG rules.
import assert from "node:assert/strict";
import axe from "axe-core";
import { clickButton, getButton, getCard, openConsole, signIn, testInBrowser, waitForText } from "./support/browser.js";
import { ADMIN_TOKEN, LARGE_DOSSIER_ID, MEDIATOR_URL, createDossier, getDossier } from "./support/federation.js";
import { fillComparison, fillEditor, getSqlEditor, runSearch } from "./support/pages.js";

/** @import { Locator, Page } from "playwright-core" */

const MAX_TAB_COUNT = 40;

/** @param {Page} page */
async function assertAccessible(page) {
  await page.evaluate(axe.source);
  /** @type {axe.AxeResults} */
  const { violations } = await page.evaluate("axe.run({runOnly: ['wcag2a', 'wcag2aa', 'wcag21a', 'wcag21aa']})");
  assert.deepEqual(
    violations.flatMap(({ id, nodes }) => `${id}: ${nodes[0].html}`),
    [],
  );
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 1024);
}

/** Presses Tab until the target has the focus. @param {Locator} target */
async function focusByTabKey(target) {
  for (let count = 0; !(await target.evaluate((element) => element === document.activeElement)); count++) {
    assert.ok(count < MAX_TAB_COUNT, `Tab does not reach ${target}`);
    await target.page().keyboard.press("Tab");
  }
}

testInBrowser("a search and an amendment need only the keyboard", async (page) => {
  const { id, carrier } = await createDossier();
  const { keyboard } = page;
  await page.goto(MEDIATOR_URL);
  await page.locator("input:focus").waitFor();
  await keyboard.type(`${ADMIN_TOKEN}\n`);
  await focusByTabKey(page.getByLabel("Field"));
  await keyboard.type("Carrier");
  await focusByTabKey(page.getByLabel("Value"));
  await keyboard.type(carrier.slice(0, -1));
  await page.getByRole("option", { name: carrier }).waitFor();
  await keyboard.press("ArrowDown");
  await keyboard.type("\n\n");
  await focusByTabKey(page.getByRole("link", { name: id }));
  await keyboard.press("Enter");
  await focusByTabKey(getButton(getCard(page, "Line items"), "Amend"));
  await keyboard.press("Enter");
  await page.locator("fieldset :focus").waitFor();
  await focusByTabKey(page.getByLabel("Quantity"));
  await keyboard.type("42");
  await focusByTabKey(getButton(page, "Preview"));
  await keyboard.press("Enter");
  await getButton(page, "Commit").waitFor();
  await keyboard.press("Tab");
  await keyboard.press("Enter");
  await waitForText(page.locator(":focus"), "The amendment is saved");
  assert.equal((await getDossier(id)).line_items[0].quantity, "42");
});

testInBrowser("the sign-in, search, SQL and sources pages are accessible", async (page) => {
  await page.goto(MEDIATOR_URL);
  await page.getByLabel("Token").waitFor();
  await assertAccessible(page);
  await signIn(page, ADMIN_TOKEN);
  await clickButton(page, "+ Inspections");
  await fillComparison(page, "inspected_at", "is from", "2026-01-01");
  await runSearch(page);
  await clickButton(page, "+ and");
  await (await fillComparison(page, "result", "is")).focus();
  await page.getByRole("listbox").waitFor();
  await assertAccessible(page);

  await page.getByRole("link", { name: "SQL" }).click();
  await clickButton(page, "Explain");
  await waitForText(page, "Work at each source");
  await getSqlEditor(page).fill("SELECT * FROM dossiers d WHERE d.");
  await assertAccessible(page);
  await page.keyboard.press("Escape");
  await page.keyboard.press("Tab");
  await waitForText(page.locator(":focus"), "Run");

  await page.getByRole("link", { name: "Sources" }).click();
  await waitForText(page, "nodes ready");
  await assertAccessible(page);
});

testInBrowser("the document page is accessible, also with problems and a preview", async (page) => {
  await openConsole(page, `#/document/${LARGE_DOSSIER_ID}`);
  await clickButton(getCard(page, "Header"), "Amend");
  await fillEditor(page, { "Declared value": "10.000" });
  await clickButton(page, "Preview");
  await assertAccessible(page);
  await clickButton(page, "Use 10000");
  await clickButton(page, "Preview");
  await getButton(page, "Commit").waitFor();
  await assertAccessible(page);
});

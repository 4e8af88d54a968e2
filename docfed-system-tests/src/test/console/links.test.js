// Damaged and mistyped links, and the way back from a document.
import assert from "node:assert/strict";
import { clickButton, getButton, getCard, openConsole, testInBrowser, waitForText } from "./support/browser.js";
import { MEDIATOR_URL, stopSource } from "./support/federation.js";
import { fillComparison, getResultIds, runSearch, runSql } from "./support/pages.js";

/** @import { Page } from "playwright-core" */

const DAMAGED_TEXT = "This link cannot be opened. It is incomplete or damaged.";

/** Opens each link in turn, and asserts that it shows the text and runs no query. @param {Page} page @param {string[]} links @param {string} text */
async function assertRefused(page, links, text) {
  for (const link of links) {
    await page.goto(`${MEDIATOR_URL}/#/document/7`);
    await getCard(page, "History").getByText("No amendments").waitFor();
    await page.goto(new URL(link, MEDIATOR_URL).href);
    await waitForText(page.getByRole("alert"), text);
    assert.equal(await page.locator("tbody, dl, progress").count(), 0, link);
  }
}

/** @param {object} search */
function formatSearchLink(search) {
  return `#/search?${new URLSearchParams({ q: JSON.stringify(search) })}`;
}

testInBrowser("a SQL link that has lost or changed characters runs nothing", async (page) => {
  await openConsole(page, "#/sql");
  await runSql(page, "SELECT dossier_id FROM dossiers WHERE dossier_id < 200 AND declared_value > 10000");
  assert.equal((await getResultIds(page)).length, 20);
  const link = page.url();
  const damagedLinks = [link.slice(0, -2), link.replace("+200", "+300"), link.replace("q=", "p="), link.split("&")[0]];
  await assertRefused(page, damagedLinks, DAMAGED_TEXT);
  await page.goto(link);
  assert.equal((await getResultIds(page)).length, 20);
  assert.equal(await page.getByRole("alert").count(), 0);
});

testInBrowser("a written link runs whole, and no mistyped part of it is ignored", async (page) => {
  await openConsole(page, "#/sql?q=SELECT dossier_id FROM dossiers WHERE mrn <> '?' AND dossier_id = 7");
  assert.deepEqual(await getResultIds(page), ["7"]);
  const comparison = { field: "declared_value", operator: ">", text: "5" };
  const { field, ...operands } = comparison;
  const searches = [
    { conditions: [{ where: [{ feild: field, ...operands }] }] },
    { conditions: [{ where: [operands] }] },
    { conditions: [{ where: [{ field, operater: ">", text: "5" }] }] },
    { conditions: [{ where: [{ field: "lodged_at", operator: ">=", text: "2026-03-01T8" }] }] },
    { conditions: [{ colection: "payments", quantifier: "NOT EXISTS", where: [{}] }] },
    { conditions: [{ where: [comparison] }], ordr: "mrn" },
  ];
  await assertRefused(page, [...searches.map(formatSearchLink), "#/sql?q=SELECT 1&2"], DAMAGED_TEXT);
});

testInBrowser("a link to no page or document says so, and the navigation works", async (page) => {
  await openConsole(page, "#/search");
  await assertRefused(page, ["#/document/%", "#/document/", "#/document/7/8", "#/sources?x"], DAMAGED_TEXT);
  await assertRefused(page, ["#/document/abc", "#/document/9223372036854775808"], "is not a valid dossier id");
  await assertRefused(page, ["#/sourcs"], 'The console has no page "sourcs".');
  await page.reload();
  await page.getByRole("link", { name: "Sources" }).click();
  await waitForText(page, "nodes ready");
  assert.equal(await page.getByRole("alert").count(), 0);
});

testInBrowser("Back returns to the row whose document was opened", async (page) => {
  await openConsole(page, "#/search");
  await runSearch(page);
  const link = page.locator("tbody a").nth(45);
  await link.scrollIntoViewIfNeeded();
  await page.evaluate(() => window.scrollTo(0, 120));
  await link.focus();
  const expectedBox = await link.boundingBox();
  await link.press("Enter");
  await getCard(page, "Header").waitFor();
  await page.goBack();
  await link.and(page.locator(":focus")).waitFor();
  assert.deepEqual(await link.boundingBox(), expectedBox);
});

testInBrowser("a reopened link whose search fails says that its form has been edited", async (page) => {
  await openConsole(page, "#/search");
  await fillComparison(page, "port", "is", "P03");
  await runSearch(page);
  await fillComparison(page, "port", "is", "P01");
  await stopSource("port-03");
  await page.reload();
  await getButton(page, "Show a partial answer").waitFor();
  await waitForText(page, "The query above has been edited");
  await clickButton(page, "Try again");
  await getResultIds(page);
});

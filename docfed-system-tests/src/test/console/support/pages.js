// Operates the pages of the console.
import { execFileSync } from "node:child_process";
import { readFile } from "node:fs/promises";
import { clickButton, getButton, getCard, openConsole, waitForText } from "./browser.js";

/** @import { Page } from "playwright-core" */

/**
 * Fills the last comparison of the search form, and returns the input of its value.
 * @param {Page} page @param {string} field @param {string} operator the label @param {string} [value]
 */
export async function fillComparison(page, field, operator, value) {
  await page.getByLabel("Field", { exact: true }).last().selectOption(field);
  await page.getByLabel("Operator").last().selectOption({ label: operator });
  const input = page.getByLabel("Value", { exact: true }).last();
  if (value !== undefined) {
    await input.fill(value);
    await input.blur();
  }
  return input;
}

/** Restricts the search to one carrier, and adds a header condition. @param {Page} page @param {string} carrier */
export async function selectCarrier(page, carrier) {
  await fillComparison(page, "carrier", "is", carrier);
  await clickButton(page, "+ Field");
}

/** Returns the ids in the result table, once it is shown. @param {Page} page */
export async function getResultIds(page) {
  await page.getByRole("heading", { name: /\d\+? rows?/ }).waitFor();
  return page.locator("tbody a").allTextContents();
}

/** @param {Page} page */
export async function runSearch(page) {
  await clickButton(page, "Search");
  return getResultIds(page);
}

/** @param {Page} page @param {Record<string, string>} valuesByLabel */
export async function fillEditor(page, valuesByLabel) {
  for (const [label, value] of Object.entries(valuesByLabel)) {
    const input = page.locator("fieldset").last().getByLabel(label, { exact: true });
    await input.fill(value);
    await input.blur();
  }
}

/** @param {Page} page */
export async function previewAndCommit(page) {
  await clickButton(page, "Preview");
  await getButton(page, "Commit").click();
  await waitForText(page, "The amendment is saved");
}

/** @param {Page} page */
export function getSqlEditor(page) {
  return page.getByRole("textbox", { name: "SQL" });
}

/** @param {Page} page @param {string} sql */
export async function runSql(page, sql) {
  await getSqlEditor(page).fill(sql);
  await getSqlEditor(page).press("Control+Enter");
}

/** Opens a dossier and the editor of its header. @param {Page} page @param {string} id @param {string} [token] */
export async function openHeaderEditor(page, id, token) {
  await openConsole(page, `#/document/${id}`, token);
  await clickButton(getCard(page, "Header"), "Amend");
}

/** @param {Page} page @param {string} label */
export async function downloadFile(page, label) {
  const [download] = await Promise.all([page.waitForEvent("download"), clickButton(page, label)]);
  const path = await download.path();
  return { name: download.suggestedFilename(), path, text: await readFile(path, "utf8") };
}

/** Returns the rows of each sheet of a workbook, as pandas reads them. @param {string} path @returns {Record<string, unknown[][]>} */
export function readWorkbook(path) {
  const script = `
import json, pandas, sys
sheets = pandas.read_excel(open(sys.argv[1], "rb"), sheet_name=None, header=None, dtype=object, na_filter=False)
print(json.dumps({name: sheet.values.tolist() for name, sheet in sheets.items()}, default=str))`;
  return JSON.parse(execFileSync("/usr/bin/python3", ["-c", script, path], { encoding: "utf8" }));
}

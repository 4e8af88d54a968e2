// Writes the images of docs/clients.md from a running demo: node screenshots.js URL TOKEN_FILE. Commits nothing.
import { readFile } from "node:fs/promises";
import { launchChromium } from "./support/chromium.js";

const [url, tokenFile] = process.argv.slice(2);
const browser = await launchChromium();
const page = await browser.newPage({ viewport: { width: 1440, height: 760 } });

/** @param {string} name */
const clickButton = (name) => page.getByRole("button", { name, exact: true }).first().click();

/** @param {string} name @param {string | RegExp} readyText */
async function saveImage(name, readyText) {
  await page.getByText(readyText).first().waitFor();
  await page.mouse.move(0, 0);
  await page.evaluate(() => scrollTo(0, 0));
  await page.screenshot({ path: `${import.meta.dirname}/../../../../docs/images/console-${name}.png` });
}

await page.goto(url);
await page.getByLabel("Token").fill((await readFile(tokenFile, "utf8")).trim());
await clickButton("Sign in");
for (const [button, field, value] of [
  ["", "transport_mode", "SEA"],
  ["+ Inspections", "result", "FAILED"],
  ["+ Payments", "status", "UNPAID"],
]) {
  if (button) await clickButton(button);
  await page.getByLabel("Field", { exact: true }).last().selectOption(field);
  await page.getByLabel("Value").last().fill(value);
  await page.getByLabel("Value").last().blur();
}
await clickButton("Search");
await saveImage("search", /\d rows/);
const documentLink = await page.locator("tbody a").first().getAttribute("href");

await clickButton("Edit as SQL");
await clickButton("Explain");
await saveImage("plan", "Work at each source");

await page.goto(`${url}/${documentLink}`);
await clickButton("Amend");
await page.getByLabel("Status").fill("SEIZED");
await page.getByLabel("Reason").fill("Failed inspection, duty unpaid");
await clickButton("Preview");
await saveImage("amendment", /^Commit$/);
page.once("dialog", (dialog) => dialog.accept());
await clickButton("Discard");

await page.setViewportSize({ width: 1440, height: 900 });
await page.getByRole("link", { name: "Sources" }).click();
await saveImage("sources", "nodes ready");
await browser.close();

// Runs each test in a new context of one headless Chromium.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { launchChromium } from "./chromium.js";
import { ADMIN_TOKEN, MEDIATOR_URL, OIDC_PORT, SECOND_MEDIATOR_URL, startStoppedSources } from "./federation.js";

/** @import { Locator, Page } from "playwright-core" */

const ALLOWED_ORIGINS = [MEDIATOR_URL, SECOND_MEDIATOR_URL, `http://127.0.0.1:${OIDC_PORT}`];

const browser = await launchChromium();
after(() => browser.close());

/**
 * Defines a test at a width of 1,024 px. It also fails on a script error or a request to another host.
 * @param {string} name
 * @param {(page: Page) => Promise<void>} body
 * @param {{locale?: string, isKnownIssue?: boolean}} [options] a known issue's test is expected to fail
 */
export function testInBrowser(name, body, { locale = "en-US", isKnownIssue = false } = {}) {
  test(name, { todo: isKnownIssue }, async (testContext) => {
    const context = await browser.newContext({
      viewport: { width: 1024, height: 768 },
      locale,
      timezoneId: "Asia/Tokyo",
    });
    context.setDefaultTimeout(Number(process.env.BROWSER_TIMEOUT_MS ?? 60_000));
    /** @type {string[]} */
    const problems = [];
    context.on("weberror", (event) => problems.push(String(event.error().stack)));
    context.on("request", (request) => {
      if (!ALLOWED_ORIGINS.includes(new URL(request.url()).origin)) problems.push(`request to ${request.url()}`);
    });
    const page = await context.newPage();
    try {
      await body(page);
      assert.deepEqual(problems, []);
    } catch (error) {
      testContext.diagnostic(
        [...problems, await page.locator("body").innerText()].join("\n").replace(/\s+/g, " ").slice(0, 3000),
      );
      throw error;
    } finally {
      await context.close();
      await startStoppedSources();
    }
  });
}

/**
 * Opens a URL, which may be relative to the first mediator, and signs in.
 * @param {Page} page @param {string} url @param {string} [token]
 */
export async function openConsole(page, url, token = ADMIN_TOKEN) {
  await page.goto(new URL(url, MEDIATOR_URL).href);
  await signIn(page, token);
}

/** @param {Page} page @param {string} token */
export async function signIn(page, token) {
  await page.getByLabel("Token").fill(token);
  await page.getByLabel("Token").press("Enter");
  await getButton(page, "Sign out").waitFor();
}

/** @param {Page | Locator} scope @param {string} name */
export function getButton(scope, name) {
  return scope.getByRole("button", { name, exact: true });
}

/** @param {Page | Locator} scope @param {string} name */
export function clickButton(scope, name) {
  return getButton(scope, name).first().click();
}

/** @param {Page | Locator} scope @param {string | RegExp} text */
export function waitForText(scope, text) {
  return scope.getByText(text).filter({ visible: true }).first().waitFor();
}

/** Returns the card whose heading starts with the title. @param {Page} page @param {string} title */
export function getCard(page, title) {
  return page.locator("section", { has: page.getByRole("heading", { name: new RegExp(`^${title}`) }) }).first();
}

/** @param {Locator} locator */
export async function assertInViewport(locator) {
  const box = (await locator.boundingBox()) ?? assert.fail(`${locator} is not rendered`);
  const viewportHeight = locator.page().viewportSize()?.height ?? 0;
  assert.ok(box.y >= 0 && box.y + box.height <= viewportHeight, `${locator} is at y = ${box.y}`);
}

/**
 * Delays the matching requests until the returned function is called.
 * @param {Page} page @param {string} urlPattern
 */
export async function holdRequests(page, urlPattern) {
  let release = () => {};
  const released = new Promise((resolve) => (release = () => resolve(null)));
  await page.route(urlPattern, (route) => released.then(() => route.continue()));
  return release;
}

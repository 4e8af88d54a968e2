// The Sources page.
import assert from "node:assert/strict";
import { getButton, getCard, holdRequests, openConsole, testInBrowser, waitForText } from "./support/browser.js";
import { createUser, stopSource } from "./support/federation.js";

testInBrowser("Sources shows a stopped node, and no state while the mediator is frozen", async (page) => {
  await openConsole(page, "#/sources");
  await waitForText(page, "7 of 7 nodes ready");
  await stopSource("lab");
  await waitForText(page.locator(".tile.down"), "lab");
  const release = await holdRequests(page, "**/v1/**");
  await waitForText(page, "The state of the sources is unknown");
  assert.doesNotMatch(await page.locator("main").innerText(), /ready/);
  release();
  await waitForText(page, "6 of 7 nodes ready");
});

testInBrowser("a view shows its coverage, size, lag and build progress", async (page) => {
  await openConsole(page, "#/sources");
  const card = getCard(page, "Materialized views");
  await waitForText(card.locator("tr", { hasText: "all_dossiers" }), "100%");
  // These views are built immediately, so a build in progress is simulated.
  const figures = { coverage: 0.999, document_count: 1234, byte_count: 56e6, lag: 7, problem: "lab is unreachable" };
  const views = [{ name: "large", node: "view-1", shard: 2, state: "blocked", ...figures }];
  await page.route("**/v1/views", (route) => route.fulfill({ json: { views } }));
  await waitForText(card, "0 of 1 replicas built");
  assert.equal(
    (await card.locator("td").allTextContents()).join("|"),
    "large|view-1|blockedlab is unreachable| 99%|2|1,234|56 MB|7",
  );
});

testInBrowser("a live source shows its state, lag and retained WAL", async (page) => {
  // This federation has no live source, so the mediator's answer is extended.
  const figures = { lag_ms: 7200, retained_wal_bytes: 56e6, invalid_row_count: 2 };
  const liveSources = [
    { source: "north", node: "north.r1", state: "lagging", reason: "a row is invalid", ...figures },
    { source: "south", node: "", state: "loading", reason: "", lag_ms: null },
  ];
  await page.route("**/v1/cluster", async (route) => {
    const cluster = await (await route.fetch()).json();
    await route.fulfill({ json: { ...cluster, live_sources: liveSources } });
  });
  await openConsole(page, "#/sources");
  const card = getCard(page, "Live sources");
  await waitForText(card, "0 of 2 streaming");
  assert.equal(
    (await card.locator("td").allTextContents()).join("|"),
    "north|north.r1|lagginga row is invalid|7,200 ms|56 MB|2|south||loading|unknown||",
  );
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

testInBrowser("a user with a row filter sees states without figures", async (page) => {
  await openConsole(page, "#/sources", (await createUser({ role: "analyst", row_filter: "port = 'P01'" })).token);
  await waitForText(page, "all_dossiers");
  assert.doesNotMatch(await page.locator("main").innerText(), /%|subqueries\/s|NaN|undefined|null/);
});

testInBrowser("Cancel keeps the keyboard focus while a query's row is updated", async (page) => {
  let elapsedMillis = 0;
  const query = { query_id: "abc", user: "ann", state: "running", text: "SELECT 1" };
  await page.route("**/v1/queries", (route) =>
    route.fulfill({ json: { queries: [{ ...query, elapsed_ms: ++elapsedMillis }] } }),
  );
  await openConsole(page, "#/sources");
  await getButton(page, "Cancel").focus();
  await waitForText(page, /^([2-9]|\d\d+) ms$/);
  const [request] = await Promise.all([page.waitForRequest("**/v1/queries/abc"), page.keyboard.press("Enter")]);
  assert.equal(request.method(), "DELETE");
});

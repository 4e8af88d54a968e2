// The user's saved searches, and their alerts as they arrive.
import { callApi } from "../api.js";
import { createBanner, createErrorBanner, describeError } from "../banners.js";
import {
  createActionColumn,
  createButton,
  createCard,
  createElement,
  createScrollRegion,
  createTable,
  setChildren,
  setChildrenKeepingFocus,
} from "../dom.js";
import { formatName, formatQuantity, formatValue } from "../format.js";
import { getDocumentLink } from "../schema.js";

const POLL_INTERVAL_MILLIS = 2000;
const SHOWN_COUNT_STEP = 100;

/** @param {string} time */
function formatTime(time) {
  return formatValue(time, "TIMESTAMP").slice(0, 19);
}

/** @param {SearchAlert} alert */
function describeEvent({ event, reason }) {
  if (event === "resynchronize") return `Run the search again, because ${reason}`;
  return event === "error" ? `Failed: ${reason}` : formatName(event);
}

/** @param {Schema} schema @param {(position: string) => void} onShown @param {AbortSignal} signal */
export function createAlertsPage(schema, onShown, signal) {
  const failure = createElement("div");
  const searchSlot = createElement("div", createElement("progress", { ariaLabel: "Loading" }));
  const alertSlot = createElement("div");
  /** @type {Map<string, SearchAlert>} */
  const alertsByKey = new Map();
  /** @type {Map<string, string>} */
  let namesById = new Map();
  /** @type {string | null} */
  let position = null;
  let shownCount = SHOWN_COUNT_STEP;

  /** @param {SavedSearch} search */
  async function deleteSearch(search) {
    const { id, name } = search;
    if (!confirm(`Delete the saved search "${name}"?`)) return;
    try {
      await callApi(`saved-searches/${id}`, { method: "DELETE", signal });
      await loadSearches();
      showAlerts();
    } catch (error) {
      searchSlot.prepend(createErrorBanner(error, () => deleteSearch(search)));
    }
  }

  async function loadSearches() {
    /** @type {SavedSearch[]} */
    const searches = (await callApi("saved-searches", { signal })).saved_searches;
    namesById = new Map(searches.map(({ id, name }) => [id, name]));
    const columns = [{ title: "Name" }, { title: "SQL" }, { title: "Saved" }, { title: "State" }, createActionColumn()];
    const rows = searches.map((search) => [
      search.name,
      search.parameters.length === 0 ? search.sql : `${search.sql} with ${JSON.stringify(search.parameters)}`,
      formatTime(search.time),
      search.error === null ? "active" : `suspended: ${search.error}`,
      createButton("Delete", () => deleteSearch(search), ".link"),
    ]);
    setChildrenKeepingFocus(
      searchSlot,
      rows.length > 0
        ? createScrollRegion("Saved searches", createElement("div.wrap", createTable(columns, rows)))
        : createElement("span.muted", "No saved searches. Run a search, and save it below its result."),
    );
  }

  function showAlerts() {
    const alerts = [...alertsByKey.values()].reverse();
    const columns = ["Time", "Search", formatName(schema.identity.name), "Event"].map((title) => ({ title }));
    const rows = alerts
      .slice(0, shownCount)
      .map((alert) => [
        formatTime(alert.time),
        alert.search_id === null ? "all" : (namesById.get(alert.search_id) ?? "deleted"),
        alert.id !== null && createElement("a", { href: getDocumentLink(alert.id) }, alert.id),
        describeEvent(alert),
      ]);
    const showMore = () => {
      shownCount += SHOWN_COUNT_STEP;
      showAlerts();
    };
    setChildrenKeepingFocus(
      alertSlot,
      createElement("span.muted", `${formatQuantity(alerts.length, "alert")}, newest first. Times are UTC.`),
      rows.length > 0 && createScrollRegion("Alerts", createElement("div.wrap", createTable(columns, rows))),
      alerts.length > shownCount && createButton("Older alerts", showMore),
    );
  }

  /** Returns whether an alert has arrived. */
  async function readAlerts() {
    const previousCount = alertsByKey.size;
    /** @type {AlertPage} */
    let page;
    do {
      page = await callApi(`alerts?numbers_as_strings=true${position ? `&after=${position}` : ""}`, { signal });
      page.alerts.forEach((alert) => alertsByKey.set(alert.key, alert));
      position = page.next_after;
      onShown(position);
    } while (page.has_more);
    return alertsByKey.size > previousCount;
  }

  /** @param {boolean} needsUpdate whether the page lacks what an earlier call has read */
  async function refreshPage(needsUpdate) {
    let hasFailed = false;
    try {
      if ((needsUpdate || !document.hidden) && ((await readAlerts()) || needsUpdate)) {
        await loadSearches();
        showAlerts();
      }
      setChildren(failure);
    } catch (error) {
      hasFailed = true;
      setChildren(failure, createBanner("error", describeError(error), " This page keeps trying."));
    }
    setTimeout(() => signal.aborted || refreshPage(hasFailed), POLL_INTERVAL_MILLIS);
  }

  refreshPage(true);
  return createElement(
    "div",
    createElement("h1", "Alerts"),
    failure,
    createCard("Saved searches", null, searchSlot),
    createCard("Changes of their matches", null, alertSlot),
  );
}

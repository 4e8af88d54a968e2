// Lists a document's amendments, and pages through them and through each one's changes.
import { callApi, hasErrorCode } from "../api.js";
import { createErrorBanner } from "../banners.js";
import { createButton, createElement, setChildrenKeepingFocus } from "../dom.js";
import { formatCount, formatName, formatValue } from "../format.js";
import { createChangeTable } from "./changes.js";

const AMENDMENT_PAGE_SIZE = 10;
const CHANGE_PAGE_SIZE = 50;

/**
 * @param {object} options
 * @param {Schema} options.schema
 * @param {string} options.id
 * @param {AbortSignal} options.signal
 * @param {number} [options.afterVersion] omits this version and the older ones
 * @param {(version: number) => void} [options.showVersion] shows the whole document after an amendment
 */
export function createHistory({ schema, id, signal, afterVersion = 0, showVersion }) {
  const path = `documents/${encodeURIComponent(schema.type)}/${encodeURIComponent(id)}/history`;

  /**
   * Replaces the slot's content with a page, or with the failure to read it.
   * @param {HTMLElement} slot @param {Record<string, number>} parameters @param {(page: HistoryPage) => Child} render
   */
  async function loadPage(slot, parameters, render) {
    const query = Object.entries({ ...parameters, max_changes: CHANGE_PAGE_SIZE, numbers_as_strings: true });
    // The earlier content stays until the page arrives, so that the scroll position does too.
    const progress = createElement("progress", { ariaLabel: "Loading" });
    (slot.querySelector(".bar") ?? slot).append(progress);
    try {
      const page = await callApi(`${path}?${query.map((pair) => pair.join("=")).join("&")}`, { signal });
      setChildrenKeepingFocus(slot, render(page));
    } catch (error) {
      const retry = () => loadPage(slot, parameters, render);
      const isAbsent = hasErrorCode(error, "NOT_FOUND");
      setChildrenKeepingFocus(
        slot,
        isAbsent ? createEntries({ amendments: [], next_before: null }) : createErrorBanner(error, retry),
      );
    }
  }

  /** @param {PastAmendment} firstPage */
  function createChangePages(firstPage) {
    const slot = createElement("div", createPage(firstPage, 0));

    /** @param {string} label @param {number} offset */
    function createPageButton(label, offset) {
      const parameters = { before: firstPage.version + 1, limit: 1, change_offset: offset };
      return createButton(label, () =>
        loadPage(slot, parameters, ({ amendments }) => createPage(amendments[0], offset)),
      );
    }

    /** @param {ChangeList} page @param {number} offset @returns {Child} */
    function createPage({ changes, changes_truncated: hasMore }, offset) {
      const range = `Changed rows ${formatCount(offset + 1)} to ${formatCount(offset + changes.length)}`;
      const pager = createElement(
        "div.bar",
        createElement("span.muted", range),
        hasMore && createPageButton("Next changes", offset + CHANGE_PAGE_SIZE),
        offset > 0 && createPageButton("Previous changes", offset - CHANGE_PAGE_SIZE),
      );
      return [(hasMore || offset > 0) && pager, createChangeTable(schema, changes)];
    }

    return slot;
  }

  /** @param {PastAmendment} amendment */
  function createEntry(amendment) {
    const time = formatValue(amendment.time, "TIMESTAMP").slice(0, 19);
    return createElement(
      "div.entry",
      createElement(
        "div.bar",
        createElement("strong", `Version ${amendment.version}`),
        createElement("span.muted", `${formatName(amendment.operation)} by ${amendment.user} at ${time} UTC`),
        amendment.reason,
        showVersion &&
          amendment.operation !== "drop" &&
          createButton("Show this version", () => showVersion(amendment.version), ".link"),
      ),
      createChangePages(amendment),
    );
  }

  /** @param {HistoryPage} page @returns {Child} */
  function createEntries({ amendments, next_before: before }) {
    const olderSlot = createElement("div");
    if (before && before > afterVersion) {
      const loadOlder = () => loadPage(olderSlot, { before, limit: AMENDMENT_PAGE_SIZE }, createEntries);
      olderSlot.append(createButton("Older amendments", loadOlder));
    }
    return amendments.length > 0
      ? [amendments.filter(({ version }) => version > afterVersion).map(createEntry), olderSlot]
      : createElement("span.muted", "No amendments.");
  }

  const element = createElement("div");
  loadPage(element, { limit: AMENDMENT_PAGE_SIZE }, createEntries);
  return element;
}

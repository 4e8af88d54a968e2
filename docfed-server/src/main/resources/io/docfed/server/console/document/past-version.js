// Shows a document as it was at a version of its history, or at a time.
import { callApi, hasErrorCode } from "../api.js";
import { createBanner, createErrorBanner } from "../banners.js";
import { createButton, createElement, revealElement, setChildren } from "../dom.js";
import { createValue, formatCount, formatName } from "../format.js";
import { getCollections, getHeader } from "../schema.js";
import { parseExactJson } from "../values/exact-json.js";
import { BLOCK_SIZE, createItemTable } from "./item-table.js";

/** @param {Response} response */
async function readBody(response) {
  return { row: parseExactJson(await response.text()), sources: response.headers.get("docfed-unversioned-sources") };
}

/** @param {Fragment} collection @param {Row[]} items */
function createItems(collection, items) {
  const table = createItemTable({
    collection,
    count: items.length,
    firstItems: items.slice(0, BLOCK_SIZE),
    readItems: (offset, limit) => Promise.resolve(items.slice(offset, offset + limit)),
    createAction: undefined,
    onScroll() {},
    onError() {},
  });
  const title = `${formatName(collection.name)} (${formatCount(items.length)})`;
  return [createElement("h3", title), items.length > 0 && table.element];
}

/** @param {{schema: Schema, id: string, signal: AbortSignal}} options */
export function createPastVersion({ schema, id, signal }) {
  const path = `documents/${encodeURIComponent(schema.type)}/${encodeURIComponent(id)}/as-of`;
  const slot = createElement("div");
  const timeInput = createElement("input", {
    type: "datetime-local",
    step: "1",
    required: true,
    ariaLabel: "UTC time",
  });
  let requestCount = 0;

  /** Parts that were added to the schema later are absent. @param {ResultRow} row @param {string | null} sources */
  function createContent(row, sources) {
    const entries = getHeader(schema)
      .fields.filter(({ name }) => Object.hasOwn(row, name))
      .map(({ name, type }) =>
        createElement("div", createElement("dt", formatName(name)), createElement("dd", createValue(row[name], type))),
      );
    return [
      sources && createBanner("warning", `These read-only sources have no history, and show today's rows: ${sources}.`),
      createElement("dl.fields", entries),
      getCollections(schema).map((collection) => row[collection.name] && createItems(collection, row[collection.name])),
    ];
  }

  /** @param {Record<string, string>} moment @param {string} title */
  async function showDocument(moment, title) {
    const requestNumber = ++requestCount;
    setChildren(slot, createElement("progress", { ariaLabel: "Loading" }));
    let content;
    try {
      const query = new URLSearchParams({ ...moment, numbers_as_strings: "true" });
      const { row, sources } = await callApi(`${path}?${query}`, { signal, readBody });
      content = createContent(row, sources);
    } catch (error) {
      // The usual text of this code speaks of a result, and omits the reason.
      content = hasErrorCode(error, "SNAPSHOT_EXPIRED")
        ? createBanner("error", /** @type {Error} */ (error).message)
        : createErrorBanner(error, () => showDocument(moment, title));
    }
    if (requestNumber === requestCount) {
      const closeButton = createButton("Close", () => setChildren(slot));
      const region = createElement(
        "div.entry.past-version",
        { role: "group", ariaLabel: title },
        createElement(
          "div.bar.sticky",
          createElement("strong", title),
          "These values may have changed since.",
          closeButton,
        ),
        content,
      );
      setChildren(slot, region);
      revealElement(region);
    }
  }

  /** @param {Event} event */
  function onsubmit(event) {
    event.preventDefault();
    showDocument({ time: `${timeInput.value}Z` }, `As of ${timeInput.value.replace("T", " ")} UTC`);
  }

  return {
    form: createElement("form.bar", { onsubmit }, "As of (UTC)", timeInput, createElement("button", "Show")),
    element: slot,
    /** @param {number} version */
    showVersion: (version) => showDocument({ snapshot: String(version) }, `As of version ${version}`),
  };
}

// One collection's table, with find and go-to for a long one.
import { createSignalSource, hasErrorCode } from "../api.js";
import { createErrorBanner } from "../banners.js";
import { createElement, setChildren } from "../dom.js";
import { formatCount, formatName } from "../format.js";
import { getKeyField } from "../schema.js";
import { parseValue } from "../values/parse-value.js";
import { createItemReader } from "./item-reader.js";
import { BLOCK_SIZE, MAX_PLAIN_ROW_COUNT, createItemTable } from "./item-table.js";

/** What the user is looking at. It outlives a reload of the document. @typedef {{searchText: string, firstIndex: number, keyText?: string}} ItemPosition */

/** @param {string} label @param {string} value @param {string} buttonLabel @param {(text: string) => void} onSubmit */
function createLookupForm(label, value, buttonLabel, onSubmit) {
  const input = createElement("input", { type: "search", value });
  /** @param {Event} event */
  function onsubmit(event) {
    event.preventDefault();
    onSubmit(input.value.trim());
  }
  const button = createElement("button", buttonLabel);
  return { input, element: createElement("form.bar", { onsubmit }, createElement("label.bar", label, input), button) };
}

/**
 * @param {object} options
 * @param {Parameters<typeof createItemReader>[0]} options.context
 * @param {Fragment} options.collection
 * @param {number} options.count
 * @param {Row[]} options.firstItems
 * @param {ItemPosition} options.position is restored, and updated
 * @param {((item: Row) => Child) | undefined} options.createAction
 * @param {() => void} options.onSnapshotExpired
 */
export function createItemBrowser({
  context,
  collection,
  count,
  firstItems,
  position,
  createAction,
  onSnapshotExpired,
}) {
  const keyField = getKeyField(collection);
  const keyName = formatName(keyField.name).toLowerCase();
  const tableSlot = createElement("div");
  const status = createElement("div.muted", { role: "status" });
  const renewSignal = createSignalSource();

  /** @param {unknown} error @param {() => void} retry */
  function showError(error, retry) {
    if (hasErrorCode(error, "SNAPSHOT_EXPIRED")) {
      onSnapshotExpired();
    } else {
      setChildren(
        status,
        createErrorBanner(error, () => {
          setChildren(status);
          retry();
        }),
      );
    }
  }

  /** Shows the items that `position` describes. A pending `keyText` is resolved to an index. */
  async function showItems() {
    const signal = AbortSignal.any([context.signal, renewSignal()]);
    const { searchText, keyText } = position;
    const reader = createItemReader({ ...context, signal }, collection, searchText);
    const key = keyText ? parseValue(keyField, keyText) : {};
    setChildren(status, createElement("progress", { ariaLabel: "Loading" }));
    try {
      const [matchCount, firstMatches, index, hasKey] = await Promise.all([
        searchText ? reader.countItems() : count,
        searchText ? reader.readItems(0, BLOCK_SIZE) : firstItems,
        key.value === undefined ? position.firstIndex : reader.findIndex(key.value),
        key.value !== undefined && reader.hasKey(key.value),
      ]);
      const table = createItemTable({
        collection,
        count: matchCount,
        firstItems: firstMatches,
        readItems: reader.readItems,
        createAction,
        onScroll: (firstIndex) => (position.firstIndex = firstIndex),
        onError: (error, retry) => signal.aborted || showError(error, retry),
      });
      delete position.keyText;
      setChildren(
        status,
        key.problem,
        key.value !== undefined && !hasKey && `No item has the ${keyName} ${keyText}.`,
        searchText && `${formatCount(matchCount)} of ${formatCount(count)} items contain "${searchText}".`,
      );
      setChildren(tableSlot, matchCount > 0 && table.element);
      table.scrollToIndex(index, hasKey);
    } catch (error) {
      if (!signal.aborted) showError(error, showItems);
    }
  }

  const find = createLookupForm("Find text", position.searchText, "Find", (searchText) => {
    Object.assign(position, { searchText, firstIndex: 0 });
    showItems();
  });
  const lookupForm = createLookupForm(`Go to ${keyName}`, "", "Go", (keyText) => {
    find.input.value = "";
    Object.assign(position, { searchText: "", keyText });
    showItems();
  });
  showItems();
  const hasLookups = count > MAX_PLAIN_ROW_COUNT || position.searchText !== "";
  return [createElement("div.bar", hasLookups && [find.element, lookupForm.element], status), tableSlot];
}

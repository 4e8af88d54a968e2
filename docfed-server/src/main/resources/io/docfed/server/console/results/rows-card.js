// The rows of one result, with their total, further pages and downloads, all at the first page's snapshot.
import { hasErrorCode, readAllPages, runQuery } from "../api.js";
import { createErrorBanner, createPartialBanner, createPartialButton } from "../banners.js";
import { createButton, createCard, createElement, setChildren, setChildrenKeepingFocus } from "../dom.js";
import { formatBytes, formatCount, formatQuantity, formatRowCount } from "../format.js";
import { downloadResult } from "./download.js";
import { createResultTable } from "./result-table.js";

/** An automatic count must not load the sources for long. */
const AUTOMATIC_COUNT_TIMEOUT_MILLIS = 2000;
const COUNT_TIMEOUT_MILLIS = 600_000;
const COUNT_PAGE_SIZE = 10_000;

const DOWNLOAD_HINTS = {
  xlsx: "For spreadsheets.",
  csv: "For programs. A spreadsheet would change codes. Text that it would run gets an apostrophe.",
  json: "For programs, with whole documents.",
  parquet: "For pandas and DuckDB, with types and whole documents.",
  arrow: "Like Parquet, but uncompressed. Also known as Feather.",
};

/** @param {number} cellCount */
function describeEscapes(cellCount) {
  return cellCount === 0
    ? ""
    : `${formatCount(cellCount)} ${cellCount === 1 ? "cell" : "cells"} that a spreadsheet would run as a formula got a leading apostrophe.`;
}

/** @param {ResultPage} page */
function describeWork({ stats, snapshot }) {
  const subqueries = formatQuantity(stats.subquery_count, "subquery", "subqueries");
  const work = `${subqueries} to ${formatQuantity(stats.sources_contacted.length, "source")} · ${formatBytes(stats.bytes_from_sources)}`;
  return [`${stats.elapsed_ms.toFixed(1)} ms`, stats.subquery_count > 0 && work, `snapshot ${snapshot}`]
    .filter(Boolean)
    .join(" · ");
}

/**
 * @param {object} options
 * @param {Schema} options.schema
 * @param {QueryRequest} options.request the statement, without options of the page
 * @param {string | undefined} options.countSql counts the rows with the same parameters
 * @param {ResultPage} options.firstPage
 * @param {boolean} options.hasPlainHeadings
 * @param {User} options.user
 * @param {(allowPartial: boolean) => void} options.rerun
 * @param {() => void} options.onDownloadAborted is called if the signal ends a download
 * @param {AbortSignal} options.signal
 */
export function createRowsCard({
  schema,
  request,
  countSql,
  firstPage,
  hasPlainHeadings,
  user,
  rerun,
  onDownloadAborted,
  signal,
}) {
  const snapshotRequest = { ...request, snapshot: firstPage.snapshot };
  const columns = firstPage.columns ?? [];
  const table = createResultTable(schema, columns, hasPlainHeadings);
  const title = createElement("span");
  const [partialNotice, countSlot, downloadSlot, moreSlot] = [
    createElement("div.sticky"),
    createElement("div.bar"),
    createElement("div.bar"),
    createElement("div.bar.footer"),
  ];
  const escapeNotice = createElement("span.muted", { role: "status" });
  let shownCount = 0;
  /** @type {number | undefined} */
  let totalCount;

  /** @param {string[]} sources */
  function showUnreachableSources(sources) {
    if (sources.length > 0)
      setChildren(
        partialNotice,
        createPartialBanner(sources, () => rerun(false)),
      );
  }

  function showCounts() {
    const total = totalCount === undefined ? `${formatCount(shownCount)}+ rows` : formatRowCount(totalCount);
    setChildren(title, totalCount && totalCount > shownCount ? `${formatCount(shownCount)} of ${total}` : total);
    if (totalCount !== undefined) setChildrenKeepingFocus(countSlot);
  }

  /**
   * Shows a task's progress and failure instead of its buttons.
   * @param {HTMLElement} slot @param {string} label
   * @param {(signal: AbortSignal, onProgress: (rowCount: number) => void) => Promise<void>} task
   */
  async function runTask(slot, label, task) {
    const buttons = [...slot.children].filter((child) => child instanceof HTMLButtonElement);
    const cancellation = new AbortController();
    const taskSignal = AbortSignal.any([signal, cancellation.signal]);
    const progress = createElement("span.muted", { role: "status" }, label);
    const cancel = createButton("Cancel", () => cancellation.abort());
    setChildrenKeepingFocus(slot, createElement("progress", { ariaLabel: label }), progress, cancel);
    try {
      await task(taskSignal, (rowCount) => setChildren(progress, `${label} ${formatRowCount(rowCount)}`));
      if (progress.parentNode === slot) setChildrenKeepingFocus(slot, buttons);
    } catch (error) {
      if (slot === downloadSlot && signal.aborted) onDownloadAborted();
      const retry = () => (hasErrorCode(error, "SNAPSHOT_EXPIRED") ? rerun(false) : runTask(slot, label, task));
      const partialButton = !request.allow_partial && createPartialButton(error, rerun);
      setChildrenKeepingFocus(slot, buttons, !taskSignal.aborted && createErrorBanner(error, retry, partialButton));
    }
  }

  /** @param {number} timeoutMillis @param {AbortSignal} countSignal @param {(rowCount: number) => void} [onProgress] */
  async function countRows(timeoutMillis, countSignal, onProgress) {
    const options = { max_collection_size: 0, page_size: COUNT_PAGE_SIZE, timeout_ms: timeoutMillis };
    let rowCount = 0;
    for await (const page of readAllPages(
      { ...snapshotRequest, ...options, sql: countSql ?? request.sql },
      countSignal,
    )) {
      rowCount += countSql ? Number(page.rows[0].count) : page.rows.length;
      showUnreachableSources(page.unreachable_sources);
      onProgress?.(rowCount);
    }
    totalCount ??= rowCount;
    showCounts();
  }

  /** @param {ResultPage} page */
  function appendPage(page) {
    const cursor = page.next_cursor;
    table.appendRows(page.rows, page.complete);
    shownCount += page.rows.length;
    if (!cursor) totalCount = shownCount;
    showUnreachableSources(page.unreachable_sources);
    showCounts();
    /** @param {string} nextCursor */
    const loadMore = (nextCursor) =>
      runTask(moreSlot, "Loading…", async (taskSignal) =>
        appendPage(await runQuery({ cursor: nextCursor }, taskSignal)),
      );
    setChildrenKeepingFocus(moreSlot, cursor && createButton("Load more", () => loadMore(cursor)));
  }

  /** @param {keyof typeof DOWNLOAD_HINTS} extension */
  function createDownloadButton(extension) {
    const download = { extension, baseName: `${schema.type}-snapshot-${firstPage.snapshot}`, columns, user };
    const button = createButton(`Download ${extension.toUpperCase()}`, () =>
      runTask(downloadSlot, "Downloading…", async (taskSignal, onProgress) => {
        const saved = await downloadResult({ ...download, request: snapshotRequest, signal: taskSignal, onProgress });
        showUnreachableSources(saved.unreachableSources);
        escapeNotice.textContent = describeEscapes(saved.escapedCellCount);
      }),
    );
    return Object.assign(button, { title: DOWNLOAD_HINTS[extension] });
  }

  const countAll = () => runTask(countSlot, "Counting…", (...task) => countRows(COUNT_TIMEOUT_MILLIS, ...task));
  setChildren(countSlot, createButton("Count all", countAll, ".link"));
  setChildren(
    downloadSlot,
    .../** @type {(keyof typeof DOWNLOAD_HINTS)[]} */ (Object.keys(DOWNLOAD_HINTS)).map(createDownloadButton),
  );
  appendPage(firstPage);
  if (countSql && totalCount === undefined) {
    // After a failure, "Count all" remains, and reports its cause.
    countRows(AUTOMATIC_COUNT_TIMEOUT_MILLIS, signal).catch(() => {});
  }
  const toolbar = [
    countSlot,
    createElement("span.muted", describeWork(firstPage)),
    escapeNotice,
    firstPage.unversioned_sources &&
      createElement("span.badge", `read without a snapshot: ${firstPage.unversioned_sources.join(", ")}`),
    createElement("div.bar.trailing", navigator.clipboard && createCopyLinkButton(), shownCount > 0 && downloadSlot),
  ];
  const emptyText = firstPage.complete ? "Nothing matches." : "No match is certain without the unreachable sources.";
  const content = shownCount > 0 ? table.element : createElement("span.muted", emptyText);
  return [partialNotice, createCard(title, toolbar, content, moreSlot)];
}

function createCopyLinkButton() {
  const button = createButton("Copy link", () =>
    navigator.clipboard.writeText(location.href).then(
      () => setChildren(button, "Link copied"),
      () => setChildren(button, "Copy the address bar instead"),
    ),
  );
  return button;
}

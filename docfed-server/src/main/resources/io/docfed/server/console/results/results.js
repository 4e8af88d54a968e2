// Runs a query, and shows its rows, its plan or its failure.
import { createSaveForm } from "../alerts/save-form.js";
import { amendmentEvents } from "../amendment/drafts.js";
import { callApi, createSignalSource, runQuery } from "../api.js";
import { createBanner, createErrorBanner, createPartialBanner, createPartialButton } from "../banners.js";
import { createButton, createElement, setChildren, setChildrenKeepingFocus } from "../dom.js";
import { createPlanView } from "./plan-view.js";
import { createRowsCard } from "./rows-card.js";

// A table shows only the size of a collection, so no items are fetched.
const FIRST_PAGE_OPTIONS = { page_size: 50, max_collection_size: 0, describe_columns: true };

/**
 * @param {object} options
 * @param {Schema} options.schema
 * @param {boolean} options.hasPlainHeadings whether line_items is shown as "Line items"
 * @param {(allowPartial: boolean) => void} options.rerun runs what the page's form holds now
 * @param {(error: unknown) => void} [options.onError] is called before the error is shown
 */
export function createResults({ schema, hasPlainHeadings, rerun, onError }) {
  const content = createElement("div");
  const outdatedNotice = createBanner(
    "warning",
    "The query above has been edited. What follows is from before the edit.",
  );
  const noticeSlot = createElement("div");
  const element = createElement("div", outdatedNotice, noticeSlot, content);
  const renewSignal = createSignalSource();
  const retry = () => rerun(false);
  let isOutdated = false;
  let hasAnswer = false;

  /** @param {boolean} value */
  function setOutdated(value) {
    isOutdated = value;
    outdatedNotice.hidden = !(isOutdated && content.hasChildNodes());
  }

  /** @param {boolean} isAnswer @param {...Child} children */
  function showContent(isAnswer, ...children) {
    hasAnswer = isAnswer;
    setChildrenKeepingFocus(content, children);
    setOutdated(isOutdated);
  }

  function clear() {
    renewSignal();
    setChildren(noticeSlot);
    showContent(false);
  }

  function onDownloadAborted() {
    setChildren(noticeSlot, createBanner("warning", "The download of the previous result was cancelled."));
  }

  /** @param {AmendmentOutcome} outcome */
  function showAmendmentNotice({ status }) {
    if (hasAnswer && status !== "aborted") {
      const text = "This result and its downloads are from before your amendment.";
      setChildren(noticeSlot, createBanner("warning", text, createButton("Run again", retry)));
    }
  }

  /** @param {Statement & {countSql?: string}} query @param {boolean} [allowPartial] */
  async function run({ countSql, ...statement }, allowPartial = false) {
    const signal = renewSignal();
    setChildren(noticeSlot);
    const request = { ...statement, allow_partial: allowPartial };
    const progress = createElement("progress", { ariaLabel: "Running" });
    showContent(false, createElement("div.card.bar", progress, "Running…", createButton("Cancel", clear)));
    try {
      const [user, firstPage] = await Promise.all([
        callApi("me", { signal }),
        runQuery({ ...request, ...FIRST_PAGE_OPTIONS }, signal),
      ]);
      showContent(
        true,
        firstPage.plan
          ? [
              !firstPage.complete && createPartialBanner(firstPage.unreachable_sources, retry),
              createPlanView(firstPage.plan),
            ]
          : createRowsCard({
              schema,
              request,
              countSql,
              firstPage,
              hasPlainHeadings,
              user,
              rerun,
              onDownloadAborted,
              signal,
            }),
        !firstPage.plan && createSaveForm(statement, () => isOutdated),
      );
    } catch (error) {
      if (!signal.aborted) {
        onError?.(error);
        showContent(false, createErrorBanner(error, retry, !allowPartial && createPartialButton(error, rerun)));
      }
    }
  }

  amendmentEvents.addEventListener("outcome", (event) =>
    showAmendmentNotice(/** @type {CustomEvent} */ (event).detail),
  );
  clear();
  return { element, run, clear, setOutdated };
}

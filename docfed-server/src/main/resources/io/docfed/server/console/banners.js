// Banners for outcomes and failures, in words that need no knowledge of the API.
import { ApiError, hasErrorCode } from "./api.js";
import { createButton, createElement } from "./dom.js";

/** @type {Record<string, string>} */
const MESSAGES_BY_CODE = {
  AUDIT_LOG_UNAVAILABLE: "The mediator cannot write its audit log, and refuses requests until it can.",
  COMMIT_LOG_UNAVAILABLE: "The commit log cannot be reached.",
  OVERLOADED: "The mediator is too busy.",
  SNAPSHOT_EXPIRED: "The snapshot of this result has expired.",
  TIMEOUT: "The request took too long, or was cancelled.",
  VERSION_CONFLICT: "Someone else has amended the document meanwhile.",
};

/** The same request cannot succeed after one of these. */
const PERMANENT_CODES = ["INVALID_QUERY", "UNSUPPORTED_QUERY", "INVALID_REQUEST", "FORBIDDEN", "LIMIT_EXCEEDED"];

/** @param {"error" | "warning" | "partial" | "info" | "success"} kind @param {...Child} content */
export function createBanner(kind, ...content) {
  return createElement(`div.banner.${kind}`, { role: kind === "error" ? "alert" : "status" }, content);
}

/** @param {string[]} sources @param {() => unknown} retry */
export function createPartialBanner(sources, retry) {
  return createBanner(
    "partial",
    createElement("strong", "Partial answer. "),
    `These sources could not be reached: ${sources.join(", ")}. Rows may be missing, and counts and sums may be too low.`,
    createButton("Try again", retry),
  );
}

/** Offers a partial answer if the error is an outage. @param {unknown} error @param {(allowPartial: boolean) => void} rerun */
export function createPartialButton(error, rerun) {
  const isSourceMissing = hasErrorCode(error, "SOURCE_UNREACHABLE") || hasErrorCode(error, "SOURCE_STALE");
  return isSourceMissing && createButton("Show a partial answer", () => rerun(true));
}

/** Turns the mediator's message into a sentence, without the location in a request that the user never saw. @param {string} message */
function formatSentence(message) {
  const text = message.replace(/^(parameter \$\d+|(insert|upsert|delete)(\.\w+\[\d+\])?): /, "");
  // A message can start with the name of a field, whose case must stay.
  const start = /^[a-z]+ /.test(text) ? text[0].toUpperCase() : text[0];
  return `${start}${text.slice(1)}${/[.?]$/.test(text) ? "" : "."}`;
}

/** @param {unknown} error */
export function describeError(error) {
  if (!(error instanceof ApiError)) {
    return error instanceof Error ? error.message : String(error);
  }
  const sources = error.unreachableSources;
  return sources.length > 0
    ? `The ${sources.length === 1 ? "source" : "sources"} ${sources.join(", ")} cannot be reached.`
    : (MESSAGES_BY_CODE[error.code] ?? (error.position ? error.message : formatSentence(error.message)));
}

/** Offers `retry` unless it is certain to fail. @param {unknown} error @param {() => unknown} retry @param {...Child} content */
export function createErrorBanner(error, retry, ...content) {
  return createBanner(
    "error",
    describeError(error),
    content,
    !hasErrorCode(error, ...PERMANENT_CODES) && createButton("Try again", retry),
  );
}

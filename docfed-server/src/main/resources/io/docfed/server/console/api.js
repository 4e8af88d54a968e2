// Calls the HTTP API. Values are requested as strings, because a JavaScript number cannot hold every id.
import { parseExactJson } from "./values/exact-json.js";

const TOKEN_KEY = "docfed.token";
const DEFAULT_TIMEOUT_MILLIS = 30_000;

/** How long after its own timeout a mediator may still answer. Later, it is taken to be frozen. */
const RESPONSE_GRACE_MILLIS = 4000;

/** Emits "unauthenticated" when the mediator refuses the current token. */
export const apiEvents = new EventTarget();

/** A refusal, or the code NO_RESPONSE if it is unknown whether the mediator received the request. */
export class ApiError extends Error {
  /** @param {{code: string, message: string, position?: number, unreachable_sources?: string[]}} error */
  constructor({ code, message, position, unreachable_sources: unreachableSources = [] }) {
    super(message);
    this.code = code;
    this.position = position;
    this.unreachableSources = unreachableSources;
  }
}

/** @param {unknown} error @param {...string} codes */
export function hasErrorCode(error, ...codes) {
  return error instanceof ApiError && codes.includes(error.code);
}

export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY);
}

/** @param {string | null} token */
export function setToken(token) {
  if (token === null) {
    sessionStorage.removeItem(TOKEN_KEY);
  } else {
    sessionStorage.setItem(TOKEN_KEY, token);
  }
}

/**
 * @typedef {object} CallOptions
 * @property {object} [body]
 * @property {string} [method]
 * @property {AbortSignal} [signal]
 * @property {number} [timeoutMillis] how long the mediator may work on the request
 * @property {(response: Response) => Promise<unknown>} [readBody] reads a successful response instead of as JSON
 */

/** @param {Response} response */
async function readAnswer(response) {
  const text = await response.text();
  const answer = JSON.parse(text);
  const name = ["rows", "changes", "amendments"].find((key) => Array.isArray(answer?.[key]));
  return name ? { ...answer, [name]: parseExactJson(text)[name] } : answer;
}

/** @param {string} path @param {CallOptions} [options] @returns {Promise<any>} */
export async function callApi(path, options = {}) {
  const { body, method = body ? "POST" : "GET", signal, timeoutMillis = DEFAULT_TIMEOUT_MILLIS } = options;
  const token = getToken();
  const timeout = AbortSignal.timeout(timeoutMillis + RESPONSE_GRACE_MILLIS);
  let response, answer;
  try {
    response = await fetch(`v1/${path}`, {
      method,
      headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/json" },
      body: body && JSON.stringify(body),
      signal: signal ? AbortSignal.any([signal, timeout]) : timeout,
    });
    answer = await (response.ok && options.readBody ? options.readBody(response) : readAnswer(response));
  } catch {
    // The connection failed or timed out, or a proxy answered instead of the mediator.
  }
  signal?.throwIfAborted();
  if (response?.ok && answer) {
    return answer;
  }
  if (response?.status === 401 && token === getToken()) {
    apiEvents.dispatchEvent(new Event("unauthenticated"));
  }
  throw new ApiError(
    answer?.error?.code
      ? answer.error
      : { code: "NO_RESPONSE", message: `The mediator at ${location.host} does not answer.` },
  );
}

/**
 * Runs a query, or reads the next page of a cursor. Aborting the signal cancels it at the mediator.
 * @param {QueryRequest} request @param {AbortSignal} [signal] @param {CallOptions["readBody"]} [readBody]
 * @returns {Promise<ResultPage>}
 */
export function runQuery(request, signal, readBody) {
  const body = request.cursor ? request : { numbers_as_strings: true, ...request };
  return callApi("query", { body, signal, readBody, timeoutMillis: request.timeout_ms });
}

/** @param {QueryRequest} request @param {AbortSignal} signal @param {CallOptions["readBody"]} [readBody] */
export async function* readAllPages(request, signal, readBody) {
  let page = await runQuery(request, signal, readBody);
  yield page;
  while (page.next_cursor) {
    page = await runQuery({ cursor: page.next_cursor, timeout_ms: request.timeout_ms }, signal, readBody);
    yield page;
  }
}

/** Returns a function that aborts the signal that it last returned, and returns a new one. */
export function createSignalSource() {
  let controller = new AbortController();
  return () => {
    controller.abort();
    controller = new AbortController();
    return controller.signal;
  };
}

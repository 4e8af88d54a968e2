// How far each live source's mirror is behind its database.
import { createCard, createElement, createScrollRegion, createTable, setChildren } from "../dom.js";
import { formatBytes, formatCount } from "../format.js";

const COLUMNS = [
  ...["Source", "Node", "State"].map((title) => ({ title })),
  ...["Lag", "Retained WAL", "Invalid rows"].map((title) => ({ title, isNumeric: true })),
];

/** The style of each state that is not a transition. @type {Record<string, string>} */
const STYLES = { streaming: "ready", diverged: "down", disconnected: "down" };

/** The counters are absent for a user with a row filter. @param {LiveSource} status */
function listCells({ source, node, state, reason, lag_ms, retained_wal_bytes, invalid_row_count }) {
  return [
    source,
    node,
    [createElement(`span.state.${STYLES[state] ?? "recovering"}`, state), reason && createElement("div.muted", reason)],
    typeof lag_ms === "number" ? `${formatCount(lag_ms)} ms` : "unknown",
    typeof retained_wal_bytes === "number" && formatBytes(retained_wal_bytes),
    typeof invalid_row_count === "number" && formatCount(invalid_row_count),
  ];
}

export function createLiveList() {
  const content = createElement("div.wrap");
  const summary = createElement("span.muted");
  const element = createCard("Live sources", summary, createScrollRegion("Live sources", content));

  /** @param {LiveSource[]} sources */
  function showSources(sources) {
    const streamingCount = sources.filter(({ state }) => state === "streaming").length;
    element.hidden = sources.length === 0;
    setChildren(summary, `${streamingCount} of ${sources.length} streaming`);
    setChildren(content, createTable(COLUMNS, sources.map(listCells)));
  }

  return { element, showSources };
}

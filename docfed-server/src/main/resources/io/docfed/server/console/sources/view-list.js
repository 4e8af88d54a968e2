// The replicas of the materialized views, with their build progress.
import { createCard, createElement, createScrollRegion, createTable, setChildren } from "../dom.js";
import { formatBytes, formatCount } from "../format.js";

const COLUMNS = [
  ...["View", "Node", "State", "Coverage"].map((title) => ({ title })),
  ...["Shard", "Documents", "Size", "Lag in commits"].map((title) => ({ title, isNumeric: true })),
];

/** Rounds down, so that only a finished build shows 100%. @param {number} coverage */
function createCoverageBar(coverage) {
  return [createElement("progress", { ariaLabel: "Coverage", value: coverage }), ` ${Math.floor(coverage * 100)}%`];
}

/** The figures are absent for a replica that is down, and for a user with a row filter. @param {ViewReplica} replica */
function listCells({ name, node, shard, state, problem, coverage, document_count, byte_count, lag }) {
  return [
    name,
    node,
    [createElement(`span.state.${state}`, state), problem && createElement("div.muted", problem)],
    coverage !== undefined && createCoverageBar(coverage),
    shard,
    document_count !== undefined && formatCount(document_count),
    byte_count !== undefined && formatBytes(byte_count),
    lag !== undefined && formatCount(lag),
  ];
}

export function createViewList() {
  const content = createElement("div.wrap");
  const summary = createElement("span.muted");
  const element = createCard("Materialized views", summary, createScrollRegion("Materialized views", content));

  /** @param {ViewReplica[]} replicas */
  function showReplicas(replicas) {
    const readyCount = replicas.filter(({ state }) => state === "ready").length;
    const sorted = replicas.toSorted((left, right) => left.name.localeCompare(right.name) || left.shard - right.shard);
    element.hidden = replicas.length === 0;
    setChildren(summary, `${readyCount} of ${replicas.length} replicas built`);
    setChildren(content, createTable(COLUMNS, sorted.map(listCells)));
  }

  return { element, showReplicas };
}

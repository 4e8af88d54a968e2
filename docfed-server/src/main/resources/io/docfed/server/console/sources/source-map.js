// A map of the source nodes, grouped by what they hold.
import { createElement, setChildren } from "../dom.js";
import { formatCount, formatName } from "../format.js";

/** @param {Schema} schema */
export function createSourceMap(schema) {
  const element = createElement("div.groups");
  /** @type {SourceNode[]} */
  let previousNodes = [];
  let previousMillis = 0;

  /** @param {SourceNode} node */
  function describeHoldings(node) {
    const fragments = schema.fragments.filter((fragment) => fragment.views.some((view) => view.source === node.source));
    return fragments.map(({ kind, name }) => (kind === "header" ? "Header" : formatName(name))).join(", ") || "Other";
  }

  /** @param {SourceNode} node */
  function describeRate({ name, served_request_count: count }) {
    const previousCount = previousNodes.find((node) => node.name === name)?.served_request_count ?? count;
    if (count === null || previousCount === null) return "";
    const rate = (Math.max(0, count - previousCount) * 1000) / (performance.now() - previousMillis);
    return `${formatCount(Math.round(rate))} subqueries/s`;
  }

  /** @param {SourceNode} node */
  function createTile(node) {
    return createElement(
      `div.tile.${node.state}`,
      createElement("strong", node.name),
      node.state,
      node.lag !== null && ` · lag ${formatCount(node.lag)}`,
      createElement("div", node.state === "ready" ? describeRate(node) : node.reason),
    );
  }

  /** @param {SourceNode[]} nodes */
  function showNodes(nodes) {
    setChildren(
      element,
      [...Map.groupBy(nodes, describeHoldings)].map(([holdings, group]) =>
        createElement(
          "div",
          createElement("div.bar", createElement("h2", holdings)),
          createElement("div.tiles", group.map(createTile)),
        ),
      ),
    );
    previousNodes = nodes;
    previousMillis = performance.now();
  }

  return { element, showNodes };
}

// A live map of the sources, grouped by what they hold, and the queries running on this mediator.
import { callApi } from "./api.js";
import {
  createButton,
  createElement,
  createErrorBanner,
  createTable,
  formatCount,
  formatName,
  setChildren,
} from "./dom.js";

const REFRESH_MILLIS = 1500;

export function createSourcesPage(schema, signal) {
  const element = createElement("div");
  let previous = { nodes: [], millis: 0 };

  function describeHoldings(node) {
    const fragments = schema.fragments.filter((fragment) => fragment.views.some((view) => view.source === node.source));
    return (
      fragments.map((fragment) => (fragment.kind === "header" ? "Header" : formatName(fragment.name))).join(", ") ||
      "Other"
    );
  }

  function createTile(node) {
    const earlierCount = previous.nodes.find(({ name }) => name === node.name)?.served_request_count;
    const rate =
      earlierCount > 0
        ? (Math.max(0, node.served_request_count - earlierCount) * 1000) / (performance.now() - previous.millis)
        : 0;
    const hasRate = node.state === "ready" && node.served_request_count !== null;
    return createElement(
      `div.tile.${node.state}`,
      { title: node.reason },
      createElement("strong", node.name),
      node.state,
      node.lag !== null && ` · lag ${formatCount(node.lag)}`,
      createElement("div.muted", hasRate ? `${formatCount(Math.round(rate))} subqueries/s` : node.reason),
    );
  }

  function createQueryRow(query) {
    const cancel = () =>
      callApi(`queries/${query.query_id}`, { method: "DELETE" }).catch((error) =>
        element.prepend(createErrorBanner(error)),
      );
    return [
      query.user,
      query.lane ? `${query.state}, ${query.lane}` : query.state,
      `${formatCount(query.elapsed_ms)} ms`,
      query.subquery_count ?? "",
      query.text,
      createButton("Cancel", cancel, ".link"),
    ];
  }

  async function refresh() {
    try {
      const [cluster, { queries }] = await Promise.all([
        callApi("cluster", { signal }),
        callApi("queries", { signal }),
      ]);
      const nodes = cluster.source_nodes;
      setChildren(
        element,
        createElement(
          "section.card",
          createElement(
            "div.bar",
            createElement("h1", "Sources"),
            createElement(
              "span.muted",
              `${nodes.filter(({ state }) => state === "ready").length} of ${nodes.length} nodes ready · ` +
                (cluster.snapshot === null ? "the commit log is unavailable" : `snapshot ${cluster.snapshot}`),
            ),
          ),
          createElement(
            "div.groups",
            [...Map.groupBy(nodes, describeHoldings)].map(([holdings, group]) =>
              createElement(
                "div",
                createElement("div.bar", createElement("h2", holdings)),
                createElement("div.tiles", group.map(createTile)),
              ),
            ),
          ),
        ),
        createElement(
          "section.card",
          createElement("div.bar", createElement("h2", `Running queries (${queries.length})`)),
          queries.length > 0 &&
            createElement(
              "div.scroll",
              createTable(
                [
                  "User",
                  "State",
                  { title: "Elapsed", numeric: true },
                  { title: "Subqueries", numeric: true },
                  "Query",
                  "",
                ],
                queries.slice(0, 50).map(createQueryRow),
              ),
            ),
        ),
      );
      previous = { nodes, millis: performance.now() };
    } catch (error) {
      setChildren(element, createErrorBanner(error));
    }
    if (!signal.aborted) {
      setTimeout(refresh, REFRESH_MILLIS);
    }
  }

  refresh();
  return element;
}

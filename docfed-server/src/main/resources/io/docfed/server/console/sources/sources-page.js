// The live state of the sources and the materialized views, and the queries running on this mediator.
import { callApi } from "../api.js";
import { createBanner, describeError } from "../banners.js";
import { createElement, setChildren } from "../dom.js";
import { createLiveList } from "./live-list.js";
import { createRunningQueries } from "./running-queries.js";
import { createSourceMap } from "./source-map.js";
import { createViewList } from "./view-list.js";

const REFRESH_MILLIS = 1500;
const STATUS_TIMEOUT_MILLIS = 1000;

/** @param {Cluster} cluster */
function describeCluster({ source_nodes: nodes, snapshot, definition }) {
  const readyCount = nodes.filter(({ state }) => state === "ready").length;
  return `${readyCount} of ${nodes.length} nodes ready · definition version ${definition.version} · ${snapshot === null ? "the commit log is unavailable" : `snapshot ${snapshot}`}`;
}

/** @param {Definition} definition */
function describePendingChange({ pending }) {
  if (pending === null) return "";
  const steps = pending.steps.length === 0 ? "" : `: ${pending.steps.join(", ")}`;
  return `Version ${pending.version} of the definition is being applied${steps}.`;
}

/** @param {Schema} schema @param {AbortSignal} signal */
export function createSourcesPage(schema, signal) {
  const sourceMap = createSourceMap(schema);
  const liveList = createLiveList();
  const viewList = createViewList();
  const runningQueries = createRunningQueries();
  const summary = createElement("span.muted");
  const failure = createElement("div");
  const change = createElement("div");
  const cards = createElement(
    "div",
    { hidden: true },
    change,
    createElement("section.card", sourceMap.element),
    liveList.element,
    viewList.element,
    runningQueries.element,
  );

  /** After a failure nothing of the last answer is shown, because it would pass for the present. */
  async function refreshStatus() {
    const options = { signal, timeoutMillis: STATUS_TIMEOUT_MILLIS };
    try {
      const [cluster, { views }, { queries }] = await Promise.all(
        ["cluster", "views", "queries"].map((path) => callApi(path, options)),
      );
      setChildren(summary, describeCluster(cluster));
      const notice = describePendingChange(cluster.definition);
      if (change.textContent !== notice) setChildren(change, notice === "" ? [] : createBanner("info", notice));
      sourceMap.showNodes(cluster.source_nodes);
      liveList.showSources(cluster.live_sources ?? []);
      viewList.showReplicas(views);
      runningQueries.showQueries(queries);
      setChildren(failure);
      cards.hidden = false;
    } catch (error) {
      const message = `${describeError(error)} The state of the sources is unknown. Trying again…`;
      if (failure.textContent !== message) setChildren(failure, createBanner("error", message));
      setChildren(summary);
      cards.hidden = true;
    }
    if (!signal.aborted) {
      setTimeout(refreshStatus, REFRESH_MILLIS);
    }
  }

  refreshStatus();
  return createElement("div", createElement("div.bar", createElement("h1", "Sources"), summary), failure, cards);
}

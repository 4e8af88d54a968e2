// Draws a plan as a tree, with the rows, bytes and time of each source.
import { createCard, createElement, createScrollRegion, createTable } from "../dom.js";
import { formatBytes, formatCount, formatRowCount } from "../format.js";

const MAX_NAMED_SOURCES = 3;

/** @param {PlanStep} step @returns {HTMLElement} */
function createStep(step) {
  const sources = step.sources.length > MAX_NAMED_SOURCES ? `${step.sources.length} sources` : step.sources.join(", ");
  return createElement(
    "li",
    createElement(
      step.children.length === 0 ? "div.step.leaf" : "div.step",
      { title: [step.detail, ...step.sources].join("\n") },
      createElement("strong", step.operation),
      sources && ` at ${sources}`,
      step.estimated_row_count >= 0 && createElement("span.muted", ` · est. ${formatCount(step.estimated_row_count)}`),
      createElement("code", step.detail),
    ),
    step.children.length > 0 && createElement("ul", step.children.map(createStep)),
  );
}

/** @param {SubqueryTrace[]} subqueries */
function createSourceTable(subqueries) {
  /** @param {SubqueryTrace[]} calls @param {"row_count" | "byte_count" | "elapsed_millis"} name */
  const sumField = (calls, name) => calls.reduce((total, call) => total + call[name], 0);
  const totals = [...Map.groupBy(subqueries, (call) => call.source)]
    .map(([source, calls]) => ({
      source,
      calls,
      rows: sumField(calls, "row_count"),
      bytes: sumField(calls, "byte_count"),
      millis: sumField(calls, "elapsed_millis"),
    }))
    .sort((left, right) => right.bytes - left.bytes);
  /** @param {(typeof totals)[number]} total @param {"rows" | "bytes" | "millis"} name */
  const createMeter = (total, name) =>
    createElement("meter", {
      ariaHidden: "true",
      max: Math.max(...totals.map((other) => other[name])),
      value: total[name],
    });
  return createTable(
    [
      { title: "Source" },
      ...["Subqueries", "Rows", "Bytes", "Time"].map((title) => ({ title, isNumeric: true })),
      { title: "First subquery" },
    ],
    totals.map((total) => [
      total.source,
      total.calls.length,
      [formatCount(total.rows), createMeter(total, "rows")],
      [formatBytes(total.bytes), createMeter(total, "bytes")],
      [`${total.millis.toFixed(1)} ms`, createMeter(total, "millis")],
      total.calls[0].subquery,
    ]),
  );
}

/** @param {Plan} plan */
export function createPlanView({ root, execution }) {
  const summary = execution && `${formatRowCount(execution.row_count)} in ${execution.elapsed_millis.toFixed(1)} ms`;
  return [
    createCard(
      "Plan",
      createElement("span.muted", summary),
      createScrollRegion("Plan", createElement("ul.plan", createStep(root))),
    ),
    execution &&
      createCard(
        "Work at each source",
        null,
        createScrollRegion("Work at each source", createSourceTable(execution.subqueries)),
      ),
  ];
}

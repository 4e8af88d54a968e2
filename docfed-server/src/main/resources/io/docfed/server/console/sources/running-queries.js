// The queries that run on this mediator. A row is kept between updates, so that its button keeps the focus.
import { callApi, hasErrorCode } from "../api.js";
import { createErrorBanner } from "../banners.js";
import {
  createActionColumn,
  createButton,
  createCard,
  createElement,
  createRow,
  createScrollRegion,
  createTable,
  setChildren,
} from "../dom.js";
import { formatCount } from "../format.js";

const MAX_SHOWN_QUERIES = 50;

/** @param {RunningQuery} query */
function listCells({ user, state, lane, elapsed_ms: elapsedMillis, subquery_count: subqueryCount, text }) {
  return [user, lane ? `${state}, ${lane}` : state, `${formatCount(elapsedMillis)} ms`, subqueryCount, text];
}

export function createRunningQueries() {
  const columns = [
    { title: "User" },
    { title: "State" },
    { title: "Elapsed", isNumeric: true },
    { title: "Subqueries", isNumeric: true },
    { title: "Query" },
    createActionColumn(),
  ];
  const table = createTable(columns, []);
  const region = createScrollRegion("Running queries", table);
  const title = createElement("span");
  const failure = createElement("div");
  /** @type {Map<string, HTMLTableRowElement>} */
  const rowsById = new Map();

  /** @param {string} queryId */
  async function cancelQuery(queryId) {
    setChildren(failure);
    try {
      await callApi(`queries/${queryId}`, { method: "DELETE" });
    } catch (error) {
      // NOT_FOUND means that the query has ended meanwhile.
      const retry = () => cancelQuery(queryId);
      setChildren(failure, !hasErrorCode(error, "NOT_FOUND") && createErrorBanner(error, retry));
    }
  }

  /** @param {RunningQuery[]} queries oldest first */
  function showQueries(queries) {
    const shownQueries = queries.slice(0, MAX_SHOWN_QUERIES);
    for (const [queryId, row] of rowsById) {
      if (!shownQueries.some((query) => query.query_id === queryId)) {
        row.remove();
        rowsById.delete(queryId);
      }
    }
    for (const query of shownQueries) {
      const row = rowsById.get(query.query_id);
      if (row) {
        listCells(query).forEach((cell, index) => setChildren(row.cells[index], cell));
      } else {
        const cancel = createButton("Cancel", () => cancelQuery(query.query_id), ".link");
        rowsById.set(query.query_id, table.tBodies[0].appendChild(createRow(columns, [...listCells(query), cancel])));
      }
    }
    region.hidden = queries.length === 0;
    setChildren(title, `Running queries (${queries.length})`);
  }

  return { element: createCard(title, null, failure, region), showQueries };
}

// Shows what an amendment does to data of a database that no field maps.
import { createBanner } from "../banners.js";
import { createElement } from "../dom.js";
import { formatRowCount } from "../format.js";

const VERBS = { delete: "deletes", unlink: "removes the reference in", update: "changes" };

/** @param {UnmappedData} data */
function describeEffect({ source, table, column, action, row_count: rowCount }) {
  const columnText = column === null ? "" : `the column ${column} in `;
  return `${source} ${VERBS[action]} ${columnText}${formatRowCount(Number(rowCount))} of ${table}`;
}

/** @param {UnmappedData[]} entries @param {boolean | undefined} isIncomplete */
export function createUnmappedDataBanner(entries, isIncomplete) {
  return (
    (entries.length > 0 || isIncomplete === true) &&
    createBanner(
      "warning",
      isIncomplete
        ? "The databases have not tried all of these changes, so they may affect data that the console does not show, besides any listed here:"
        : "This also affects data that the console does not show, and that the history does not keep:",
      createElement(
        "ul",
        entries.map((entry) => createElement("li", describeEffect(entry))),
      ),
    )
  );
}

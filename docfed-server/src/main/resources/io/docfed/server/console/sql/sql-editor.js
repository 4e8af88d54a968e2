// A text area that completes keywords, tables and fields.
import { createElement } from "../dom.js";
import { getCollections } from "../schema.js";
import { createCompletionList } from "../values/completion-list.js";

const KEYWORDS = [
  "SELECT",
  "FROM",
  "WHERE",
  "AND",
  "OR",
  "NOT",
  "EXISTS",
  "BETWEEN",
  "LIKE",
  "ILIKE",
  "IS NULL",
  "ORDER BY",
  "GROUP BY",
  "HAVING",
  "LIMIT",
  "OFFSET",
  "DESC",
  "DISTINCT",
  "JOIN",
  "LEFT JOIN",
  "CASE",
  "COALESCE",
  "CAST",
  "count",
  "sum",
  "min",
  "max",
  "avg",
  "date_trunc",
];
const LINE_HEIGHT_PIXELS = 20;

/**
 * Returns the names that may follow "qualifier.", or all names if there is no qualifier.
 * @param {Schema} schema @param {string} sql @param {string | undefined} qualifier
 */
function listCandidates(schema, sql, qualifier) {
  /** @param {Fragment} fragment */
  const listNames = (fragment) => [schema.identity.name, ...fragment.fields.map((field) => field.name)];
  if (!qualifier) {
    return [...KEYWORDS, ...schema.fragments.flatMap((fragment) => [fragment.name, ...listNames(fragment)])];
  }
  const fragment = schema.fragments.find(
    ({ name }) => name === qualifier || new RegExp(`\\b${name}"?\\s+(AS\\s+)?${qualifier}\\b`, "i").test(sql),
  );
  if (!fragment) {
    return [];
  }
  return [
    ...listNames(fragment),
    ...(fragment.kind === "header" ? getCollections(schema).map(({ name }) => name) : []),
  ];
}

/** @param {Schema} schema @param {() => void} onRun */
export function createSqlEditor(schema, onRun) {
  const input = createElement("textarea", { ariaLabel: "SQL", spellcheck: false });
  const list = createCompletionList(input, insertCompletion, ["Tab"]);
  let prefixLength = 0;

  /** @param {string} name */
  function insertCompletion(name) {
    input.selectionStart -= prefixLength;
    // Unlike setRangeText, this keeps the browser's undo history.
    document.execCommand("insertText", false, name);
  }

  input.oninput = () => {
    const lines = input.value.slice(0, input.selectionStart).split("\n");
    const line = lines[lines.length - 1];
    const [, qualifier, prefix = ""] = line.slice(-200).match(/(?:(\w+)\.)?(\w*)$/) ?? [];
    const isInString = lines.join("").split("'").length % 2 === 0;
    const candidates =
      isInString || !(qualifier || prefix) ? [] : [...new Set(listCandidates(schema, input.value, qualifier))];
    prefixLength = prefix.length;
    list.element.style.top = `${lines.length * LINE_HEIGHT_PIXELS + 8 - input.scrollTop}px`;
    list.element.style.left = `calc(${line.length - prefixLength}ch - ${input.scrollLeft}px)`;
    list.showCompletions(
      candidates.filter((name) => name.length > prefixLength && name.toLowerCase().startsWith(prefix.toLowerCase())),
      0,
    );
  };
  input.onclick = () => list.showCompletions([]);
  input.onkeydown = (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) onRun();
  };
  return { input, element: createElement("div.editor.anchor", input, list.element) };
}

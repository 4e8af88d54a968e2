// The search form's field for free text.
import { createElement, createSelect } from "../dom.js";
import { formatName } from "../format.js";
import { checkKeys } from "./conditions.js";

/** @typedef {{text?: string, target?: string, operator?: string}} TextState */

const OPERATORS = [
  ["words", "as words"],
  ["contains", "as part of a word"],
  ["similar", "by similar spelling"],
];
const INDEXED_FIELDS = "*";

/** Throws if the state names a field that the user's schema lacks. @param {Schema} schema @param {TextState} state */
export function createTextBox(schema, state) {
  checkKeys(state, ["text", "target", "operator"]);
  const targets = schema.fragments.flatMap((fragment) =>
    fragment.fields
      .filter(({ type }) => type === "VARCHAR")
      .map((field) => {
        const collection = fragment.kind === "header" ? undefined : fragment;
        const names = [...(collection ? [collection.name] : []), field.name];
        return { collection, field, key: names.join("."), label: names.map(formatName).join(": ") };
      }),
  );
  const indexed = targets.filter(({ field }) => field.text_indexed);
  const options = [
    ...(indexed.length > 1 ? [[INDEXED_FIELDS, "any indexed text"]] : []),
    ...[...new Set([...indexed, ...targets])].map(({ key, label }) => [key, label]),
  ];
  const input = createElement("input", { type: "search", ariaLabel: "Text to find", value: state.text ?? "" });
  const target = createSelect("Look in", options, state.target);
  const operator = createSelect("Match", OPERATORS, state.operator);
  return {
    element: targets.length > 0 && createElement("div.text-box", "Find", input, "in", target, operator),
    /** @returns {TextState | undefined} */
    getState: () =>
      input.value.trim() ? { text: input.value, target: target.value, operator: operator.value } : undefined,
    /** Returns conditions of which one must hold, or none if the field is empty. @returns {import("./search-sql.js").Condition[]} */
    readAlternatives() {
      const value = input.value.trim();
      const chosen = target.value === INDEXED_FIELDS ? indexed : targets.filter(({ key }) => key === target.value);
      return (value ? chosen : []).map(({ collection, field }) => ({
        collection,
        quantifier: "EXISTS",
        comparisons: [{ field, operator: operator.value, value }],
      }));
    },
  };
}

// The rows of the search form. Each is built from its state, which is also what a link holds.
import { createButton, createElement, createSelect, setChildren } from "../dom.js";
import { formatName } from "../format.js";
import { getCollections, getHeader, isNumericType } from "../schema.js";
import { INCOMPLETE_TEXT, createSearchControl } from "../values/controls.js";
import { formatUnambiguously } from "../values/parse-number.js";
import { parseValue } from "../values/parse-value.js";
import { createValueInput } from "../values/value-input.js";
import { listOperators, needsValue } from "./search-sql.js";

/**
 * @typedef {{field?: string, operator?: string, text?: string}} ComparisonState
 * @typedef {{collection?: string, quantifier?: string, where: ComparisonState[]}} ConditionState
 */

const QUANTIFIERS = [
  ["EXISTS", "Has"],
  ["NOT EXISTS", "Has no"],
];

/** Throws if a link's object has another key, whose meaning would be lost. @param {object} state @param {string[]} keys */
export function checkKeys(state, keys) {
  const unknownKey = Object.keys(state).find((key) => !keys.includes(key));
  if (unknownKey !== undefined || state.constructor !== Object) throw new SyntaxError(`unknown key ${unknownKey}`);
}

/** A link must mean the same number in a browser with another number format. @param {Field} field @param {string} text */
function toPortableText(field, text) {
  const value = isNumericType(field.type) ? parseValue(field, text).value : undefined;
  return typeof value === "string" ? formatUnambiguously(value) : text;
}

/** @param {Fragment} fragment @param {Field} field @param {ComparisonState} state */
function createOperands(fragment, field, state) {
  const operator = createSelect("Operator", listOperators(field), state.operator);
  const control = createSearchControl(field);
  const input = createValueInput({
    fragment,
    field,
    control,
    label: "Value",
    parse: (text) =>
      text.trim() ? parseValue(field, text.trim()) : { problem: "Enter a value, or remove this condition." },
    getCaseSensitivity: () =>
      ["contains", "words", "similar"].includes(operator.value)
        ? "none"
        : operator.value === "prefix"
          ? "prefix"
          : "whole",
  });
  function applyOperator() {
    input.element.hidden = !needsValue(operator.value);
    input.refreshNote();
  }
  const { text = "" } = state;
  control.setText(text);
  if (control.getText() !== text && !text.includes(INCOMPLETE_TEXT)) throw new SyntaxError(`invalid value ${text}`);
  operator.oninput = applyOperator;
  applyOperator();
  return { field, operator, control, input };
}

/** A field, an operator and a value. Until a field is chosen, it restricts nothing. @param {Fragment} fragment @param {Field[]} fields @param {ComparisonState} state */
function createComparison(fragment, fields, state) {
  checkKeys(state, state.field ? ["field", "operator", "text"] : []);
  const options = [
    ["", fragment.kind === "header" ? "Choose a field" : "any item"],
    ...fields.map(({ name }) => [name, formatName(name)]),
  ];
  const fieldSelect = createSelect("Field", options, state.field);
  const slot = createElement("div.comparison");
  /** @type {ReturnType<typeof createOperands> | undefined} */
  let operands;

  /** @param {ComparisonState} initialState */
  function showOperands(initialState) {
    const field = fields.find(({ name }) => name === fieldSelect.value);
    operands = field && createOperands(fragment, field, initialState);
    setChildren(slot, operands?.operator, operands?.input.element);
  }

  /** Shows a value's problem, in which case the caller must not use the result. */
  function readComparisons() {
    if (!operands) return [];
    const { field, operator, control, input } = operands;
    return [
      {
        field,
        operator: operator.value,
        value: needsValue(operator.value) ? (input.readValue() ?? null) : null,
        typedText: control.getText(),
      },
    ];
  }

  fieldSelect.oninput = () => showOperands({});
  showOperands(state);
  return {
    element: createElement("div.comparison", fieldSelect, slot),
    focus: () => fieldSelect.focus(),
    /** @returns {ComparisonState} */
    getState: () => ({
      field: operands?.field.name,
      operator: operands?.operator.value,
      text: operands && toPortableText(operands.field, operands.control.getText()),
    }),
    readComparisons,
  };
}

/**
 * A condition on the header, or one that a single item of a collection satisfies as a whole.
 * Throws if the state names a collection, field or operator that the user's schema lacks.
 * @param {Schema} schema @param {ConditionState} state @param {() => void} onRemove
 */
export function createCondition(schema, state, onRemove) {
  checkKeys(state, state.collection ? ["collection", "quantifier", "where"] : ["where"]);
  const collection = getCollections(schema).find(({ name }) => name === state.collection);
  if (state.collection && !collection) {
    throw new Error(`"${state.collection}" is not available as collection.`);
  }
  const fragment = collection ?? getHeader(schema);
  const fields = collection?.fields ?? [schema.identity, ...fragment.fields];
  const quantifier = collection && createSelect("Quantifier", QUANTIFIERS, state.quantifier);
  const comparisons = state.where.map((comparison) => createComparison(fragment, fields, comparison));
  const list = createElement("div.stack");

  function showComparisons() {
    setChildren(
      list,
      comparisons.map((comparison) =>
        createElement("div.comparison", comparison.element, comparisons.length > 1 && createRemoveButton(comparison)),
      ),
    );
  }

  /** @param {ReturnType<typeof createComparison>} comparison */
  function createRemoveButton(comparison) {
    const removeComparison = () => {
      comparisons.splice(comparisons.indexOf(comparison), 1);
      showComparisons();
      comparisons[0].focus();
      list.dispatchEvent(new Event("input", { bubbles: true }));
    };
    return Object.assign(createButton("×", removeComparison, ".link"), { ariaLabel: "Remove this comparison" });
  }

  function addComparison() {
    const comparison = createComparison(fragment, fields, {});
    comparisons.push(comparison);
    showComparisons();
    comparison.focus();
  }

  showComparisons();
  return {
    element: createElement(
      "div.condition",
      collection && [quantifier, createElement("span", `${formatName(collection.name).toLowerCase()} where`)],
      list,
      collection && createButton("+ and", addComparison, ".link"),
      createElement("span.spacer"),
      createButton("Remove", onRemove, ".link"),
    ),
    focus: () => (quantifier ?? comparisons[0]).focus(),
    /** @returns {ConditionState} */
    getState: () => ({
      collection: collection?.name,
      quantifier: quantifier?.value,
      where: comparisons.map((comparison) => comparison.getState()),
    }),
    /** @returns {import("./search-sql.js").Condition} */
    readCondition: () => ({
      collection,
      quantifier: quantifier?.value,
      comparisons: comparisons.flatMap((comparison) => comparison.readComparisons()),
    }),
  };
}

// The input for one field of an amendment.
import { createElement, generateElementId } from "../dom.js";
import { formatName, formatValue } from "../format.js";
import { findPartitionValues } from "../schema.js";
import { createAmendmentControl } from "../values/controls.js";
import { parseValue } from "../values/parse-value.js";
import { createValueInput } from "../values/value-input.js";

const MAX_LISTED_VALUES = 40;

/** Asks before it accepts text that is probably a typing error. @param {string} text @returns {ParsedValue | null} */
function findTextQuestion(text) {
  if (text.trim() === "") {
    return { problem: "This field is blank.", choices: [{ label: "Save it blank", text }] };
  }
  const choices = [
    { label: "Remove it", text: text.trim() },
    { label: "Keep it", text },
  ];
  return text === text.trim() ? null : { problem: "This text starts or ends with a space or a line break.", choices };
}

/** @param {Fragment} fragment @param {Field} field @param {string} text @param {boolean} isConfirmed @returns {ParsedValue} */
function parseFieldText(fragment, field, text, isConfirmed) {
  const isText = field.type === "VARCHAR";
  if (field.nullable && (isText ? text : text.trim()) === "") {
    return { value: null };
  } else if (!isText) {
    return text.trim() === "" ? { problem: "Enter a value." } : parseValue(field, text);
  }
  const allowedValues = findPartitionValues(fragment, field);
  if (allowedValues && !allowedValues.includes(text)) {
    const suffix = allowedValues.length > MAX_LISTED_VALUES ? ", …" : ".";
    return { problem: `Enter one of ${allowedValues.slice(0, MAX_LISTED_VALUES).join(", ")}${suffix}` };
  }
  return (!isConfirmed && findTextQuestion(text)) || { value: text };
}

/** @param {Fragment} fragment @param {Field} field @param {RowEdit} edit */
export function createFieldEditor(fragment, field, edit) {
  const originalValue = edit.original?.[field.name] ?? null;
  const control = createAmendmentControl(field);
  control.setText(originalValue === null ? "" : formatValue(originalValue, field.type));
  // A textarea turns CRLF into LF, so its own text is the reference for "unchanged".
  const originalText = control.getText();
  const lineBreak = String(originalValue).includes("\r\n") ? "\r\n" : "\n";
  const isChanged = () => control.getText() !== originalText;
  const input = createValueInput({
    fragment,
    field,
    control,
    label: formatName(field.name),
    parse: (text, isConfirmed) => parseFieldText(fragment, field, text, isConfirmed),
    getCaseSensitivity: () => (isChanged() ? "whole" : "none"),
  });
  control.setText(edit.texts[field.name] ?? originalText);
  control.input.id = generateElementId();
  const label = createElement(
    "label",
    { htmlFor: control.input.id },
    formatName(field.name),
    field.nullable && " (optional)",
  );

  return {
    name: field.name,
    element: createElement("div", label, input.element),
    getText: control.getText,
    isChanged,
    /** Returns undefined after showing a problem. */
    readValue() {
      const value = input.readValue();
      return typeof value === "string" ? value.replaceAll("\n", lineBreak) : value;
    },
    /** @param {string} [problem] */
    showProblem: (problem) => input.showMessage({ problem }),
  };
}

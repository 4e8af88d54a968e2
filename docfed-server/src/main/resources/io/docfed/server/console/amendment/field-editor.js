// The input for one field of an amendment.
import { createElement, generateElementId } from "../dom.js";
import { formatName, formatValue } from "../format.js";
import { findPartitionValues, isStructuredType } from "../schema.js";
import { createAmendmentControl } from "../values/controls.js";
import { parseExactJson } from "../values/exact-json.js";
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

/**
 * A textarea turns every line break into LF. Those before and after the edited lines get their stored form again.
 * @param {string} text @param {string} original
 */
function restoreLineBreaks(text, original) {
  const breaks = original.match(/\r\n?|\n/g) ?? [];
  const [lines, originalLines] = [text.split("\n"), original.split(/\r\n?|\n/)];
  const firstEditedIndex = lines.findIndex((line, index) => line !== originalLines[index]);
  const addedCount = lines.length - originalLines.length;
  /** @param {number} index */
  function getBreak(index) {
    const isBeforeEdit = firstEditedIndex < 0 || index < firstEditedIndex;
    return breaks[isBeforeEdit ? index : Math.max(firstEditedIndex, index - addedCount)] ?? breaks.at(-1) ?? "\n";
  }
  return lines.map((line, index) => (index === 0 ? line : getBreak(index - 1) + line)).join("");
}

/** @param {Fragment} fragment @param {Field} field @param {RowEdit} edit */
export function createFieldEditor(fragment, field, edit) {
  const originalValue = edit.original?.[field.name] ?? null;
  const control = createAmendmentControl(field);
  control.setText(originalValue === null ? "" : formatValue(originalValue, field.type));
  // A textarea turns CRLF into LF, so its own text is the reference for "unchanged".
  const originalText = control.getText();
  // No typing can change a stored text of no characters into NULL.
  const nullChoice =
    field.nullable &&
    field.type === "VARCHAR" &&
    originalValue === "" &&
    createElement("input", { type: "checkbox", checked: edit.texts[field.name] === "" });
  const isChanged = () => control.getText() !== originalText || Boolean(nullChoice && nullChoice.checked);
  const input = createValueInput({
    fragment,
    field,
    control,
    label: formatName(field.name),
    parse: (text, isConfirmed) => parseFieldText(fragment, field, text, isConfirmed),
    getCaseSensitivity: () => (isChanged() ? "whole" : "none"),
  });
  control.setText(edit.texts[field.name] ?? originalText);
  let hasInput = field.name in edit.texts;
  // Typing the stored value asks for that value. Deleting what one has typed asks for nothing.
  input.element.addEventListener("input", (event) => {
    hasInput = !(event instanceof InputEvent && /^(delete|historyUndo)/.test(event.inputType));
  });
  control.input.id = generateElementId();
  const label = createElement(
    "label",
    { htmlFor: control.input.id },
    formatName(field.name),
    field.nullable && " (optional)",
  );

  return {
    name: field.name,
    element: createElement(
      "div",
      label,
      input.element,
      nullChoice && createElement("label", nullChoice, " Make this blank text empty"),
    ),
    getText: control.getText,
    isChanged,
    /** Beside `nullChoice`, a stored text of no characters means that it is checked. */
    isTyped: () => isChanged() || (hasInput && !nullChoice),
    reset() {
      control.setText(originalText);
      hasInput = false;
      if (nullChoice) nullChoice.checked = false;
    },
    /** Returns undefined after showing a problem. */
    readValue() {
      const value = input.readValue();
      if (typeof value !== "string") return value;
      return isStructuredType(field.type)
        ? parseExactJson(control.getText())
        : restoreLineBreaks(value, String(originalValue ?? ""));
    },
    /** @param {string} [problem] */
    showProblem: (problem) => input.showMessage({ problem }),
  };
}

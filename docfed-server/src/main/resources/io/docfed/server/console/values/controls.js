// The HTML controls that hold the text of a value.
import { createElement, createSelect } from "../dom.js";

/**
 * @typedef {object} Control
 * @property {HTMLInputElement | HTMLTextAreaElement | HTMLSelectElement} input the element that takes the label
 * @property {Child} content
 * @property {() => string} getText
 * @property {(text: string) => void} setText
 */

/** A date or time input reports a half-typed value as "", which must not pass for a blank one. */
export const INCOMPLETE_TEXT = "?";

/** @param {Control["input"]} input @returns {Control} */
function wrapInput(input) {
  return {
    input,
    content: input,
    getText: () => (input.validity.badInput ? INCOMPLETE_TEXT : input.value),
    setText: (text) => (input.value = text),
  };
}

function createDateControl() {
  return wrapInput(createElement("input", { type: "date", max: "9999-12-31" }));
}

/** A day with an optional time. The calendar of a datetime-local input would fill in the time of day. @returns {Control} */
function createDayAndTimeControl() {
  const day = createDateControl();
  const time = wrapInput(createElement("input", { type: "time", ariaLabel: "Time in UTC (optional)" }));
  return {
    input: day.input,
    content: createElement("span.bar", day.content, createElement("span.muted", "time, optional"), time.content),
    getText: () => day.getText() + (time.getText() && `T${time.getText()}`),
    setText(text) {
      const [dayText, timeText = ""] = text.split("T");
      day.setText(dayText);
      time.setText(timeText);
    },
  };
}

/** @param {Field} field */
function createSingleLineControl({ type }) {
  if (type === "BOOLEAN") {
    const options = [
      ["", ""],
      ["true", "yes"],
      ["false", "no"],
    ];
    return wrapInput(createSelect("Value", options));
  }
  const placeholder = type === "TIMESTAMP" ? "yyyy-mm-dd hh:mm" : "";
  return type === "DATE"
    ? createDateControl()
    : wrapInput(createElement("input", { autocomplete: "off", placeholder }));
}

/** @param {Field} field */
export function createSearchControl(field) {
  return field.type === "TIMESTAMP" ? createDayAndTimeControl() : createSingleLineControl(field);
}

/** Text gets a textarea, because an input removes line breaks, also from pasted text. @param {Field} field */
export function createAmendmentControl(field) {
  return ["VARCHAR", "JSON"].includes(field.type)
    ? wrapInput(createElement("textarea", { rows: 1 }))
    : createSingleLineControl(field);
}

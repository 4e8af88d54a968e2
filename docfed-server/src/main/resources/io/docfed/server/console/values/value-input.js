// A control for one value, with its suggestions, and with its problem or note beneath it.
import { createSignalSource } from "../api.js";
import { createButton, createElement, generateElementId, setChildren } from "../dom.js";
import { createCompletionList } from "./completion-list.js";
import { findCaseVariant, sampleValues } from "./known-values.js";

const MAX_SUGGESTIONS = 50;
const LOOKUP_DELAY_MILLIS = 400;

/**
 * @param {object} options
 * @param {Fragment} options.fragment
 * @param {Field} options.field
 * @param {import("./controls.js").Control} options.control
 * @param {string} options.label
 * @param {(text: string, isConfirmed: boolean) => ParsedValue} options.parse
 * @param {() => "whole" | "prefix" | "none"} options.getCaseSensitivity the part of a stored value that must match
 */
export function createValueInput({ fragment, field, control, label, parse, getCaseSensitivity }) {
  const { input } = control;
  const message = createElement("div.message", { id: generateElementId(), role: "status" });
  const renewLookupSignal = createSignalSource();
  const suggestions =
    field.type === "VARCHAR" && !(input instanceof HTMLSelectElement)
      ? createCompletionList(input, replaceText, ["Tab", "Enter"])
      : null;
  const element = createElement(
    "div.value",
    createElement("div.anchor", control.content, suggestions?.element),
    message,
  );
  /** @type {string | undefined} */
  let confirmedText;

  const parseText = () => parse(control.getText(), control.getText() === confirmedText);

  /** @param {string} text */
  function replaceText(text) {
    control.setText(text);
    confirmedText = text;
    input.focus();
    input.dispatchEvent(new Event("input", { bubbles: true }));
  }

  /** @param {ParsedValue} parsed */
  function showMessage({ problem, note, choices = [] }) {
    input.ariaInvalid = problem ? "true" : null;
    message.classList.toggle("problem", Boolean(problem));
    message.classList.toggle("question", choices.length > 0);
    setChildren(
      message,
      problem ?? note,
      choices.map((choice) => createButton(choice.label, () => replaceText(choice.text))),
    );
  }

  /** @param {AbortSignal} signal */
  async function showCaseVariant(signal) {
    const text = control.getText().trim();
    const sensitivity = getCaseSensitivity();
    if (!suggestions || sensitivity === "none" || signal.aborted) {
      return;
    }
    const variant = await findCaseVariant(fragment, field, text, sensitivity === "prefix", signal);
    if (variant && !signal.aborted && !input.ariaInvalid) {
      showMessage({
        note: `"${text}" differs only in case from "${variant}", and does not match it.`,
        choices: [{ label: `Use ${variant}`, text: variant }],
      });
    }
  }

  /** Problems wait for `readValue`, since text that is being typed is often incomplete. */
  function refreshNote() {
    showMessage({ note: parseText().note });
    setTimeout(showCaseVariant, LOOKUP_DELAY_MILLIS, renewLookupSignal());
  }

  async function showSuggestions() {
    const values = suggestions ? await sampleValues(fragment, field) : [];
    const text = control.getText();
    const matches = values.filter((value) => value.toLowerCase().startsWith(text.toLowerCase()));
    // The list would cover a problem's message.
    if (document.activeElement === input && !input.ariaInvalid) {
      suggestions?.showCompletions(matches.includes(text) ? [] : matches.slice(0, MAX_SUGGESTIONS));
    }
  }

  /** Returns the value, or undefined after showing its problem. */
  function readValue() {
    const parsed = parseText();
    if (parsed.problem) showMessage(parsed);
    suggestions?.showCompletions([]);
    return parsed.value;
  }

  input.ariaLabel = label;
  input.setAttribute("aria-describedby", message.id);
  input.addEventListener("focus", () => control.getText() === "" && showSuggestions());
  element.addEventListener("input", () => {
    refreshNote();
    showSuggestions();
  });
  return { element, readValue, refreshNote, showMessage };
}

/** Focuses the first input that has a problem, and returns whether there is one. @param {Element} container */
export function focusFirstProblem(container) {
  const input = /** @type {HTMLElement | null} */ (container.querySelector("[aria-invalid=true]"));
  input?.focus({ preventScroll: true });
  input?.scrollIntoView({ block: "center" });
  return input !== null;
}

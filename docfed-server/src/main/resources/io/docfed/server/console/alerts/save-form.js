// Saves the search of a result, so that its user is alerted when the matches change.
import { callApi } from "../api.js";
import { createBanner, describeError } from "../banners.js";
import { createElement, setChildren } from "../dom.js";

/** Emits "saved" for each search that this tab saves. */
export const savedSearchEvents = new EventTarget();

/** @param {Statement} statement @param {() => boolean} isOutdated whether the form has been edited since it ran */
export function createSaveForm({ sql, parameters }, isOutdated) {
  const nameInput = createElement("input", { ariaLabel: "Name of the search", required: true, maxLength: 200 });
  const button = createElement("button", "Save the search");
  const outcome = createElement("div");

  /** @param {Event} event */
  async function onsubmit(event) {
    event.preventDefault();
    if (isOutdated()) {
      setChildren(outcome, createBanner("error", "The query above has been edited. Run it, and then save it."));
      return;
    }
    button.disabled = true;
    try {
      await callApi("saved-searches", { body: { name: nameInput.value, sql, parameters } });
      const link = createElement("a", { href: "#/alerts" }, "Alerts");
      setChildren(outcome, createBanner("success", "The search is saved. Later changes appear under ", link, "."));
      savedSearchEvents.dispatchEvent(new Event("saved"));
    } catch (error) {
      setChildren(outcome, createBanner("error", describeError(error)));
      button.disabled = false;
    }
  }

  const form = createElement("form.bar", { onsubmit }, "Name", nameInput, button);
  const details = createElement("details.card", createElement("summary", "Alert me when the matches change"));
  details.addEventListener("toggle", () => details.append(form, outcome), { once: true });
  return details;
}

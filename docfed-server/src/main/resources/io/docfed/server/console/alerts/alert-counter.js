// Counts the alerts that have arrived since the user last had the alerts page open in this tab.
import { callApi, getToken } from "../api.js";
import { createElement } from "../dom.js";
import { formatCount } from "../format.js";
import { savedSearchEvents } from "./save-form.js";

/** Browsers allow few connections to one host, so a tab must not hold one open. */
const POLL_INTERVAL_MILLIS = 15_000;

/** A user without saved searches causes no polling. @param {AbortSignal} signal */
export function createAlertCounter(signal) {
  const element = createElement("span");
  let position = "latest";
  let count = 0;
  let isPolling = false;

  /** @param {number} value */
  function setCount(value) {
    count = value;
    element.textContent = count === 0 ? "" : ` (${formatCount(count)} new)`;
  }

  async function pollAlerts() {
    if (signal.aborted || getToken() === null) return;
    const after = position;
    try {
      /** @type {AlertPage} */
      const page = await callApi(`alerts?after=${after}`, { signal });
      if (position === after) {
        position = page.next_after;
        setCount(count + page.alerts.length);
      }
    } catch {
      // The next poll continues from the same position.
    }
    setTimeout(pollAlerts, POLL_INTERVAL_MILLIS);
  }

  function startPolling() {
    if (!isPolling) pollAlerts();
    isPolling = true;
  }

  /** @param {string} seenPosition */
  function markSeen(seenPosition) {
    position = seenPosition;
    setCount(0);
  }

  savedSearchEvents.addEventListener("saved", startPolling, { signal });
  callApi("saved-searches", { signal }).then(
    (answer) => answer.saved_searches.length > 0 && startPolling(),
    () => {},
  );
  return { element, markSeen };
}

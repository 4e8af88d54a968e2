// Stores each user's drafts in the browser, until they are committed or discarded, or the user signs out.
import { parseExactJson } from "../values/exact-json.js";
// All tabs share one draft of a document.

/** Emits "outcome" after each attempt to commit, as a CustomEvent with an AmendmentOutcome. */
export const amendmentEvents = new EventTarget();

/** @param {User} user */
function getKeyPrefix(user) {
  return `docfed.draft/${encodeURIComponent(user.name)}/`;
}

/** @param {User} user @param {string} id @returns {Draft | null} */
export function findDraft(user, id) {
  return parseExactJson(localStorage.getItem(getKeyPrefix(user) + id) ?? "null");
}

/** @param {User} user @param {string} id @param {Draft} draft */
export function saveDraft(user, id, draft) {
  localStorage.setItem(getKeyPrefix(user) + id, JSON.stringify(draft));
}

/** @param {User} user @param {string} id */
export function deleteDraft(user, id) {
  localStorage.removeItem(getKeyPrefix(user) + id);
}

/**
 * Ends the stored draft's wait for an amendment's outcome, unless another draft has replaced it.
 * @param {User} user @param {Amendment} amendment @param {boolean} isCommitted
 */
export function resolveDraft(user, amendment, isCommitted) {
  const { id } = amendment;
  const draft = findDraft(user, id);
  if (!draft || draft.unresolved?.amendment_id !== amendment.amendment_id) {
    return;
  } else if (isCommitted) {
    deleteDraft(user, id);
  } else {
    saveDraft(user, id, { ...draft, unresolved: undefined });
  }
}

/**
 * Calls the listener when another tab, or an earlier form of this tab, may have changed a draft.
 * @param {() => void} listener @param {AbortSignal} signal
 */
export function watchDrafts(listener, signal) {
  window.addEventListener("storage", listener, { signal });
  amendmentEvents.addEventListener("outcome", listener, { signal });
}

/** @param {User} user */
export function listDraftIds(user) {
  const prefix = getKeyPrefix(user);
  return Object.keys(localStorage)
    .filter((key) => key.startsWith(prefix))
    .map((key) => key.slice(prefix.length))
    .sort();
}

// Stores each user's drafts in the browser, until they are committed or discarded, or the user signs out.

/** @param {User} user */
function getKeyPrefix(user) {
  return `docfed.draft/${encodeURIComponent(user.name)}/`;
}

/** @param {User} user @param {string} id @returns {Draft | null} */
export function findDraft(user, id) {
  return JSON.parse(localStorage.getItem(getKeyPrefix(user) + id) ?? "null");
}

/** @param {User} user @param {string} id @param {Draft} draft */
export function saveDraft(user, id, draft) {
  localStorage.setItem(getKeyPrefix(user) + id, JSON.stringify(draft));
}

/** @param {User} user @param {string} id */
export function deleteDraft(user, id) {
  localStorage.removeItem(getKeyPrefix(user) + id);
}

/** @param {User} user */
export function listDraftIds(user) {
  const prefix = getKeyPrefix(user);
  return Object.keys(localStorage)
    .filter((key) => key.startsWith(prefix))
    .map((key) => key.slice(prefix.length))
    .sort();
}

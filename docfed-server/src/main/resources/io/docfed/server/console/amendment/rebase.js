// Moves a draft to a document's latest version after a conflict.
import { callApi, hasErrorCode, runQuery } from "../api.js";
import { formatDocumentScope, getKeyField, quoteName } from "../schema.js";

/**
 * Returns the version that last deleted an item, or null if the history's first page does not show one.
 * @param {Schema} schema @param {string} id @param {string} collectionName @param {Value} key @param {AbortSignal} signal
 */
async function findDeletionVersion(schema, id, collectionName, key, signal) {
  const path = `documents/${encodeURIComponent(schema.type)}/${encodeURIComponent(id)}/history`;
  /** @type {HistoryPage} */
  const { amendments } = await callApi(`${path}?numbers_as_strings=true`, { signal });
  const deletion = amendments.find(({ changes }) =>
    changes.some((change) => change.collection === collectionName && change.key === key && !change.after),
  );
  return deletion?.version ?? null;
}

/**
 * @param {Schema} schema @param {string} id @param {RowEdit} edit @param {number} snapshot @param {AbortSignal} signal
 * @returns {Promise<RowEdit>}
 */
async function rebaseEdit(schema, id, edit, snapshot, signal) {
  const { original } = edit;
  const fragment = schema.fragments.find(({ name }) => name === edit.fragment);
  if (!fragment || !original) {
    return edit;
  }
  const columns = fragment.fields.filter(({ name }) => name in original).map(({ name }) => quoteName(name));
  const keyName = fragment.kind === "header" ? null : getKeyField(fragment).name;
  const sql = `SELECT ${columns.join(", ")} ${formatDocumentScope(schema, fragment.name)}`;
  const statement = keyName
    ? { sql: `${sql} AND ${quoteName(keyName)} = $2`, parameters: [id, original[keyName]] }
    : { sql, parameters: [id] };
  const [row] = (await runQuery({ ...statement, snapshot }, signal)).rows;
  // Without a header the document is dropped, which the next preview reports.
  const isAbsent = !row && keyName !== null;
  const base = edit.base ?? original;
  let lastRow = row;
  try {
    // The item may have changed before it was deleted.
    const version = isAbsent ? await findDeletionVersion(schema, id, fragment.name, original[keyName], signal) : null;
    if (version !== null) [lastRow] = (await runQuery({ ...statement, snapshot: version - 1 }, signal)).rows;
  } catch (error) {
    if (!hasErrorCode(error, "SNAPSHOT_EXPIRED") && !hasErrorCode(error, "NOT_FOUND")) throw error;
  }
  return { ...edit, original: lastRow ?? original, base, isAbsent, isReinserted: isAbsent && edit.isReinserted };
}

/**
 * Returns the draft with the same typed texts, and with the latest version and its rows as the originals.
 * @param {Schema} schema @param {string} id @param {Draft} draft @param {AbortSignal} signal @returns {Promise<Draft>}
 */
export async function rebaseDraft(schema, id, draft, signal) {
  const sql = `SELECT _version ${formatDocumentScope(schema, schema.type)}`;
  const { rows, snapshot } = await runQuery({ sql, parameters: [id] }, signal);
  const edits = await Promise.all(draft.edits.map((edit) => rebaseEdit(schema, id, edit, snapshot, signal)));
  return { ...draft, version: rows[0]?._version ?? draft.version, edits };
}

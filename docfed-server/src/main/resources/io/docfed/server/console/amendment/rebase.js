// Moves a draft to a document's latest version after a conflict.
import { runQuery } from "../api.js";
import { formatDocumentScope, getKeyField, quoteName } from "../schema.js";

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
  return { ...edit, original: row ?? original, base, isAbsent, isReinserted: isAbsent && edit.isReinserted };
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

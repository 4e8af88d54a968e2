// Finds out why an amendment was refused, and shows the cause beside the field that it concerns.
import { ApiError, runQuery } from "../api.js";
import { formatName } from "../format.js";
import { formatDocumentScope, getKeyField, quoteName } from "../schema.js";

/** @import { RowEditor } from "./row-editor.js" */

/**
 * Returns the document's version, or undefined if it was dropped or its header cannot be read.
 * @param {Schema} schema @param {string} id @param {number | undefined} snapshot @param {AbortSignal} signal
 */
export async function readVersion(schema, id, snapshot, signal) {
  const sql = `SELECT _version ${formatDocumentScope(schema, schema.type)}`;
  const page = await runQuery({ sql, parameters: [id], snapshot, allow_partial: true }, signal);
  return page.rows[0]?._version ?? undefined;
}

/** @param {RowEditor} editor @param {string} predicate */
function showKeyProblem(editor, predicate) {
  const { name } = getKeyField(editor.fragment);
  editor.showProblem(name, `An item with this ${formatName(name).toLowerCase()} ${predicate}. Enter another.`);
}

/** @param {RowEditor} editor of a new item */
function readKey(editor) {
  return editor.readValues()[getKeyField(editor.fragment).name];
}

/** Marks each new item that repeats the key of an earlier one. @param {RowEditor[]} editors */
export function markRepeatedKeys(editors) {
  const newItems = editors.filter((editor) => editor.isNew && readKey(editor) !== undefined);
  for (const group of Map.groupBy(newItems, (editor) => `${editor.fragment.name}/${readKey(editor)}`).values()) {
    group.slice(1).forEach((editor) => showKeyProblem(editor, "is added above"));
  }
}

/** Marks each new item whose key the document has. @param {Schema} schema @param {string} id @param {RowEditor[]} editors @param {AbortSignal} signal */
export async function markExistingKeys(schema, id, editors, signal) {
  for (const editor of editors.filter(({ isNew }) => isNew)) {
    const key = quoteName(getKeyField(editor.fragment).name);
    const sql = `SELECT ${key} ${formatDocumentScope(schema, editor.fragment.name)} AND ${key} = $2`;
    if ((await runQuery({ sql, parameters: [id, readKey(editor)] }, signal)).rows.length > 0) {
      showKeyProblem(editor, "exists already");
    }
  }
}

/**
 * Marks the field of a value that passed the console's checks and not the mediator's. Such a message is
 * `FIELD: "VALUE" PROBLEM`, and for an item it starts with `upsert.COLLECTION[INDEX]: COLLECTION.`.
 * @param {unknown} error @param {RowEditor[]} editors
 */
export function markInvalidValue(error, editors) {
  const pattern = /^(?:(insert|upsert)\.(\w+)\[(\d+)\]: \2\.)?(\w+): ".*" (.+)$/s;
  const match = error instanceof ApiError && error.code === "INVALID_REQUEST" && pattern.exec(error.message);
  if (match) {
    const [, operation = "set", collection, index = 0, fieldName, problem] = match;
    const candidates = editors.filter(
      ({ fragment, getOperation }) => getOperation() === operation && (!collection || fragment.name === collection),
    );
    candidates[Number(index)]?.showProblem(fieldName, `This value ${problem}.`);
  }
}

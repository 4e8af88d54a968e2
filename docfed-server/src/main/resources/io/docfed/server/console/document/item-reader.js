// Reads one document's items at one snapshot: all of them, or those that contain some text.
import { runQuery } from "../api.js";
import { escapeLikePattern, formatDocumentScope, getKeyField, quoteName } from "../schema.js";

/**
 * @param {{schema: Schema, id: string, snapshot: number, signal: AbortSignal}} context
 * @param {Fragment} collection
 * @param {string} searchText "" selects all items
 */
export function createItemReader({ schema, id, snapshot, signal }, collection, searchText) {
  const key = quoteName(getKeyField(collection).name);
  const matches = collection.fields.map(({ name }) => `CAST(${quoteName(name)} AS VARCHAR) ILIKE $2`);
  const scope = formatDocumentScope(schema, collection.name) + (searchText && ` AND (${matches.join(" OR ")})`);
  const parameters = searchText ? [id, `%${escapeLikePattern(searchText)}%`] : [id];
  const [first, second] = [1, 2].map((number) => `$${parameters.length + number}`);

  /** @param {string} sql @param {(Value | number)[]} moreParameters */
  async function readRows(sql, ...moreParameters) {
    return (await runQuery({ sql, parameters: [...parameters, ...moreParameters], snapshot }, signal)).rows;
  }

  return {
    /** @param {number} offset @param {number} limit at most 1,000 */
    readItems: (offset, limit) =>
      readRows(`SELECT * ${scope} ORDER BY ${key} LIMIT ${first} OFFSET ${second}`, limit, offset),

    countItems: async () => Number((await readRows(`SELECT count(*) ${scope}`))[0].count),

    /** @param {Value} keyValue */
    hasKey: async (keyValue) => (await readRows(`SELECT ${key} ${scope} AND ${key} = ${first}`, keyValue)).length > 0,

    /** Returns the index that an item with this key has or would have. @param {Value} keyValue */
    findIndex: async (keyValue) =>
      Number((await readRows(`SELECT count(*) ${scope} AND ${key} < ${first}`, keyValue))[0].count),
  };
}

// Finds the parts of a stored draft that no editor can show, because a new schema or policy lacks their fields.
import { formatName } from "../format.js";

/**
 * Returns the draft without those parts, and a description of each.
 * @param {Schema} schema @param {Draft} draft
 */
export function splitUnavailableEdits(schema, draft) {
  /** @type {string[]} */
  const descriptions = [];
  const edits = draft.edits.flatMap((edit) => {
    const fragment = schema.fragments.find(({ name }) => name === edit.fragment);
    const { available = [], unavailable = [] } = Object.groupBy(Object.entries(edit.texts), ([fieldName]) =>
      fragment?.fields.some(({ name }) => name === fieldName) ? "available" : "unavailable",
    );
    const prefix = `${formatName(edit.fragment)}: `;
    descriptions.push(...unavailable.map(([name, text]) => `${prefix}${formatName(name)} = ${text}`));
    if (!fragment && edit.isDeleted) descriptions.push(`${prefix}the deletion of an item`);
    return fragment ? [{ ...edit, texts: Object.fromEntries(available) }] : [];
  });
  return { availableDraft: { ...draft, edits }, descriptions };
}

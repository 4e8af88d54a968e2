// Writes and parses the fragment of the console's URL. No part of a link is ignored.
import { formatName } from "./format.js";

export const DAMAGED_LINK_TEXT = "It is incomplete or damaged.";
const MAX_NUMERIC_ID = 2n ** 63n - 1n;

/** Returns the 32-bit FNV-1a hash of the text's UTF-8. @param {string} text */
function computeChecksum(text) {
  const hash = new TextEncoder().encode(text).reduce((sum, byte) => Math.imul(sum ^ byte, 0x01000193), 0x811c9dc5);
  return (hash >>> 0).toString(36);
}

/** The checksum precedes the query, so that a truncated link keeps it. @param {string} pageName @param {string | null} text */
export function formatQueryLink(pageName, text) {
  return `#/${pageName}${text === null ? "" : `?${new URLSearchParams({ check: computeChecksum(text), q: text })}`}`;
}

/** A link that a person or a program has written needs no checksum. @param {string} query */
function parseQueryText(query) {
  const parameters = new URLSearchParams(query);
  const text = parameters.get("q");
  const isIntact = text === null ? query === "" : parameters.get("check") === computeChecksum(text);
  if (parameters.size !== (text === null ? 0 : isIntact ? 2 : 1)) throw new Error(DAMAGED_LINK_TEXT);
  return text;
}

/** @param {Field} identity @param {string} encodedId */
function parseDocumentId(identity, encodedId) {
  let id;
  try {
    id = decodeURIComponent(encodedId);
  } catch {
    throw new Error(DAMAGED_LINK_TEXT);
  }
  if (identity.type !== "VARCHAR" && !(/^\d+$/.test(id) && BigInt(id) <= MAX_NUMERIC_ID)) {
    throw new Error(`"${id}" is not a valid ${formatName(identity.name).toLowerCase()}.`);
  }
  return id;
}

/**
 * Returns the page's name, with its document id or its query's text. Throws the reason if there is no such page.
 * @param {Schema} schema @param {string} hash
 * @returns {{name: string, id?: string, text?: string | null}}
 */
export function parseLink(schema, hash) {
  const [, name, encodedId, query] = /^#?\/?([^/?]*)(?:\/([^/?]+))?(?:\?(.*))?$/s.exec(hash) ?? [];
  if (name !== undefined && !["", "search", "sql", "alerts", "sources", "document"].includes(name)) {
    throw new Error(`The console has no page "${name}".`);
  } else if (name === "document" && encodedId && query === undefined) {
    return { name, id: parseDocumentId(schema.identity, encodedId) };
  } else if (
    name === undefined ||
    name === "document" ||
    encodedId ||
    (["alerts", "sources"].includes(name) && query !== undefined)
  ) {
    throw new Error(DAMAGED_LINK_TEXT);
  }
  return { name: name || "search", text: parseQueryText(query ?? "") };
}

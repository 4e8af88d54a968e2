// Describes what other amendments have done to a row since its editor was opened.
import { createElement } from "../dom.js";
import { createValue, formatName } from "../format.js";
import { isSameValue } from "../values/exact-json.js";

/** @param {RowEdit} edit */
function describeResolution({ isDeleted, isReinserted }) {
  if (isDeleted) return " Your deletion is not needed.";
  return isReinserted && " You add it again.";
}

/** @param {Field} field @param {Row} base @param {RowEdit} edit @param {string[]} changedNames */
function describeField({ name, type }, base, { original }, changedNames) {
  return createElement(
    "li",
    `${formatName(name)} was `,
    createValue(base[name], type),
    " and is now ",
    createValue(original?.[name], type),
    ".",
    changedNames.includes(name) && createElement("strong", " Your value replaces it."),
  );
}

/**
 * Returns null if the row is as the user first saw it.
 * @param {Fragment} fragment @param {string} title @param {RowEdit} edit
 * @param {string[]} changedNames the fields that the amendment writes
 */
export function createCollisionNote(fragment, title, edit, changedNames) {
  const { base, original, isAbsent } = edit;
  /** @param {string} verb @param {Child} details */
  const createNote = (verb, details) =>
    createElement(
      "div.banner.warning.collision",
      `${title} was ${verb} by another amendment after you opened it.`,
      details,
    );
  if (isAbsent) {
    return createNote("deleted", describeResolution(edit));
  } else if (!base || !original) {
    return null;
  }
  const entries = fragment.fields
    .filter(({ name }) => name in original && !isSameValue(base[name], original[name]))
    .map((field) => describeField(field, base, edit, changedNames));
  return entries.length > 0 ? createNote("changed", createElement("ul", entries)) : null;
}

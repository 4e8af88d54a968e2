// Edits a header or an item, or adds or deletes an item.
import { createButton, createElement } from "../dom.js";
import { formatName } from "../format.js";
import { getKeyField } from "../schema.js";
import { createFieldEditor } from "./field-editor.js";

/** @typedef {ReturnType<typeof createRowEditor>} RowEditor */

/** Returns the title of a row's editor, which identifies it unless the item is new. @param {Fragment} fragment @param {Row | null} original */
export function formatRowTitle(fragment, original) {
  if (fragment.kind === "header") return "Header";
  return `${formatName(fragment.name)} ${original ? original[getKeyField(fragment).name] : "(new item)"}`;
}

/** @param {Fragment} fragment @param {RowEdit} edit @param {() => void} onRemove */
export function createRowEditor(fragment, edit, onRemove) {
  const { original } = edit;
  const keyName = fragment.kind === "header" ? null : getKeyField(fragment).name;
  const title = formatRowTitle(fragment, original);
  const fieldEditors = fragment.fields
    .filter(({ name }) => !original || (name !== keyName && name in original))
    .map((field) => createFieldEditor(fragment, field, edit));
  const fields = createElement(
    "div.fields",
    { hidden: edit.isDeleted },
    fieldEditors.map((editor) => editor.element),
  );
  const deletion = createElement("input", { type: "checkbox", checked: edit.isDeleted });
  deletion.oninput = () => (fields.hidden = deletion.checked);
  const element = createElement(
    "fieldset",
    createElement("legend", title),
    fields,
    createElement(
      "div.bar",
      original && keyName !== null && createElement("label", deletion, " Delete this item"),
      createElement("span.spacer"),
      createButton("Remove from the amendment", onRemove, ".link"),
    ),
  );

  /** @returns {RowEdit} */
  function getEdit() {
    const texts = fieldEditors.filter((editor) => editor.isChanged()).map((editor) => [editor.name, editor.getText()]);
    return { fragment: fragment.name, original, texts: Object.fromEntries(texts), isDeleted: deletion.checked };
  }

  /** Returns the changed values, or all of a new item. A field with a problem shows it, and is undefined. @returns {Row} */
  function readValues() {
    const editors = deletion.checked ? [] : fieldEditors.filter((editor) => !original || editor.isChanged());
    return Object.fromEntries(editors.map((editor) => [editor.name, /** @type {Value} */ (editor.readValue())]));
  }

  /** @param {Changes} changes */
  function addChanges(changes) {
    fieldEditors.forEach((editor) => editor.showProblem());
    const values = readValues();
    const hasValues = Object.keys(values).length > 0;
    if (keyName === null) {
      if (hasValues) changes.set = values;
    } else if (!original) {
      ((changes.insert ??= {})[fragment.name] ??= []).push(values);
    } else if (deletion.checked) {
      ((changes.delete ??= {})[fragment.name] ??= []).push(original[keyName]);
    } else if (hasValues) {
      ((changes.upsert ??= {})[fragment.name] ??= []).push({ [keyName]: original[keyName], ...values });
    }
  }

  /** @param {string} fieldName @param {string} problem */
  function showProblem(fieldName, problem) {
    fieldEditors.find(({ name }) => name === fieldName)?.showProblem(problem);
  }

  function focus() {
    /** @type {HTMLElement} */ (
      element.querySelector("div:not([hidden]) > div > .value [id], [type=checkbox]")
    )?.focus();
    element.scrollIntoView({ block: "nearest" });
  }

  return { element, fragment, title, isNew: !original, getEdit, readValues, addChanges, showProblem, focus };
}

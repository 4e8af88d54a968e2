// Edits a header or an item, or adds or deletes an item.
import { createButton, createElement, setChildren } from "../dom.js";
import { formatName } from "../format.js";
import { getKeyField } from "../schema.js";
import { isSameValue } from "../values/exact-json.js";
import { createCollisionNote } from "./collision.js";
import { createFieldEditor } from "./field-editor.js";

/** @typedef {ReturnType<typeof createRowEditor>} RowEditor */

/** Returns the title of a row's editor, which identifies it unless the item is new. @param {Fragment} fragment @param {Row | null} original */
export function formatRowTitle(fragment, original) {
  if (fragment.kind === "header") return "Header";
  return `${formatName(fragment.name)} ${original ? original[getKeyField(fragment).name] : "(new item)"}`;
}

/** @param {Fragment} fragment @param {RowEdit} edit @param {() => void} onEdit @param {() => void} onRemove */
export function createRowEditor(fragment, edit, onEdit, onRemove) {
  const { original, isAbsent } = edit;
  let { isReinserted } = edit;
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
  const collisionSlot = createElement("div");
  const element = createElement(
    "fieldset",
    { oninput: showCollision },
    createElement("legend", title),
    collisionSlot,
    fields,
    createElement(
      "div.bar",
      original && keyName !== null && createElement("label", deletion, " Delete this item"),
      createElement("span.spacer"),
      createButton("Remove from the amendment", confirmRemoval, ".link"),
    ),
  );

  /** @returns {RowEdit} */
  function getEdit() {
    const texts = fieldEditors.filter((editor) => editor.isTyped()).map((editor) => [editor.name, editor.getText()]);
    return { ...edit, texts: Object.fromEntries(texts), isDeleted: deletion.checked, isReinserted };
  }

  function confirmRemoval() {
    if (!fieldEditors.some((editor) => editor.isTyped()) || confirm(`Discard your edits of ${title}?`)) onRemove();
  }

  function needsDecision() {
    return Boolean(isAbsent && !isReinserted && !deletion.checked);
  }

  function describeCollision() {
    const changedNames = fieldEditors.filter((editor) => editor.isChanged()).map(({ name }) => name);
    return createCollisionNote(fragment, title, getEdit(), deletion.checked ? [] : changedNames);
  }

  function showCollision() {
    const note = describeCollision();
    if (needsDecision()) {
      note?.append(createButton("Add it again", reinsertItem), createButton("Drop my edit", onRemove));
    }
    note?.append(...fieldEditors.filter(overwritesOtherValue).map(createKeepButton));
    setChildren(collisionSlot, note);
  }

  /** @param {(typeof fieldEditors)[number]} editor */
  function overwritesOtherValue({ name, isChanged }) {
    return !deletion.checked && isChanged() && edit.base && original && !isSameValue(edit.base[name], original[name]);
  }

  /** @param {(typeof fieldEditors)[number]} editor */
  function createKeepButton(editor) {
    return createButton(`Keep the other value of ${formatName(editor.name)}`, () => {
      editor.reset();
      showCollision();
      onEdit();
      focus();
    });
  }

  function reinsertItem() {
    isReinserted = true;
    showCollision();
    onEdit();
    focus();
  }

  /** Returns the field of the amendment that this editor adds to, or null if it changes nothing. */
  function getOperation() {
    if (deletion.checked) return isAbsent ? null : "delete";
    if (!original || isAbsent) return "insert";
    if (!fieldEditors.some((editor) => editor.isChanged())) return null;
    return keyName === null ? "set" : "upsert";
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
    const operation = getOperation();
    const key = original && keyName ? original[keyName] : null;
    if (operation === "set") {
      changes.set = values;
    } else if (operation === "delete") {
      ((changes.delete ??= {})[fragment.name] ??= []).push(key);
    } else if (operation !== null) {
      const storedFields = operation === "insert" ? fragment.fields : [getKeyField(fragment)];
      const storedValues = original ? storedFields.map(({ name }) => [name, original[name]]) : [];
      ((changes[operation] ??= {})[fragment.name] ??= []).push({ ...Object.fromEntries(storedValues), ...values });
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

  showCollision();
  return {
    element,
    fragment,
    title,
    isNew: !original,
    getEdit,
    getOperation,
    needsDecision,
    describeCollision,
    readValues,
    addChanges,
    showProblem,
    focus,
  };
}

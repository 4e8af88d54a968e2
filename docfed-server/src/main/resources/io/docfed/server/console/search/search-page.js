// A search form that needs no SQL.
import { createBanner, describeError } from "../banners.js";
import { createButton, createElement, createSelect, setChildren } from "../dom.js";
import { formatName } from "../format.js";
import { DAMAGED_LINK_TEXT } from "../links.js";
import { createQueryState } from "../results/query-state.js";
import { createResults } from "../results/results.js";
import { getCollections, getHeader } from "../schema.js";
import { focusFirstProblem } from "../values/value-input.js";
import { checkKeys, createCondition } from "./conditions.js";
import { createSearchQuery, formatEditableSql } from "./search-sql.js";
import { createTextBox } from "./text-box.js";

/** @import { ConditionState } from "./conditions.js" */

const DIRECTIONS = [
  ["DESC", "highest first"],
  ["ASC", "lowest first"],
];

/** @param {Schema} schema @param {(sql: string) => void} openInEditor */
export function createSearchPage(schema, openInEditor) {
  const orderOptions = [schema.identity, ...getHeader(schema).fields].map(({ name }) => [name, formatName(name)]);
  /** @type {Set<ReturnType<typeof createCondition>>} */
  const conditions = new Set();
  const list = createElement("div");
  const orderBar = createElement("span.bar");
  const failure = createElement("div");
  const addFieldButton = createButton("+ Field", () => addCondition({ where: [{}] }).focus());
  /** @type {HTMLSelectElement[]} */
  let orderSelects = [];
  const textSlot = createElement("div");
  let textBox = createTextBox(schema, {});

  const results = createResults({ schema, hasPlainHeadings: true, rerun: submitSearch });
  const state = createQueryState({ pageName: "search", results, getText, setText, run: runSearch });

  /** @param {ConditionState} conditionState */
  function addCondition(conditionState) {
    const condition = createCondition(schema, conditionState, () => {
      conditions.delete(condition);
      condition.element.remove();
      addFieldButton.focus();
      state.recordEdit();
    });
    conditions.add(condition);
    list.append(condition.element);
    return condition;
  }

  function getText() {
    const [order, direction] = orderSelects.map((select) => select.value);
    return JSON.stringify({
      conditions: [...conditions].map((condition) => condition.getState()),
      order,
      direction,
      find: textBox.getState(),
    });
  }

  /** Returns false if the text is damaged or names a hidden field. No part of it is used then. @param {string | null} text */
  function setText(text) {
    conditions.clear();
    setChildren(list);
    setChildren(failure);
    try {
      const search = text === null ? { conditions: [{ where: [{}] }] } : JSON.parse(text);
      checkKeys(search, ["conditions", "order", "direction", "find"]);
      textBox = createTextBox(schema, search.find ?? {});
      setChildren(textSlot, textBox.element);
      search.conditions.forEach(addCondition);
      orderSelects = [
        createSelect("Order by", orderOptions, search.order),
        createSelect("Direction", DIRECTIONS, search.direction),
      ];
      setChildren(orderBar, "Order by", orderSelects);
      return true;
    } catch (error) {
      setText(null);
      const isDamaged = error instanceof SyntaxError || error instanceof TypeError;
      const cause = isDamaged ? DAMAGED_LINK_TEXT : describeError(error);
      setChildren(failure, createBanner("error", `This link cannot be opened. ${cause}`));
      return false;
    }
  }

  /** Returns null after showing the problems, so that no condition is ever omitted. */
  function readSearch() {
    const [order, direction] = orderSelects.map((select) => select.value);
    const search = {
      conditions: [...conditions].map((condition) => condition.readCondition()),
      textAlternatives: textBox.readAlternatives(),
      order,
      direction,
    };
    return focusFirstProblem(list) ? null : search;
  }

  /** Returns whether the form is valid. @param {boolean} [allowPartial] */
  function runSearch(allowPartial) {
    const search = readSearch();
    if (search) results.run(createSearchQuery(schema, search), allowPartial);
    return search !== null;
  }

  /** @param {boolean} [allowPartial] */
  function submitSearch(allowPartial) {
    setChildren(failure);
    if (runSearch(allowPartial)) state.publishLink();
  }

  function editAsSql() {
    const search = readSearch();
    if (search) openInEditor(formatEditableSql(schema, search));
  }

  /** @param {Event} event */
  function onsubmit(event) {
    event.preventDefault();
    submitSearch();
  }

  /** @param {Fragment} collection */
  function addItemCondition(collection) {
    addCondition({ collection: collection.name, where: [{}] }).focus();
    state.recordEdit();
  }

  const form = createElement(
    "form.card",
    { onsubmit, oninput: state.recordEdit, noValidate: true },
    createElement(
      "div.bar",
      createElement("h1", `Search ${schema.type}`),
      createElement("span.muted", "All conditions must hold. Times are UTC."),
    ),
    textSlot,
    list,
    createElement(
      "div.bar",
      addFieldButton,
      getCollections(schema).map((collection) =>
        createButton(`+ ${formatName(collection.name)}`, () => addItemCondition(collection)),
      ),
      createElement(
        "span.bar.trailing",
        orderBar,
        createButton("Edit as SQL", editAsSql),
        createElement("button.primary", "Search"),
      ),
    ),
  );
  return { element: createElement("div", failure, form, results.element), state };
}

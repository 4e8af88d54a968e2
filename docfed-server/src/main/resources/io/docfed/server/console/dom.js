// Builds DOM nodes. Data only ever becomes text nodes and property values, so markup in it stays text.

let lastElementId = 0;

/**
 * Creates an element from "tag.class.class", optional properties, and children.
 * @template {string} Selector
 * @param {Selector} selector
 * @param {Partial<ElementOf<Selector>> | Child} [first]
 * @param {...Child} children
 * @returns {ElementOf<Selector>}
 */
export function createElement(selector, first, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes);
  if (first?.constructor === Object) {
    Object.assign(element, first);
  } else {
    children.unshift(/** @type {Child} */ (first));
  }
  setChildren(element, ...children);
  return /** @type {ElementOf<Selector>} */ (element);
}

/**
 * Replaces the children. Arrays are flattened, and null, undefined and false are skipped.
 * @param {Element} element @param {...Child} children
 */
export function setChildren(element, ...children) {
  const nodes = /** @type {any[]} */ (children).flat(Infinity);
  element.replaceChildren(...nodes.filter((child) => child != null && child !== false));
}

/**
 * Replaces the children. If one of them had the keyboard focus, the element takes it, so that Tab continues here.
 * @param {HTMLElement} element @param {...Child} children
 */
export function setChildrenKeepingFocus(element, ...children) {
  const hadFocus = element.contains(document.activeElement);
  setChildren(element, ...children);
  if (hadFocus && !element.contains(document.activeElement)) {
    element.tabIndex = -1;
    element.focus({ preventScroll: true });
  }
}

/** Moves the keyboard focus to an element that is not a control, and scrolls to it. @param {HTMLElement} element */
export function revealElement(element) {
  element.tabIndex = -1;
  element.focus({ preventScroll: true });
  element.scrollIntoView({ block: "nearest" });
}

export function generateElementId() {
  return `element-${++lastElementId}`;
}

/** @param {string} label @param {() => unknown} onClick @param {"" | ".primary" | ".link"} [variant] */
export function createButton(label, onClick, variant = "") {
  return createElement(`button${variant}`, { type: "button", onclick: () => void onClick() }, label);
}

/**
 * Creates a select from [value, label] pairs. Throws if `selected` is none of the values.
 * @param {string} ariaLabel @param {string[][]} options @param {string} [selected]
 */
export function createSelect(ariaLabel, options, selected = options[0][0]) {
  if (!options.some(([value]) => value === selected)) {
    throw new Error(`"${selected}" is not available as ${ariaLabel.toLowerCase()}.`);
  }
  return createElement(
    "select",
    { ariaLabel },
    options.map(([value, label]) => createElement("option", { value, selected: value === selected }, label)),
  );
}

/** @param {Child} title @param {Child} toolbar shown beside the title @param {...Child} content */
export function createCard(title, toolbar, ...content) {
  return createElement("section.card", createElement("div.bar", createElement("h2", title), toolbar), content);
}

/** Creates a container that the keyboard can scroll. @param {string} ariaLabel @param {Child} content */
export function createScrollRegion(ariaLabel, content) {
  return createElement("div.scroll", { role: "group", ariaLabel, tabIndex: 0 }, content);
}

/** @param {TableColumn[]} columns @param {Child[][]} rows */
export function createTable(columns, rows) {
  const titles = columns.map((column) => createElement(column.isNumeric ? "th.number" : "th", column.title));
  return createElement(
    "table",
    createElement("thead", createElement("tr", titles)),
    createElement(
      "tbody",
      rows.map((row) => createRow(columns, row)),
    ),
  );
}

/** A cell that may be truncated gets its text as a tooltip. @param {TableColumn[]} columns @param {Child[]} cells */
export function createRow(columns, cells) {
  return createElement(
    "tr",
    cells.map((cell, index) =>
      createElement(
        columns[index].isNumeric ? "td.number" : "td",
        typeof cell === "string" && cell.length > 12 ? { title: cell } : {},
        cell,
      ),
    ),
  );
}

/** The column of a table's buttons. @returns {TableColumn} */
export function createActionColumn() {
  return { title: createElement("span.visually-hidden", "Actions"), isNumeric: true };
}

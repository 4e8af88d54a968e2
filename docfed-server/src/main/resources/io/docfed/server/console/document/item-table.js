// A table of any number of items. In a long one only the visible rows exist, and blocks of items load on demand.
import { createActionColumn, createElement, createRow, createScrollRegion, createTable, setChildren } from "../dom.js";
import { createValue, formatName, formatValue } from "../format.js";
import { isNumericType } from "../schema.js";

export const BLOCK_SIZE = 500;

/** Up to this count, all rows are shown with their whole text. */
export const MAX_PLAIN_ROW_COUNT = 25;

const ROW_HEIGHT_PIXELS = 30;
const VISIBLE_ROW_COUNT = 12;
const MAX_CACHED_BLOCKS = 40;
const CELL_PADDING_CHARACTERS = 4;

/** Widths are in characters of the headings' smaller font. */
const BODY_FONT_RATIO = 14 / 12;

const MAX_FIXED_CHARACTERS = 26;
const MIN_SHARED_CHARACTERS = 14;

/** Browsers cap the height of an element, so beyond this one pixel scrolls more than its share. */
const MAX_SCROLL_PIXELS = 16_000_000;

/**
 * @param {object} options
 * @param {Fragment} options.collection
 * @param {number} options.count
 * @param {Row[]} options.firstItems the first block
 * @param {(offset: number, limit: number) => Promise<Row[]>} options.readItems
 * @param {((item: Row) => Child) | undefined} options.createAction
 * @param {(firstIndex: number) => void} options.onScroll
 * @param {(error: unknown, retry: () => void) => void} options.onError
 */
export function createItemTable({ collection, count, firstItems, readItems, createAction, onScroll, onError }) {
  const columns = [
    ...collection.fields.map(({ name, type }) => ({ title: formatName(name), isNumeric: isNumericType(type) })),
    ...(createAction ? [createActionColumn()] : []),
  ];
  /** @param {Row} item */
  const createCells = (item) => [
    ...collection.fields.map(({ name, type }) => createValue(item[name], type)),
    ...(createAction ? [createAction(item)] : []),
  ];
  const label = formatName(collection.name);
  if (count <= MAX_PLAIN_ROW_COUNT) {
    const content = createElement("div.wrap", createTable(columns, firstItems.map(createCells)));
    return { element: createScrollRegion(label, content), scrollToIndex() {} };
  }

  const table = createTable(columns, []);
  const track = createElement("div", table);
  const viewport = createScrollRegion(label, track);
  const blocks = new Map([[0, firstItems]]);
  const lastFirstIndex = count - VISIBLE_ROW_COUNT;
  const getScrollRange = () => viewport.scrollHeight - viewport.clientHeight;
  let firstIndex = 0;
  let markedIndex = -1;
  let isLoading = false;
  let widths = columns.map(() => 0);

  /** A column is as wide as its widest value so far. Long text shares the remaining width. @param {Row[]} items */
  function widenColumns(items) {
    widths = columns.map(({ title }, index) => {
      const field = collection.fields[index];
      const texts = field ? items.map((item) => formatValue(item[field.name] ?? "empty", field.type)) : ["Amend"];
      const lengths = texts.map((text) => Math.ceil(text.length * BODY_FONT_RATIO));
      return Math.max(widths[index], Math.max(field ? String(title).length : 0, ...lengths) + CELL_PADDING_CHARACTERS);
    });
    const isFixed = widths.map((width, index) => columns[index].isNumeric || width <= MAX_FIXED_CHARACTERS);
    table
      .querySelectorAll("th")
      .forEach((cell, index) => (cell.style.width = isFixed[index] ? `${widths[index]}ch` : ""));
    table.style.minWidth = `${widths.reduce((sum, width, index) => sum + (isFixed[index] ? width : MIN_SHARED_CHARACTERS), 0)}ch`;
  }

  /** One block loads at a time, so that dragging the scroll bar does not queue a query for every position. @param {number} blockIndex */
  async function loadBlock(blockIndex) {
    isLoading = true;
    try {
      const items = await readItems(blockIndex * BLOCK_SIZE, BLOCK_SIZE);
      blocks.set(blockIndex, items);
      widenColumns(items);
      if (blocks.size > MAX_CACHED_BLOCKS) {
        blocks.delete([...blocks.keys()][0]);
      }
      isLoading = false;
      showVisibleRows();
    } catch (error) {
      isLoading = false;
      onError(error, showVisibleRows);
    }
  }

  /** @param {number} index */
  function createItemRow(index) {
    const blockIndex = Math.floor(index / BLOCK_SIZE);
    const item = blocks.get(blockIndex)?.[index % BLOCK_SIZE];
    if (!blocks.has(blockIndex) && !isLoading) {
      loadBlock(blockIndex);
    }
    const row = createRow(columns, item ? createCells(item) : columns.map(() => "…"));
    for (const cell of row.cells) cell.title = cell.textContent ?? "";
    row.classList.toggle("marked", index === markedIndex);
    return row;
  }

  function showVisibleRows() {
    if (table.contains(document.activeElement)) viewport.focus({ preventScroll: true });
    setChildren(
      table.tBodies[0],
      Array.from({ length: VISIBLE_ROW_COUNT }, (_, offset) => createItemRow(firstIndex + offset)),
    );
  }

  /** The table must be in the document. @param {number} index @param {boolean} [isMarked] */
  function scrollToIndex(index, isMarked = false) {
    markedIndex = isMarked ? index : -1;
    firstIndex = Math.min(index, lastFirstIndex);
    viewport.scrollTop = (firstIndex / lastFirstIndex) * getScrollRange();
    showVisibleRows();
    onScroll(firstIndex);
  }

  viewport.onscroll = () => {
    const index = Math.round(Math.min(1, viewport.scrollTop / getScrollRange()) * lastFirstIndex);
    if (index !== firstIndex) {
      firstIndex = index;
      showVisibleRows();
      onScroll(firstIndex);
    }
  };

  widenColumns(firstItems);
  viewport.classList.add("virtual");
  viewport.style.height = `${(VISIBLE_ROW_COUNT + 1) * ROW_HEIGHT_PIXELS + 1}px`;
  track.style.height = `${Math.min((count + 1) * ROW_HEIGHT_PIXELS, MAX_SCROLL_PIXELS)}px`;
  showVisibleRows();
  return { element: viewport, scrollToIndex };
}

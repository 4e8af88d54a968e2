// A list of completions under a text control. Arrows choose, Tab or Enter accepts, and Escape closes it.
import { createElement, generateElementId, setChildren } from "../dom.js";

/**
 * @param {HTMLInputElement | HTMLTextAreaElement} control
 * @param {(completion: string) => void} onAccept
 * @param {string[]} acceptKeys
 */
export function createCompletionList(control, onAccept, acceptKeys) {
  const element = createElement("ul.completions", {
    id: generateElementId(),
    role: "listbox",
    ariaLabel: "Suggestions",
    hidden: true,
    // A scrollable element would otherwise be a tab stop, and a click on it would blur the control.
    tabIndex: -1,
    onmousedown: (event) => event.preventDefault(),
  });
  /** @type {string[]} */
  let completions = [];
  let selectedIndex = -1;

  /** @param {number} index -1 selects nothing */
  function selectCompletion(index) {
    selectedIndex = index;
    [...element.children].forEach((option, position) => (option.ariaSelected = String(position === index)));
    const option = element.children[index];
    option?.scrollIntoView({ block: "nearest" });
    control.setAttribute("aria-activedescendant", option?.id ?? "");
  }

  /** @param {string[]} texts @param {number} [index] */
  function showCompletions(texts, index = -1) {
    completions = texts;
    element.hidden = texts.length === 0;
    setChildren(
      element,
      texts.map((text) =>
        createElement("li", { id: generateElementId(), role: "option", onclick: () => acceptCompletion(text) }, text),
      ),
    );
    selectCompletion(texts.length > 0 ? index : -1);
  }

  /** @param {string} text */
  function acceptCompletion(text) {
    onAccept(text);
    showCompletions([]);
  }

  /** @param {KeyboardEvent} event */
  function handleKey(event) {
    const count = completions.length;
    const hasModifier = event.ctrlKey || event.metaKey || event.shiftKey || event.altKey;
    if (count > 0 && !hasModifier && (event.key === "ArrowDown" || event.key === "ArrowUp")) {
      event.preventDefault();
      selectCompletion(
        (event.key === "ArrowDown" ? selectedIndex + 1 : Math.max(selectedIndex, 0) + count - 1) % count,
      );
    } else if (selectedIndex >= 0 && !hasModifier && acceptKeys.includes(event.key)) {
      event.preventDefault();
      acceptCompletion(completions[selectedIndex]);
    } else if (event.key !== "Shift") {
      showCompletions([]);
    }
  }

  control.ariaAutoComplete = "list";
  control.setAttribute("aria-controls", element.id);
  /** @type {HTMLElement} */ (control).addEventListener("keydown", handleKey);
  control.addEventListener("blur", () => showCompletions([]));
  return { element, showCompletions };
}

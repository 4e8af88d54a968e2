// Keeps the query that a page last ran in the URL, and later edits in the tab's session storage.
import { formatQueryLink } from "../links.js";

/**
 * @param {object} page
 * @param {string} page.pageName
 * @param {ReturnType<typeof import("./results.js").createResults>} page.results
 * @param {() => string} page.getText returns the form as text
 * @param {(text: string | null) => boolean} page.setText fills the form, and returns whether the text is valid
 * @param {() => unknown} page.run
 */
export function createQueryState({ pageName, results, getText, setText, run }) {
  const storageKey = `docfed.${pageName}`;
  /** @type {{linkedText: string | null, editedText?: string}} */
  let saved = JSON.parse(sessionStorage.getItem(storageKey) ?? '{"linkedText": null}');
  let isOpen = false;

  /** Each link keeps its edits, so that Back and Forward lose no text. @param {string | null} linkedText */
  const getEditKey = (linkedText) => `${storageKey}/${JSON.stringify(linkedText)}`;

  /** @param {typeof saved} next */
  function saveState(next) {
    saved = next;
    results.setOutdated(saved.editedText !== undefined && saved.editedText !== saved.linkedText);
    sessionStorage.setItem(storageKey, JSON.stringify(saved));
    if (saved.editedText === undefined) {
      sessionStorage.removeItem(getEditKey(saved.linkedText));
    } else {
      sessionStorage.setItem(getEditKey(saved.linkedText), saved.editedText);
    }
  }

  function getLink() {
    return formatQueryLink(pageName, saved.linkedText);
  }

  return {
    getLink,

    /** Shows and runs the URL's query, unless the page shows it already. @param {string | null} linkedText */
    openLink(linkedText) {
      if (isOpen && linkedText === saved.linkedText) {
        return;
      }
      isOpen = true;
      const editedText = sessionStorage.getItem(getEditKey(linkedText)) ?? undefined;
      results.clear();
      if (setText(linkedText) && linkedText !== null) run();
      if (editedText !== undefined) setText(editedText);
      saveState({ linkedText, editedText });
    },

    recordEdit() {
      saveState({ linkedText: saved.linkedText, editedText: getText() });
    },

    /** Puts the form, which has just been run, into the URL and the browser's history. */
    publishLink() {
      saveState({ linkedText: saved.linkedText });
      saveState({ linkedText: getText() });
      location.hash = getLink();
    },

    /** Goes to the page with other text and no results, and returns the user's earlier text. @param {string} text */
    replaceText(text) {
      const earlierText = saved.editedText ?? saved.linkedText;
      isOpen = false;
      saveState({ linkedText: null, editedText: text });
      this.openLink(null);
      location.hash = getLink();
      return earlierText;
    },
  };
}

// Runs and explains the SQL in an editor.
import { ApiError } from "../api.js";
import { createBanner } from "../banners.js";
import { createButton, createElement, setChildren } from "../dom.js";
import { createQueryState } from "../results/query-state.js";
import { createResults } from "../results/results.js";
import { createSqlEditor } from "./sql-editor.js";

const EXPLAIN_PREFIX = "EXPLAIN ANALYZE ";

/** @param {Schema} schema */
export function createSqlPage(schema) {
  const { input, element: editor } = createSqlEditor(schema, () => submitSql(false));
  const results = createResults({
    schema,
    hasPlainHeadings: false,
    rerun: (allowPartial) => submitSql(sent.explains, allowPartial),
    onError: locateError,
  });
  const state = createQueryState({
    pageName: "sql",
    results,
    getText: () => input.value,
    setText(text) {
      input.value = text ?? `SELECT * FROM ${schema.type} d\nLIMIT 50`;
      return true;
    },
    run: () => runSql(false),
  });
  const undoNotice = createElement("div");
  let sent = { text: "", prefix: "", explains: false };
  let generatedSql = "";

  /** @param {boolean} explains @param {boolean} [allowPartial] */
  function runSql(explains, allowPartial) {
    const prefix = explains && !/^\s*EXPLAIN\b/i.test(input.value) ? EXPLAIN_PREFIX : "";
    sent = { text: input.value, prefix, explains };
    results.run({ sql: prefix + input.value }, allowPartial);
  }

  /** @param {boolean} explains @param {boolean} [allowPartial] */
  function submitSql(explains, allowPartial) {
    runSql(explains, allowPartial);
    state.publishLink();
  }

  /** Makes the error's column refer to the editor's text, and selects the word there. @param {unknown} error */
  function locateError(error) {
    if (!(error instanceof ApiError && error.position)) {
      return;
    }
    const index = Math.max(0, error.position - 1 - sent.prefix.length);
    error.message = error.message.replace(/^line 1, column \d+/, `line 1, column ${index + 1}`);
    if (input.value === sent.text) {
      const offset = [...sent.text].slice(0, index).join("").length;
      const [word] = sent.text.slice(offset).match(/^(?:\w+|.)/u) ?? [""];
      input.focus();
      input.setSelectionRange(offset, offset + word.length);
    }
  }

  /** Opens generated SQL in the editor, and offers to restore what the user had written. @param {string} sql */
  function replaceSql(sql) {
    const earlierText = state.replaceText(sql);
    if (earlierText?.trim() && earlierText !== generatedSql) {
      const undo = () => {
        state.replaceText(earlierText);
        setChildren(undoNotice);
        input.focus();
      };
      setChildren(undoNotice, createBanner("info", "The search has replaced your SQL.", createButton("Undo", undo)));
    }
    generatedSql = sql;
  }

  input.addEventListener("input", () => {
    // Undo would overwrite this edit.
    setChildren(undoNotice);
    state.recordEdit();
  });
  const element = createElement(
    "div",
    undoNotice,
    createElement(
      "section.card",
      createElement("div.bar", createElement("h1", "SQL")),
      editor,
      createElement(
        "div.bar",
        createButton("Run", () => submitSql(false), ".primary"),
        createButton("Explain", () => submitSql(true)),
        createElement("span.muted", "Ctrl+Enter runs. Tab completes, and Escape closes the suggestions."),
      ),
    ),
    results.element,
  );
  return { element, state, replaceSql };
}

// Collects changes to one document in a draft, previews them, and commits them as one amendment.
import { callApi, createSignalSource, hasErrorCode } from "../api.js";
import { createBanner, createErrorBanner } from "../banners.js";
import { createChangeTable } from "../document/changes.js";
import { createHistory } from "../document/history.js";
import { createButton, createCard, createElement, revealElement, setChildren } from "../dom.js";
import { focusFirstProblem } from "../values/value-input.js";
import { amendmentEvents, deleteDraft, findDraft, resolveDraft, saveDraft, watchDrafts } from "./drafts.js";
import { markInvalidValue, markRepeatedKeys, markExistingKeys, readVersion } from "./refusals.js";
import { rebaseDraft } from "./rebase.js";
import { createRowEditor, formatRowTitle } from "./row-editor.js";
import { splitUnavailableEdits } from "./unavailable-edits.js";
import { createUnmappedDataBanner } from "./unmapped-data.js";

/** Covers the mediator's queue and its wait for the commit log. */
const COMMIT_TIMEOUT_MILLIS = 60_000;

function generateAmendmentId() {
  return "console-" + [...crypto.getRandomValues(new Uint32Array(4))].map((word) => word.toString(36)).join("-");
}

/**
 * Returns the outcome, whose status is "pending" if it is unknown. Throws if nothing was saved.
 * @param {Amendment} body @param {boolean} isRepeated whether an earlier attempt has an unknown outcome
 * @returns {Promise<{status: string, version: number}>}
 */
async function sendAmendment(body, isRepeated) {
  const pending = { status: "pending", version: 0 };
  try {
    return await callApi("amendments", { body, timeoutMillis: COMMIT_TIMEOUT_MILLIS });
  } catch (error) {
    if (hasErrorCode(error, "NO_RESPONSE")) return pending;
    // The refusal of a repetition says nothing about the earlier attempt, but the status is final.
    const outcome = isRepeated && (await callApi(`amendments/${body.amendment_id}`).catch(() => pending));
    if (outcome && outcome.status !== "aborted") return outcome;
    throw error;
  }
}

/**
 * @param {object} options
 * @param {Schema} options.schema
 * @param {User} options.user
 * @param {string} options.id
 * @param {string} options.version the version that the page shows
 * @param {AbortSignal} options.signal
 * @param {() => void} options.onEdited
 * @param {(options?: {notice?: HTMLElement, showsPreview?: boolean}) => void} options.reload replaces the form
 */
export function createAmendmentForm({ schema, user, id, version, signal: pageSignal, onEdited, reload }) {
  /** @type {Draft} */
  let draft = { version, reason: "", edits: [] };
  /** The stored draft that the inputs show, as JSON. */
  let storedText = "null";
  /** @type {import("./row-editor.js").RowEditor[]} */
  const editors = [];
  const editorList = createElement("div");
  const outcome = createElement("div.outcome");
  const reason = createElement("input.spacer", { maxLength: 10_000 });
  const inputs = createElement(
    "div",
    { oninput: recordEdit },
    editorList,
    createElement(
      "div.bar",
      createElement("label.bar.spacer", "Reason", reason),
      createButton("Discard", discardDraft),
      createButton("Preview", showPreview, ".primary"),
    ),
  );
  const hint = createElement("span.muted", "A draft. It stays in this browser until you commit or discard it.");
  const element = createCard("Amendment", hint, inputs, outcome);
  const renewSignal = createSignalSource();

  /** Shows what another tab has stored meanwhile. Returns false if there is nothing new. */
  function loadDraft() {
    const stored = findDraft(user, id);
    if (JSON.stringify(stored) === storedText) {
      return false;
    }
    renewSignal();
    storedText = JSON.stringify(stored);
    if (!stored) {
      inputs.inert = true;
      const text = "The draft has been committed or discarded elsewhere. The history shows what was saved.";
      reload({ notice: createBanner("info", text) });
      return true;
    }
    draft = stored;
    reason.value = draft.reason;
    editors.splice(0).forEach((editor) => editor.element.remove());
    for (const edit of draft.edits) {
      const fragment = schema.fragments.find(({ name }) => name === edit.fragment);
      if (fragment) addEditor(fragment, edit);
    }
    const blocker = draft.unresolved ? createUnknownOutcomeBanner(draft.unresolved) : createUnavailableEditsBanner();
    element.hidden = editors.length === 0 && !blocker;
    inputs.inert = blocker !== null;
    setChildren(outcome, blocker);
    return true;
  }

  /** Returns null if the editors show the whole draft. */
  function createUnavailableEditsBanner() {
    const { availableDraft, descriptions } = splitUnavailableEdits(schema, draft);
    if (descriptions.length === 0) return null;
    return createBanner(
      "warning",
      "These edits cannot be saved, because their fields have been removed or hidden from you:",
      createElement(
        "ul",
        descriptions.map((description) => createElement("li", description)),
      ),
      createButton("Remove them from the draft", () => replaceDraft(availableDraft)),
    );
  }

  /** @param {Draft} newDraft @param {Parameters<typeof reload>[0]} [reloadOptions] */
  function replaceDraft(newDraft, reloadOptions) {
    if (loadDraft()) {
      return;
    } else if (newDraft.edits.length === 0) {
      deleteDraft(user, id);
    } else if (!trySaveDraft(newDraft)) {
      return;
    }
    storedText = JSON.stringify(findDraft(user, id));
    reload(reloadOptions);
  }

  /** An edit is compared with the page's row, so the page must not be older than the draft. */
  function followOtherTabs() {
    if (loadDraft() && BigInt(draft.version) > BigInt(version)) reload();
  }

  /** Returns false after showing that the browser has refused the draft. @param {Draft} newDraft */
  function trySaveDraft(newDraft) {
    try {
      saveDraft(user, id, newDraft);
      return true;
    } catch (error) {
      if (!(error instanceof DOMException && error.name === "QuotaExceededError")) throw error;
      const text =
        "The browser's storage is full, so these edits are not kept and cannot be committed. " +
        "Remove rows from this amendment, or finish your other drafts.";
      setChildren(outcome, createBanner("error", text));
      return false;
    }
  }

  /** Returns false, and stores nothing, if that would overwrite another tab's draft or exceed the quota. */
  function storeDraft() {
    if (loadDraft()) {
      return false;
    }
    element.hidden = editors.length === 0;
    Object.assign(draft, { reason: reason.value, edits: editors.map((editor) => editor.getEdit()) });
    if (editors.length === 0) {
      deleteDraft(user, id);
      draft.version = version;
    } else if (!trySaveDraft(draft)) {
      // An amendment is sent only once the stored draft records it.
      draft.unresolved = findDraft(user, id)?.unresolved;
      return false;
    }
    storedText = JSON.stringify(findDraft(user, id));
    return true;
  }

  /** Withdraws the preview, also one that is loading, so that a commit always holds what the inputs show. */
  function recordEdit() {
    renewSignal();
    setChildren(outcome);
    onEdited();
    storeDraft();
  }

  function discardDraft() {
    if (confirm("Discard this draft, in all tabs?")) replaceDraft({ ...draft, edits: [] });
  }

  /** @param {...Child} content */
  function showOutcome(...content) {
    setChildren(outcome, content);
    revealElement(outcome);
  }

  /** @param {Fragment} fragment @param {RowEdit} edit */
  function addEditor(fragment, edit) {
    const editor = createRowEditor(fragment, edit, recordEdit, () => {
      editors.splice(editors.indexOf(editor), 1);
      editor.element.remove();
      recordEdit();
      reason.focus();
    });
    editors.push(editor);
    editorList.append(editor.element);
    return editor;
  }

  /** Opens the editor of a row, or of a new item if `original` is null. @param {Fragment} fragment @param {Row | null} original */
  function editRow(fragment, original) {
    followOtherTabs();
    if (inputs.inert) {
      revealElement(outcome);
      return;
    }
    const editor =
      editors.find(({ title, isNew }) => !isNew && title === formatRowTitle(fragment, original)) ??
      addEditor(fragment, { fragment: fragment.name, original, texts: {}, isDeleted: false });
    recordEdit();
    editor.focus();
  }

  async function showPreview() {
    if (inputs.inert) {
      return;
    }
    const signal = AbortSignal.any([pageSignal, renewSignal()]);
    /** @type {Changes} */
    const changes = {};
    editors.forEach((editor) => editor.addChanges(changes));
    markRepeatedKeys(editors);
    setChildren(outcome);
    if (focusFirstProblem(editorList)) {
      return;
    } else if (editors.some((editor) => editor.needsDecision())) {
      showOutcome(createBanner("error", "Decide on each deleted item above: add it again, or drop your edit."));
      return;
    }
    const body = {
      type: schema.type,
      id,
      expected_version: draft.version,
      reason: reason.value || undefined,
      ...changes,
    };
    setChildren(outcome, createElement("progress", { ariaLabel: "Loading the preview" }));
    const collisionNotes = editors.map((editor) => editor.describeCollision());
    try {
      if (Object.keys(changes).length === 0) {
        await showEmptyPreview(collisionNotes, signal);
        return;
      }
      /** @type {Preview} */
      const preview = await callApi("amendment-previews?numbers_as_strings=true", { body, signal });
      const amendment = { ...body, amendment_id: generateAmendmentId() };
      showOutcome(
        collisionNotes,
        createChangeTable(schema, preview.changes),
        createUnmappedDataBanner(preview.unmapped_data, preview.unmapped_data_incomplete),
        preview.changes_truncated && createElement("p.muted", "Further rows change, and are not shown."),
        createButton("Commit", () => commitAmendment(amendment), ".primary"),
      );
    } catch (error) {
      if (!signal.aborted) showRefusal(error, showPreview);
    }
  }

  /** A typed value that equals the draft's row may differ from a later version's. @param {Child} collisionNotes @param {AbortSignal} signal */
  async function showEmptyPreview(collisionNotes, signal) {
    if ((await readVersion(schema, id, undefined, signal)) === draft.version) {
      showOutcome(collisionNotes, createBanner("info", "No value has been changed yet."));
    } else {
      await showConflict(signal);
    }
  }

  /** Lists the amendments since the draft began. The next preview expects a version that the list includes. @param {AbortSignal} signal */
  async function showConflict(signal) {
    const rebased = await rebaseDraft(schema, id, draft, signal);
    const repeatPreview = () => replaceDraft(rebased, { showsPreview: true });
    showOutcome(
      createBanner(
        "error",
        "This document has been amended since you began, as listed below. Nothing of yours was saved.",
        createButton("Preview against the new version", repeatPreview),
        createButton("Discard and reload", discardDraft),
      ),
      createHistory({ schema, id, signal, afterVersion: Number(draft.version) }),
    );
  }

  /** @param {unknown} error @param {() => void} retry */
  async function showRefusal(error, retry) {
    const signal = AbortSignal.any([pageSignal, renewSignal()]);
    let cause = error;
    try {
      if (hasErrorCode(error, "VERSION_CONFLICT")) {
        await showConflict(signal);
        return;
      } else if (hasErrorCode(error, "ALREADY_EXISTS")) {
        await markExistingKeys(schema, id, editors, signal);
      } else if (hasErrorCode(error, "NOT_FOUND")) {
        cause = new Error("The document has been dropped, or is now hidden from you.");
      }
    } catch (lookupError) {
      if (signal.aborted) return;
      cause = lookupError;
    }
    markInvalidValue(error, editors);
    setChildren(outcome);
    if (!focusFirstProblem(editorList)) {
      showOutcome(createErrorBanner(cause, retry, createElement("strong", " Nothing was saved.")));
    }
  }

  /** @param {Amendment} amendment */
  function createUnknownOutcomeBanner(amendment) {
    return createBanner(
      "warning",
      "It is not yet known whether the amendment was saved. Sending it again never applies it twice.",
      createButton("Send again", () => commitAmendment(amendment)),
    );
  }

  /** Continues after the user has left the page, so that the stored draft learns the outcome. @param {Amendment} amendment */
  async function commitAmendment(amendment) {
    const isRepeated = draft.unresolved !== undefined;
    // The inputs are locked until the outcome is known.
    draft.unresolved = amendment;
    if (!storeDraft()) {
      return;
    }
    inputs.inert = true;
    showOutcome(createElement("div.bar", createElement("progress", { ariaLabel: "Committing" }), "Committing…"));
    const {
      status,
      version: savedVersion,
      error,
    } = await sendAmendment(amendment, isRepeated).then(
      (answer) => ({ ...answer, error: undefined }),
      (cause) => ({ status: "aborted", version: 0, error: cause }),
    );
    const isShown = !pageSignal.aborted && draft.unresolved?.amendment_id === amendment.amendment_id;
    if (status !== "pending") resolveDraft(user, amendment, status === "committed");
    if (isShown && status === "committed") {
      storedText = JSON.stringify(findDraft(user, id));
      reload({ notice: createBanner("success", `The amendment is saved as version ${savedVersion}.`) });
    } else if (isShown && status === "pending") {
      showOutcome(createUnknownOutcomeBanner(amendment));
    } else if (isShown) {
      draft.unresolved = undefined;
      storedText = JSON.stringify(draft);
      inputs.inert = false;
      showRefusal(error, () => commitAmendment(amendment));
    }
    amendmentEvents.dispatchEvent(new CustomEvent("outcome", { detail: { id, status, isShown, error } }));
  }

  element.hidden = true;
  loadDraft();
  watchDrafts(followOtherTabs, pageSignal);
  return { element, editRow, showPreview };
}

// One document: its header, its collections with their sources, and its history.
import { createAmendmentForm } from "../amendment/amendment-form.js";
import { deleteDraft, findDraft } from "../amendment/drafts.js";
import { readVersion } from "../amendment/refusals.js";
import { createSignalSource, runQuery } from "../api.js";
import { createBanner, createErrorBanner, createPartialBanner } from "../banners.js";
import {
  createButton,
  createCard,
  createElement,
  revealElement,
  setChildren,
  setChildrenKeepingFocus,
} from "../dom.js";
import { createValue, formatCount, formatName } from "../format.js";
import { getItemCount } from "../results/result-table.js";
import { findViews, formatDocumentScope, getCollections, getHeader } from "../schema.js";
import { createHistory } from "./history.js";
import { createItemBrowser } from "./item-browser.js";
import { BLOCK_SIZE } from "./item-table.js";
import { createPastVersion } from "./past-version.js";

/** @typedef {ReturnType<typeof createAmendmentForm> | undefined} Form undefined if the user cannot amend */

/** @param {string} title @param {SourceView[]} views @param {Child} action @param {Child} content */
function createPartCard(title, views, action, content) {
  const badges = views.map(({ source, read_only: isReadOnly }) =>
    createElement("span.badge", `from ${source}${isReadOnly ? ", read-only" : ""}`),
  );
  return createCard(title, [badges, createElement("span.spacer"), action], content);
}

/** @param {SourceView} view */
function isWritable(view) {
  return !view.read_only;
}

/** @param {Fragment} header @param {ResultRow} row @param {Form} form */
function createHeaderCard(header, row, form) {
  const views = findViews(header, row);
  const writableValues = header.fields
    .filter(({ name }) => !row._missing?.[name] && views.some((view) => isWritable(view) && view.fields.includes(name)))
    .map(({ name }) => [name, row[name]]);
  const editHeader = () => form?.editRow(header, Object.fromEntries(writableValues));
  const entries = header.fields.map(({ name, type }) =>
    createElement(
      "div",
      createElement("dt", formatName(name)),
      createElement("dd", row._missing?.[name] ? createElement("span.null", "unknown") : createValue(row[name], type)),
    ),
  );
  const action = form && writableValues.length > 0 && createButton("Amend", editHeader, ".link");
  return createPartCard("Header", views, action, createElement("dl.fields", entries));
}

/** @param {{schema: Schema, user: User, id: string, signal: AbortSignal}} options */
export function createDocumentPage({ schema, user, id, signal: pageSignal }) {
  const title = `${formatName(schema.identity.name)} ${id}`;
  const noticeSlot = createElement("div.sticky");
  const content = createElement("div", createElement("progress", { ariaLabel: "Loading" }));
  const positions = new Map(getCollections(schema).map(({ name }) => [name, { searchText: "", firstIndex: 0 }]));
  const renewSignal = createSignalSource();
  const mayAmend = user.role !== "analyst";

  /** Shows a banner that stays on screen wherever the page is scrolled to. @param {HTMLElement} banner */
  function showNotice(banner) {
    banner.append(createButton("Close", () => setChildren(noticeSlot)));
    setChildren(noticeSlot, banner);
    revealElement(banner);
  }

  /** @param {Parameters<typeof createItemBrowser>[0]["context"]} context @param {Fragment} collection @param {ResultRow} row @param {Form} form */
  function createCollectionCard(context, collection, row, form) {
    const name = formatName(collection.name);
    const missingSources = row._missing?.[collection.name];
    if (missingSources) {
      const text = `Unknown: ${missingSources.join(", ")} could not be reached.`;
      return createPartCard(
        name,
        [],
        null,
        createElement("span.null", text, mayAmend && " This part cannot be amended now."),
      );
    }
    const count = getItemCount(row, collection.name);
    const views = findViews(collection, row);
    const writingForm = views.some(isWritable) ? form : undefined;
    /** @param {Row} item */
    const createAction = (item) =>
      findViews(collection, row, item).some(isWritable) &&
      createButton("Amend", () => form?.editRow(collection, item), ".link");
    const items =
      count > 0 &&
      createItemBrowser({
        context,
        collection,
        count,
        firstItems: row[collection.name],
        position: positions.get(collection.name) ?? { searchText: "", firstIndex: 0 },
        createAction: writingForm && createAction,
        onSnapshotExpired: () =>
          loadDocument({ notice: createBanner("info", "The snapshot had expired, so the page now shows the latest.") }),
      });
    const action = writingForm && createButton("Add", () => writingForm.editRow(collection, null), ".link");
    return createPartCard(`${name} (${formatCount(count)})`, views, action, items);
  }

  /** A draft of a document that the user cannot open has no form to discard it in. */
  function createDraftBanner() {
    const discardDraft = () => {
      deleteDraft(user, id);
      loadDocument();
    };
    return (
      findDraft(user, id) &&
      createBanner(
        "info",
        "You have a draft for this document.",
        createButton("Discard", () => confirm("Discard this draft?") && discardDraft()),
      )
    );
  }

  /** @param {string} documentId @param {AbortSignal} signal */
  function createHistoryCard(documentId, signal) {
    const past = createPastVersion({ schema, id: documentId, signal });
    return createCard(
      "History",
      [createElement("span.spacer"), past.form],
      past.element,
      createHistory({ schema, id: documentId, signal, showVersion: past.showVersion }),
    );
  }

  /** @param {ResultPage} page @param {string | undefined} version @param {AbortSignal} signal @param {boolean} showsPreview */
  function createDocumentContent({ rows: [row], snapshot }, version, signal, showsPreview) {
    const documentId = row[schema.identity.name];
    const onEdited = () => setChildren(noticeSlot);
    const form =
      mayAmend && version !== undefined
        ? createAmendmentForm({ schema, user, id: documentId, version, signal, onEdited, reload: loadDocument })
        : undefined;
    if (form && showsPreview) queueMicrotask(form.showPreview);
    const context = { schema, id: documentId, snapshot, signal };
    return [
      createElement(
        "div.bar",
        createElement("h1", title),
        createElement("span.muted", version && `version ${version} · `, `snapshot ${snapshot} · times are UTC`),
      ),
      mayAmend && !form && createBanner("warning", "Amending is not possible until the header's sources are back."),
      form?.element,
      createHeaderCard(getHeader(schema), row, form),
      getCollections(schema).map((collection) => createCollectionCard(context, collection, row, form)),
      createHistoryCard(documentId, signal),
    ];
  }

  /** Shows the latest snapshot, without the parts whose sources are down. @param {{notice?: HTMLElement, showsPreview?: boolean}} [options] */
  async function loadDocument({ notice, showsPreview = false } = {}) {
    const signal = AbortSignal.any([pageSignal, renewSignal()]);
    const retry = () => loadDocument();
    // Input on the old page would be based on its rows.
    content.inert = true;
    setChildren(noticeSlot);
    if (notice) showNotice(notice);
    try {
      const sql = `SELECT * ${formatDocumentScope(schema, schema.type)}`;
      const page = await runQuery(
        { sql, parameters: [id], max_collection_size: BLOCK_SIZE, allow_partial: true },
        signal,
      );
      const [row] = page.rows;
      // A document that lacks a part has no _version, but its other parts can be amended.
      const version = row && (row._version ?? (await readVersion(schema, id, page.snapshot, signal)));
      setChildrenKeepingFocus(
        content,
        !page.complete && createPartialBanner(page.unreachable_sources, retry),
        row
          ? createDocumentContent(page, version, signal, showsPreview)
          : createBanner(
              "error",
              `${title} ${page.complete ? "does not exist" : "cannot be shown or amended until those sources are back"}.`,
            ),
        (!row || !mayAmend) && createDraftBanner(),
        // A history survives a drop.
        !row && page.complete && createHistoryCard(id, signal),
      );
    } catch (error) {
      if (!signal.aborted) setChildrenKeepingFocus(content, createErrorBanner(error, retry));
    }
    if (!signal.aborted) content.inert = false;
  }

  loadDocument();
  return createElement("div", noticeSlot, content);
}

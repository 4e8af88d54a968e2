// Signs the user in, and shows the page that the URL's fragment names.
import { finishOidcSignIn } from "./account/oidc.js";
import { claimTab, endSession, markHistoryEntry, removeForeignLink } from "./account/session.js";
import { createSignInPage } from "./account/sign-in-page.js";
import { createAlertCounter } from "./alerts/alert-counter.js";
import { createAlertsPage } from "./alerts/alerts-page.js";
import { amendmentEvents, deleteDraft, listDraftIds } from "./amendment/drafts.js";
import { apiEvents, callApi, createSignalSource, getToken, hasErrorCode, setToken } from "./api.js";
import { createBanner, createErrorBanner, describeError } from "./banners.js";
import { createDocumentPage } from "./document/document-page.js";
import { createButton, createElement, setChildren } from "./dom.js";
import { parseLink } from "./links.js";
import { getDocumentLink } from "./schema.js";
import { restoreScrollState, saveScrollState } from "./scroll-state.js";
import { createSearchPage } from "./search/search-page.js";
import { createSourcesPage } from "./sources/sources-page.js";
import { createSqlPage } from "./sql/sql-page.js";

const [main, navigation, account] = ["main", "nav", "#account"].map(
  (selector) => /** @type {HTMLElement} */ (document.querySelector(selector)),
);
const renewPageSignal = createSignalSource();
const renewSessionSignal = createSignalSource();

/** Keeps the URL, the forms and the drafts, so that work continues after the sign-in. @param {string} [problem] */
function showSignIn(problem) {
  setToken(null);
  renewPageSignal();
  renewSessionSignal();
  removeForeignLink();
  window.onhashchange = removeForeignLink;
  setChildren(navigation);
  setChildren(account);
  setChildren(main, createSignInPage(problem, startConsole));
  main.querySelector("input")?.focus();
}

/** Leaves nothing of the user's in the browser. @param {User} user */
function signOut(user) {
  const draftIds = listDraftIds(user);
  if (draftIds.length === 0 || confirm(`Signing out discards your drafts for ${draftIds.join(", ")}.`)) {
    draftIds.forEach((id) => deleteDraft(user, id));
    endSession(user);
  }
}

/** @param {Schema} schema @param {User} user */
function showPages(schema, user) {
  // These two pages are kept, so that going back from a document returns to the same results.
  const sqlPage = createSqlPage(schema);
  const searchPage = createSearchPage(schema, sqlPage.replaceSql);
  const alertCounter = createAlertCounter(renewSessionSignal());

  /** Returns the page that the URL names, or the reason that it names none. @param {AbortSignal} signal */
  function openPage(signal) {
    let link;
    try {
      link = parseLink(schema, location.hash);
    } catch (error) {
      return { page: createBanner("error", `This link cannot be opened. ${describeError(error)}`) };
    }
    const { name, id, text = null } = link;
    if (id !== undefined) {
      return { name, page: createDocumentPage({ schema, user, id, signal }) };
    } else if (name === "alerts") {
      return { name, page: createAlertsPage(schema, alertCounter.markSeen, signal) };
    } else if (name === "sources") {
      return { name, page: createSourcesPage(schema, signal) };
    }
    const queryPage = name === "sql" ? sqlPage : searchPage;
    queryPage.state.openLink(text);
    return { name, page: queryPage.element };
  }

  window.onhashchange = () => {
    removeForeignLink();
    markHistoryEntry();
    const { name, page } = openPage(renewPageSignal());
    if (page.parentNode !== main) {
      if (main.lastElementChild) saveScrollState(main.lastElementChild);
      setChildren(main, page);
      main.tabIndex = -1;
      main.focus({ preventScroll: true });
      restoreScrollState(page);
    }
    const links = [
      ["Search", searchPage.state.getLink()],
      ["SQL", sqlPage.state.getLink()],
      ["Alerts", "#/alerts"],
      ["Sources", "#/sources"],
      ...listDraftIds(user)
        .map((draftId) => [`Draft ${draftId}`, getDocumentLink(draftId)])
        .filter(([, href]) => href !== location.hash),
    ];
    setChildren(
      navigation,
      links.map(([label, href]) =>
        createElement(
          "a",
          { href, ariaCurrent: href.split("?")[0] === `#/${name}` ? "page" : null },
          label,
          href === "#/alerts" && alertCounter.element,
        ),
      ),
    );
  };
  setChildren(
    account,
    `${user.name} (${user.role})`,
    createButton("Sign out", () => signOut(user)),
  );
  window.dispatchEvent(new HashChangeEvent("hashchange"));
}

async function startConsole() {
  if (getToken() === null) {
    showSignIn();
    return;
  }
  try {
    const [schema, user] = await Promise.all([callApi("schema"), callApi("me")]);
    if (claimTab(user)) showPages(schema, user);
  } catch (error) {
    if (hasErrorCode(error, "FORBIDDEN")) {
      showSignIn(describeError(error));
    } else if (!hasErrorCode(error, "UNAUTHENTICATED")) {
      setChildren(main, createErrorBanner(error, startConsole));
    }
  }
}

/** Reports an amendment that was not certainly saved after the user had left its form. @param {AmendmentOutcome} outcome */
function showLateOutcome({ id, status, isShown, error }) {
  if (!isShown && status !== "committed" && getToken() !== null) {
    const text = status === "pending" ? "may not have been saved." : `was not saved. ${describeError(error)}`;
    const link = createElement("a", { href: getDocumentLink(id) }, "Open the draft");
    main.prepend(createBanner("error", `The amendment of ${id} ${text} `, link));
  }
}

amendmentEvents.addEventListener("outcome", (event) => showLateOutcome(/** @type {CustomEvent} */ (event).detail));
apiEvents.addEventListener("unauthenticated", () =>
  showSignIn("The token is unknown, expired or revoked. Sign in to continue where you were."),
);
finishOidcSignIn().then(startConsole, (error) => showSignIn(describeError(error)));

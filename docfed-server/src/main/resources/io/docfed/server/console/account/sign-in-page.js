// Takes a token, or sends the user to the OpenID Connect provider.
import { setToken } from "../api.js";
import { createBanner, describeError } from "../banners.js";
import { createButton, createElement, setChildren } from "../dom.js";
import { findOidcClient, startOidcSignIn } from "./oidc.js";

/** @param {string | undefined} problem @param {() => void} onToken */
export function createSignInPage(problem, onToken) {
  // The pattern admits only what an HTTP header can carry.
  const input = createElement("input", { type: "password", required: true, pattern: "\\s*[!-~]+\\s*" });
  const failure = createElement("div", problem && createBanner("error", problem));
  const provider = createElement("div");

  findOidcClient().then((client) => {
    if (client) {
      const signIn = () =>
        startOidcSignIn(client).catch((error) => setChildren(failure, createBanner("error", describeError(error))));
      setChildren(provider, createButton(`Sign in at ${new URL(client.authorization_url).host}`, signIn, ".primary"));
    }
  });

  /** @param {Event} event */
  function onsubmit(event) {
    event.preventDefault();
    setToken(input.value.trim());
    onToken();
  }

  return createElement(
    "form.card.sign-in",
    { onsubmit, autocomplete: "off" },
    createElement("h1", "Sign in"),
    failure,
    provider,
    createElement("label", "Token", input),
    createElement("span.muted", "You stay signed in until you close this tab."),
    createElement("button", "Sign in"),
  );
}

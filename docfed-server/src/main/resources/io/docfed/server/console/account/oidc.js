// The authorization code flow with PKCE (RFC 7636), for a public client. The mediator verifies the access token.
import { setToken } from "../api.js";

const ATTEMPT_KEY = "docfed.oidc-attempt";
const TOKEN_TIMEOUT_MILLIS = 30_000;

/** @typedef {{client: OidcClient, state: string, verifier: string, hash: string, historyState: unknown}} Attempt */

/** Returns null if the mediator has no client, or does not answer. @returns {Promise<OidcClient | null>} */
export function findOidcClient() {
  return fetch("console-settings")
    .then((response) => response.json())
    .then(
      (settings) => settings.oidc ?? null,
      () => null,
    );
}

/** @param {Uint8Array} bytes */
function encodeBase64Url(bytes) {
  return btoa(String.fromCharCode(...bytes))
    .replaceAll("+", "-")
    .replaceAll("/", "_")
    .replaceAll("=", "");
}

function generateSecret() {
  return encodeBase64Url(crypto.getRandomValues(new Uint8Array(32)));
}

function getRedirectUri() {
  return location.origin + location.pathname;
}

/** @param {OidcClient} client */
export async function startOidcSignIn(client) {
  if (!isSecureContext) {
    throw new Error("Signing in at a provider needs https. Open the console by its https address.");
  }
  /** @type {Attempt} */
  const attempt = {
    client,
    state: generateSecret(),
    verifier: generateSecret(),
    hash: location.hash,
    // Names the user who owns the query in the hash.
    historyState: history.state,
  };
  const digest = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(attempt.verifier));
  const url = new URL(client.authorization_url);
  Object.entries({
    response_type: "code",
    client_id: client.client_id,
    redirect_uri: getRedirectUri(),
    scope: client.scope,
    state: attempt.state,
    code_challenge: encodeBase64Url(new Uint8Array(digest)),
    code_challenge_method: "S256",
  }).forEach(([name, value]) => url.searchParams.set(name, value));
  sessionStorage.setItem(ATTEMPT_KEY, JSON.stringify(attempt));
  location.assign(url);
}

/** If the URL holds the provider's response, exchanges its code for a token and restores the earlier URL. */
export async function finishOidcSignIn() {
  const response = new URLSearchParams(location.search);
  if (!response.has("state")) {
    return;
  }
  /** @type {Attempt | null} */
  const attempt = JSON.parse(sessionStorage.getItem(ATTEMPT_KEY) ?? "null");
  sessionStorage.removeItem(ATTEMPT_KEY);
  history.replaceState(attempt?.historyState ?? null, "", getRedirectUri() + (attempt?.hash ?? ""));
  if (attempt?.state !== response.get("state")) {
    throw new Error("This sign-in was not started in this tab. Sign in again.");
  }
  const answer = response.has("error") ? Object.fromEntries(response) : await redeemCode(attempt, response);
  if (answer.error || !answer.access_token) {
    throw new Error(`The provider refused the sign-in: ${answer.error_description ?? answer.error}`);
  }
  setToken(answer.access_token);
}

/** @param {Attempt} attempt @param {URLSearchParams} response @returns {Promise<Record<string, string>>} */
async function redeemCode({ client, verifier }, response) {
  const body = new URLSearchParams({
    grant_type: "authorization_code",
    code: response.get("code") ?? "",
    redirect_uri: getRedirectUri(),
    client_id: client.client_id,
    code_verifier: verifier,
  });
  try {
    const signal = AbortSignal.timeout(TOKEN_TIMEOUT_MILLIS);
    return await (await fetch(client.token_url, { method: "POST", body, signal })).json();
  } catch (cause) {
    throw new Error(`${client.token_url} does not answer, or does not allow the origin ${location.origin}.`, { cause });
  }
}

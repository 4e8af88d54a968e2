// Calls the federation that ConsoleFederation.java runs.
import assert from "node:assert/strict";
import { randomInt, randomUUID } from "node:crypto";
import { setTimeout } from "node:timers/promises";

/** @param {string} name */
function getVariable(name) {
  return process.env[name] ?? assert.fail(`${name} is not set: run these tests through ConsoleBrowserTest`);
}

export const MEDIATOR_URL = getVariable("DOCFED_URL");
export const SECOND_MEDIATOR_URL = getVariable("DOCFED_SECOND_URL");
export const ADMIN_TOKEN = getVariable("DOCFED_TOKEN");
export const OIDC_PORT = Number(getVariable("OIDC_PORT"));
export const LARGE_DOSSIER_ID = "1000";

/**
 * Calls the second mediator, so that the browser's mediator must see what another one did.
 * @param {string} path
 * @param {{body?: object, method?: string, token?: string}} [options]
 * @returns {Promise<any>}
 */
export async function callApi(path, { body, method = body ? "POST" : "GET", token = ADMIN_TOKEN } = {}) {
  const response = await fetch(`${SECOND_MEDIATOR_URL}/v1/${path}`, {
    method,
    body: body && JSON.stringify(body),
    headers: { Authorization: `Bearer ${token}` },
  });
  const answer = await response.json();
  assert.equal(response.status, 200, JSON.stringify(answer));
  return answer;
}

/** @param {string} id @param {object} changes @param {string} [token] */
export function amendDossier(id, changes, token) {
  return callApi("amendments", { body: { amendment_id: randomUUID(), type: "dossiers", id, ...changes }, token });
}

/** @param {string} id */
export function getDossier(id) {
  return callApi(`documents/dossiers/${id}?numbers_as_strings=true`);
}

/**
 * Creates a dossier whose id exceeds 2^53 and whose carrier is unique.
 * @param {object} [fields] replaces default values
 */
export async function createDossier(fields = {}) {
  const id = String(2n ** 60n + BigInt(randomInt(2 ** 40)));
  const dossier = {
    mrn: "26TEST",
    port: "P01",
    carrier: `T${id.slice(-8)}`,
    transport_mode: "SEA",
    origin_country: "NO",
    status: "RELEASED",
    lodged_at: "2025-06-01T08:30:00Z",
    declared_value: "100.00",
    line_items: [createLineItem(1)],
    ...fields,
  };
  await amendDossier(id, { create: dossier });
  return { id, carrier: dossier.carrier };
}

/** @param {number} lineNumber @param {string} [description] */
export function createLineItem(lineNumber, description = "goods") {
  const amounts = { quantity: 1, item_value: "10.00", duty: "1.00" };
  return { line_number: lineNumber, hs_code: "850440", description, origin_country: "NO", ...amounts };
}

/**
 * Stores a user under a unique name, and issues a token.
 * @param {object} definition the body of PUT /v1/users/{name}
 * @returns {Promise<{user: string, token: string, token_id: string}>}
 */
export async function createUser(definition) {
  const user = `user-${randomInt(1e9)}`;
  await callApi(`users/${user}`, { method: "PUT", body: definition });
  return issueToken(user);
}

/**
 * Waits until the browser's mediator has seen a change of the token's account.
 * @param {string} token @param {RegExp} expected matches the answer of GET /v1/me
 */
export async function waitForAccountChange(token, expected) {
  const options = { headers: { Authorization: `Bearer ${token}` }, signal: AbortSignal.timeout(60_000) };
  while (!expected.test(await (await fetch(`${MEDIATOR_URL}/v1/me`, options)).text())) {
    await setTimeout(100);
  }
}

/** @param {string} user */
export async function issueToken(user) {
  return { user, ...(await callApi("tokens", { body: { user } })) };
}

/** @param {string} source */
export function stopSource(source) {
  return callOutageServer("PUT", source);
}

export function startStoppedSources() {
  return callOutageServer("DELETE", "");
}

/** Runs SQL as the owner of the treasury's database, and returns the first value. @param {string} sql */
export async function queryTreasury(sql) {
  const response = await fetch(`${getVariable("OUTAGE_URL")}/treasury-sql`, { method: "POST", body: sql });
  const text = await response.text();
  assert.equal(response.status, 200, text);
  return text;
}

/** @param {string} method @param {string} source */
async function callOutageServer(method, source) {
  const response = await fetch(`${getVariable("OUTAGE_URL")}/${source}`, { method });
  assert.equal(response.status, 204, await response.text());
}

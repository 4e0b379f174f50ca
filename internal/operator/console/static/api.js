// The operator's API, under a token that lasts as long as the browser tab.

import { holdLocks, randomKey, setUnanswered, unanswered, unlist } from "./topups.js";

const tokenKey = "baton-token";

export const hasToken = () => sessionStorage.getItem(tokenKey) !== null;

export const setToken = (token) => sessionStorage.setItem(tokenKey, token);

// dropToken makes strays of the tab's top-ups, or the next token would send them unasked.
export function dropToken() {
  sessionStorage.clear();
  holdLocks();
}

// takeTokenFromAddress accepts #ticket=… or #token=…, and removes it from the address bar. It returns why a ticket failed,
// and then signs the tab out: the address may have been meant to leave it with fewer rights.
// The browser's history keeps an address all the same, which is why a ticket works only once.
export async function takeTokenFromAddress() {
  const given = new URLSearchParams(location.hash.slice(1));
  history.replaceState(null, "", location.pathname);
  try {
    const token = given.has("ticket") ? (await call("POST", "console/token", { ticket: given.get("ticket") })).token : given.get("token");
    // Top-ups stay with the token that they came with, so a stranger's link cannot spend under the reader's own.
    if (token !== null && token !== sessionStorage.getItem(tokenKey)) {
      dropToken();
      setToken(token);
    }
    return "";
  } catch (error) {
    dropToken();
    return error.status === 404 ? "That address has been used, or is too old. `baton console` prints another." : error.message;
  }
}

// openElsewhere opens another node's console in a new tab, and hands it the token and the top-ups that have had no answer.
// They go by a message, since the browser would keep an address.
export function openElsewhere(url, handedOver) {
  const tab = open(`${url}/`);
  addEventListener("message", ({ source, origin, data }) => {
    if (source !== tab || origin !== new URL(url).origin) return;
    if (data.taken) return unlist(data.taken); // they are listed at that address now, and could not be dismissed here
    if (!hasToken()) return;
    tab.postMessage({ token: sessionStorage.getItem(tokenKey), topUps: unanswered() }, origin);
    handedOver();
  });
}

// takeTokenFromOpener is the other end of openElsewhere. Whoever opens a tab can give it only a token that they have.
export function takeTokenFromOpener(taken) {
  addEventListener("message", ({ source, origin, data }) => {
    if (source !== opener || hasToken()) return;
    setToken(data.token);
    setUnanswered(data.topUps);
    opener.postMessage({ taken: data.topUps }, origin);
    taken();
  }, { once: true });
  opener?.postMessage("ready", "*");
}

// The API's own reasons are written for programs, which can retry and read its description.
const reasons = {
  401: "That is not a valid token, or it has been revoked.",
  403: "This token is not allowed to do that.",
  404: "There is no such subscriber now.",
  412: "The top-up has not been added: the subscriber has changed meanwhile, so somebody may have entered it anew. It is listed above.",
  429: "The node is too busy. Try again in a moment.",
  503: "The subscriber's home did not answer.",
};

const failure = (text, status) => Object.assign(new Error(text), { status, inDoubt: status === undefined || status >= 500 });

// call returns the answer, or throws an Error with a reason for people, the HTTP status if there
// was one, and whether a change may have been made all the same.
export async function call(method, path, body, patienceMs = 15000) {
  const headers = { Authorization: `Bearer ${encodeURI(sessionStorage.getItem(tokenKey))}` };
  // The browser itself sends a request again if its connection is reset.
  if (method !== "GET") Object.assign(headers, { "Idempotency-Key": randomKey(), "Idempotency-Age": "0" });
  if (body) headers["Content-Type"] = "application/json";
  let response;
  try {
    response = await fetch(path, { method, headers, body: JSON.stringify(body), signal: AbortSignal.timeout(patienceMs) });
    if (response.ok) return await response.json();
  } catch {
    throw failure("The node that serves this page did not answer.");
  }
  const problem = await response.json().catch(() => ({}));
  throw failure(reasons[response.status] ?? `The node refused: ${problem.detail ?? response.statusText}.`, response.status);
}

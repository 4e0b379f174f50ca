// The operator's API, under a token that lasts as long as the browser tab.

import { setUnanswered, unanswered } from "./topups.js";

const tokenKey = "baton-token";

export const hasToken = () => sessionStorage.getItem(tokenKey) !== null;

export const setToken = (token) => sessionStorage.setItem(tokenKey, token);

// dropToken makes strays of the tab's top-ups, or the next token would send them unasked.
export const dropToken = () => sessionStorage.clear();

// takeTokenFromAddress accepts #token=…, and removes it from the address bar and the history.
export function takeTokenFromAddress() {
  const given = new URLSearchParams(location.hash.slice(1));
  if (!given.has("token")) return false;
  // Top-ups stay with the token that they came with, so a stranger's link cannot spend under the reader's own.
  const kept = given.get("token") === sessionStorage.getItem(tokenKey) ? unanswered() : [];
  setToken(given.get("token"));
  setUnanswered([...kept, ...JSON.parse(given.get("top-ups") ?? "[]")]);
  history.replaceState(null, "", location.pathname);
  return true;
}

// openElsewhere goes to another node's console, under the same token and with the top-ups that have had no answer.
export function openElsewhere(url) {
  const carried = { token: sessionStorage.getItem(tokenKey) };
  if (unanswered().length > 0) carried["top-ups"] = JSON.stringify(unanswered());
  location.assign(`${url}/#${new URLSearchParams(carried)}`);
}

// The API's own reasons are written for programs, which can retry and read its description.
const reasons = {
  401: "That is not a valid token, or it has been revoked.",
  403: "This token is not allowed to do that.",
  404: "There is no such subscriber now.",
  429: "The node is too busy. Try again in a moment.",
  503: "The subscriber's home did not answer.",
};

const failure = (text, status) => Object.assign(new Error(text), { status, inDoubt: status === undefined || status >= 500 });

// call returns the answer, or throws an Error with a reason for people, the HTTP status if there
// was one, and whether a change may have been made all the same.
export async function call(method, path, body, patienceMs = 15000) {
  const headers = { Authorization: `Bearer ${encodeURI(sessionStorage.getItem(tokenKey))}` };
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

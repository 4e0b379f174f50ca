// The operator's API, under a token that lasts as long as the browser tab.

const tokenKey = "baton-token";

export const hasToken = () => sessionStorage.getItem(tokenKey) !== null;

export const setToken = (token) => sessionStorage.setItem(tokenKey, token);

export const dropToken = () => sessionStorage.removeItem(tokenKey);

// takeTokenFromAddress accepts #token=…, and removes it from the address bar and the history.
export function takeTokenFromAddress() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token === null) return false;
  setToken(token);
  history.replaceState(null, "", location.pathname);
  return true;
}

// openElsewhere goes to another node's console, under the same token.
export const openElsewhere = (url) => location.assign(`${url}/#${new URLSearchParams({ token: sessionStorage.getItem(tokenKey) })}`);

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

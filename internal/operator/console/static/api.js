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

// call returns the answer, or throws an Error with the API's reason and the HTTP status.
export async function call(method, path, body) {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem(tokenKey)}` };
  if (body) headers["Content-Type"] = "application/json";
  const response = await fetch(path, { method, headers, body: JSON.stringify(body), signal: AbortSignal.timeout(15000) });
  if (response.ok) return response.json();
  const problem = await response.json().catch(() => ({}));
  throw Object.assign(new Error(problem.detail ?? `HTTP ${response.status}`), { status: response.status });
}

// Top-ups that have had no answer. Each keeps its key, and the page itself sends it again until the home
// answers: after a reload too, and from another node's console. So whatever is typed is always a new payment.
// It does so only while the subscriber has the version that the page showed, or somebody may have entered the payment anew.
//
// The tab sends them under its own token only. The browser lists them as well, which outlasts the token and the tab.
// One that no tab is sending is a stray: the page shows it until somebody sends it or dismisses it.
// A tab holds a lock for each that it is sending, which the browser releases however the tab ends.

const storageKey = "baton-top-ups";

const listed = (storage) => JSON.parse(storage.getItem(storageKey) ?? "[]");

const without = (topUps, others) => topUps.filter(({ key }) => !others.some((other) => other.key === key));

// unanswered returns those that this tab is sending, as {imsi, version, megabytes, key, paid_at}, oldest first.
// One that the browser no longer lists was settled in another tab while this one was reloading.
export const unanswered = () => without(listed(sessionStorage), without(listed(sessionStorage), listed(localStorage)));

export async function strays() {
  const { held, pending } = await navigator.locks.query();
  return without(listed(localStorage), [...unanswered(), ...[...held, ...pending].map(({ name }) => ({ key: name }))]);
}

export function setUnanswered(topUps) {
  sessionStorage.setItem(storageKey, JSON.stringify(topUps));
  localStorage.setItem(storageKey, JSON.stringify([...without(listed(localStorage), topUps), ...topUps]));
  holdLocks();
}

const releases = new Map(); // for the locks that this tab holds, by key

// holdLocks follows each change of what this tab is sending.
export function holdLocks() {
  const keys = unanswered().map(({ key }) => key);
  for (const [key, release] of releases) {
    if (keys.includes(key)) continue;
    release();
    releases.delete(key);
  }
  for (const key of keys.filter((key) => !releases.has(key))) {
    const released = new Promise((release) => releases.set(key, release));
    navigator.locks.request(key, { mode: "shared" }, () => released);
  }
}

export const randomKey = () => `console-${crypto.getRandomValues(new Uint32Array(4)).join("-")}`;

export function beginTopUp({ imsi, version }, megabytes) {
  const topUp = { imsi, version, megabytes, key: randomKey(), paid_at: new Date().toISOString() };
  setUnanswered([...unanswered(), topUp]);
  return topUp;
}

// putAside makes a top-up a stray.
export const putAside = (topUp) => setUnanswered(without(unanswered(), [topUp]));

// unlist takes top-ups off the browser's list, and so no tab at this address sends them.
export const unlist = (topUps) => localStorage.setItem(storageKey, JSON.stringify(without(listed(localStorage), topUps)));

export function settleTopUp(topUp) {
  unlist([topUp]);
  setUnanswered(unanswered());
}

holdLocks();

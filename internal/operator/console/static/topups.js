// Top-ups that have had no answer. Each keeps its key, and the page itself sends it again until the home
// answers: after a reload too, and from another node's console. So whatever is typed is always a new payment.
// It does so only while the subscriber has the version that the page showed, or somebody may have entered the payment anew.
//
// The tab sends them under its own token only. The browser lists them as well, which outlasts the token and the tab.
// One that no tab is sending is a stray: the page shows it until somebody sends it or dismisses it.

const storageKey = "baton-top-ups";

const listed = (storage) => JSON.parse(storage.getItem(storageKey) ?? "[]");

const without = (topUps, others) => topUps.filter(({ key }) => !others.some((other) => other.key === key));

// unanswered returns those that this tab is sending, as {imsi, version, megabytes, key, paid_at}, oldest first.
export const unanswered = () => listed(sessionStorage);

export const strays = () => without(listed(localStorage), unanswered());

export function setUnanswered(topUps) {
  sessionStorage.setItem(storageKey, JSON.stringify(topUps));
  localStorage.setItem(storageKey, JSON.stringify([...strays(), ...topUps]));
}

export const randomKey = () => `console-${crypto.getRandomValues(new Uint32Array(4)).join("-")}`;

export function beginTopUp({ imsi, version }, megabytes) {
  const topUp = { imsi, version, megabytes, key: randomKey(), paid_at: new Date().toISOString() };
  setUnanswered([...unanswered(), topUp]);
  return topUp;
}

// putAside makes a top-up a stray.
export const putAside = (topUp) => setUnanswered(without(unanswered(), [topUp]));

export function settleTopUp(topUp) {
  for (const storage of [sessionStorage, localStorage]) storage.setItem(storageKey, JSON.stringify(without(listed(storage), [topUp])));
}

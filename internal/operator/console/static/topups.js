// Top-ups that have had no answer. Each keeps its key, and the page itself sends it again until the home
// answers: after a reload too, and from another node's console. So whatever is typed is always a new payment.

const storageKey = "baton-top-ups";

// unanswered returns them as {imsi, megabytes, key, paid_at}, oldest first.
export const unanswered = () => JSON.parse(sessionStorage.getItem(storageKey) ?? "[]");

export const setUnanswered = (topUps) => sessionStorage.setItem(storageKey, JSON.stringify(topUps));

export function beginTopUp(imsi, megabytes) {
  const topUp = { imsi, megabytes, key: `console-${crypto.getRandomValues(new Uint32Array(4)).join("-")}`, paid_at: new Date().toISOString() };
  setUnanswered([...unanswered(), topUp]);
  return topUp;
}

export const settleTopUp = ({ key }) => setUnanswered(unanswered().filter((other) => other.key !== key));

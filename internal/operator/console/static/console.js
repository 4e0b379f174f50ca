// Signs in, then keeps the page up to date.

import { call, dropToken, hasToken, openElsewhere, setToken, takeTokenFromAddress, takeTokenFromOpener } from "./api.js";
import { byId, html } from "./dom.js";
import { Fleet } from "./fleet.js";
import { drawMap } from "./map.js";
import { drawPanels, showHealth } from "./panels.js";
import { showStrays } from "./strays.js";
import { followOverview, refreshSubscribers, startSubscribers, stopSubscribers } from "./subscribers.js";

const main = document.querySelector("main");
const patienceMs = 4000; // a node answers within 1.5 s, whatever else is down
const mostOthers = 8;
const reasonKey = "baton-signed-out"; // why, for the page that follows the reload

let last; // the last overview, and when it was answered
let signedIn = false;

// signOut empties the page by itself, since the reload may wait long for the node.
function signOut(reason = "") {
  leave();
  sessionStorage.setItem(reasonKey, reason);
  location.reload();
}

function leave() {
  dropToken();
  signedIn = false;
  stopSubscribers();
  showStrays(null);
  main.hidden = byId("stale").hidden = byId("sign-out").hidden = byId("health").hidden = true;
  byId("who").textContent = "Signed out.";
}

function askForToken(reason) {
  dropToken();
  showStrays(null);
  byId("sign-in").hidden = false;
  byId("sign-in-error").textContent = reason;
  byId("token").select();
}

// everySecond repeats a step, never two at once, and rests while the tab is out of sight.
async function everySecond(step) {
  while (signedIn) {
    const rest = new Promise((resume) => setTimeout(resume, 1000));
    if (!document.hidden) await step().catch((error) => showHealth("bad", `The page has failed: ${error.message}`));
    await rest;
  }
}

async function refresh(fleet, who) {
  const at = performance.now() / 1000;
  let overview, status;
  try {
    [overview, status] = await Promise.all(["console/overview", "v1/status"].map((path) => call("GET", path, undefined, patienceMs)));
  } catch (error) {
    return signedIn && (error.status === 401 ? signOut(error.message) : showStale(fleet, error));
  }
  if (!signedIn) return;
  last = { overview, answered: new Date() };
  fleet.update(overview, status, at);
  followOverview(overview, fleet);
  byId("who").textContent = `network ${overview.network} · via ${overview.node} · ${who.name === who.role ? who.name : `${who.name} (${who.role})`}`;
  byId("stale").hidden = true;
  main.classList.remove("stale");
  drawMap(overview, fleet);
  drawPanels(overview, fleet);
}

// showStale says whose figures these are and how old, and offers the other nodes, those last known to be well first.
// Those of its own core come last of them, since what has silenced one may have taken the whole core.
function showStale(fleet, error) {
  const node = last?.overview.node ?? location.host;
  main.classList.add("stale");
  showHealth("bad", error.status ? `${node}: ${error.message}` : `No answer from ${node}`);
  if (!last || !byId("stale").hidden) return;
  const doubtful = ({ name }) => fleet.silentShards.includes(name.replace(/\.\d+$/, "")) || fleet.troubles.some(({ text }) => text === `${name} is down`);
  const coreOf = (name) => name.split(".")[0];
  const rank = (other) => 2 * doubtful(other) + (coreOf(other.name) === coreOf(node));
  byId("stale-text").textContent = `These figures are from ${last.answered.toLocaleTimeString("en-GB")}. The page goes on trying ${node}.`;
  byId("others").replaceChildren(...(last.overview.others ?? []).toSorted((a, b) => rank(a) - rank(b)).slice(0, mostOthers).map(({ name, url }) =>
    Object.assign(html("button", {}, `Open ${name}`), { onclick: () => openElsewhere(url, leave) })));
  byId("stale").hidden = false;
}

async function start(reason = "") {
  if (!hasToken()) return askForToken(reason || (sessionStorage.getItem(reasonKey) ?? ""));
  let who;
  try {
    who = await call("GET", "v1/whoami");
  } catch (error) {
    if (error.status === 401) return askForToken(error.message);
    if (error.status === 403) return askForToken("That token's role cannot use the console, which takes reader, billing, places or admin.");
    const trouble = error.status ? `${location.host} cannot check the token now (${error.status})` : `No answer from ${location.host}`;
    showHealth("bad", trouble);
    byId("sign-in-error").textContent = `${trouble}. The page goes on trying.`;
    return setTimeout(start, 1000);
  }
  if (signedIn) return;
  signedIn = true;
  byId("sign-in").hidden = true;
  byId("sign-out").hidden = main.hidden = false;
  const fleet = new Fleet();
  startSubscribers(who.role);
  everySecond(() => refresh(fleet, who));
  everySecond(async () => showStrays(who.role));
  everySecond(() => refreshSubscribers(byId("stale").hidden && !fleet.cores.some((core) => core.kind === "ground" && core.silent)));
}

byId("sign-out").onclick = () => signOut();
byId("token").addEventListener("input", () => (byId("sign-in-error").textContent = ""));
byId("sign-in").onsubmit = (event) => {
  event.preventDefault();
  setToken(byId("token").value.trim());
  start();
};
addEventListener("hashchange", () => takeTokenFromAddress().then((reason) => (reason ? signOut(reason) : location.reload())));
addEventListener("pageshow", ({ persisted }) => persisted && location.reload()); // Back may bring a page from before a sign-out
takeTokenFromAddress().then(start);
takeTokenFromOpener(start);

// Signs in, then keeps the page up to date.

import { call, dropToken, hasToken, setToken, takeTokenFromAddress } from "./api.js";
import { byId } from "./dom.js";
import { Fleet } from "./fleet.js";
import { drawMap } from "./map.js";
import { drawPanels, showHealth } from "./panels.js";
import { refreshSubscriber, startSubscribers } from "./subscribers.js";

const main = document.querySelector("main");

function signOut() {
  dropToken();
  location.reload();
}

function askForToken(reason) {
  dropToken();
  byId("sign-in").hidden = false;
  byId("sign-in-error").textContent = reason;
  byId("token").select();
}

// everySecond repeats a step, never two at once, and rests while the tab is out of sight.
async function everySecond(step) {
  for (;;) {
    const rest = new Promise((resume) => setTimeout(resume, 1000));
    if (!document.hidden) await step();
    await rest;
  }
}

async function refresh(fleet, who) {
  const at = performance.now() / 1000;
  try {
    const [overview, status] = await Promise.all([call("GET", "console/overview"), call("GET", "v1/status")]);
    fleet.update(overview, status, at);
    byId("who").textContent = `network ${overview.network} · ${who.name === who.role ? who.name : `${who.name} (${who.role})`}`;
    main.classList.remove("stale");
    drawMap(overview, fleet);
    drawPanels(overview, fleet);
  } catch (error) {
    if (error.status === 401) return signOut();
    main.classList.add("stale");
    showHealth("bad", `No answer from this node: ${error.message}`);
  }
}

async function start() {
  if (!hasToken()) return askForToken("");
  let who;
  try {
    who = await call("GET", "v1/whoami");
  } catch (error) {
    return askForToken(error.message);
  }
  byId("sign-in").hidden = true;
  byId("sign-out").hidden = main.hidden = false;
  const fleet = new Fleet();
  startSubscribers(who.role);
  everySecond(() => refresh(fleet, who));
  everySecond(refreshSubscriber);
}

byId("sign-out").onclick = signOut;
byId("sign-in").onsubmit = (event) => {
  event.preventDefault();
  setToken(byId("token").value.trim());
  start();
};
addEventListener("hashchange", () => takeTokenFromAddress() && location.reload());
takeTokenFromAddress();
start();

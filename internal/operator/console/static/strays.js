// The list of top-ups that had no answer when their token was dropped, or their tab closed.

import { byId, count, html, plural } from "./dom.js";
import { settleTopUp, setUnanswered, strays, unanswered } from "./topups.js";

let drawn; // what the list shows. It is left alone while that stays, so that a button keeps the focus.
let viewer = null; // the role of the token, or null if there is none

// showStrays offers to send them only to an administrator, and tells somebody with no token only how many there are.
export async function showStrays(role) {
  viewer = role;
  if (!role) byId("stray-list").replaceChildren();
  const topUps = await strays();
  const now = JSON.stringify([viewer, topUps]);
  if (now === drawn && byId("stray-list").hasChildNodes()) return;
  drawn = now;
  const total = html("li", {}, `${plural(topUps.length, "top-up")}. Sign in to see ${topUps.length === 1 ? "it" : "them"}.`);
  byId("stray-list").replaceChildren(...(viewer || topUps.length === 0 ? topUps.map(row) : [total]));
  byId("strays").hidden = topUps.length === 0;
}

function row(topUp) {
  const button = (label, act) => Object.assign(html("button", {}, label), {
    onclick: async ({ detail }) => {
      if (detail > 1) return; // the next row has moved under the pointer
      if ((await strays()).some(({ key }) => key === topUp.key)) act(); // another tab may have taken it up since it was drawn
      showStrays(viewer);
    },
  });
  const buttons = [button("Send", () => setUnanswered([...unanswered(), { ...topUp, version: undefined }])), button("Dismiss", () => settleTopUp(topUp))];
  return html("li", { class: "row" },
    html("span", {}, `${count(topUp.megabytes)} MB for ${topUp.imsi}, paid at ${topUp.paid_at}`), ...(viewer === "admin" ? buttons : []));
}

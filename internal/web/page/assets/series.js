// The metrics, jobs and labels that are largest, and those that grow fastest.
import { code, duration, el, fill, marked, table, tight, update } from "./dom.js";
import { onLink, read } from "./link.js";
import { linkedTenant } from "./tenant.js";
import { moment } from "./time.js";

/** @import {Count, Growth} from "./api.js" */

const signed = new Intl.NumberFormat("en", { signDisplay: "exceptZero" });

/** A count of all tenants has their metrics' stored names. @param {string} name */
function shownName(name) {
  const [, tenant, metric] = /^__tenant__\/([^/]+)\/(.*)$/s.exec(name) ?? [];
  return tenant ? marked(tenant, metric) : name;
}

/** @param {string} title @param {string} unit @param {Count[]} counts */
const ranking = (title, unit, counts) => table([title, unit, "Growth"],
  counts.map((c) => [code(shownName(c.name)), tight(c.count.toLocaleString("en")), tight(signed.format(c.growth))]), `${title}: none.`);

/** The gateway counts one tenant or all, so of several this takes the first. If the link names none, it is empty: all that the token opens. */
export function countedTenant() {
  const [first, ...others] = linkedTenant().split("|");
  return read("tenant") || others.length > 0 ? first : "";
}

/** @param {() => void} refresh */
export function startGrowth(refresh) {
  let counted = countedTenant();
  onLink(["tenant"], () => {
    if (counted === countedTenant()) return;
    counted = countedTenant();
    fill("series");
    refresh();
  });
}

/** @param {Growth} growth */
export function showGrowth({ time_ms, window_ms, metrics, jobs, labels }) {
  const row = (/** @type {"largest" | "growing"} */ order, /** @type {string} */ word) =>
    [ranking(`${word} metrics`, "Live series", metrics[order]), ranking(`${word} jobs`, "Live series", jobs[order]), ranking(`${word} labels`, "Values", labels[order])];
  const whose = countedTenant() ? ` for ${countedTenant()}` : "";
  const when = `Counted${whose} at ${moment(time_ms)}. Growth is over the ${duration(window_ms / 1000)} before. `;
  const ended = "Live series are the active ones, and those that have ended in the last 10 to 15 minutes.";
  update("series", el("p", "faint", when, ended),
    el("div", "rankings", ...row("largest", "Largest"), ...row("growing", "Fastest growing")));
}

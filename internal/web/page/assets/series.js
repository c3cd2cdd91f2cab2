// The metrics, jobs and labels that are largest, and those that grow fastest.
import { code, duration, el, fill, table, tight, update } from "./dom.js";
import { onLink } from "./link.js";
import { linkedTenant, ownTenants } from "./tenant.js";
import { moment } from "./time.js";

/** @import {Count, Growth} from "./api.js" */

const signed = new Intl.NumberFormat("en", { signDisplay: "exceptZero" });

/** @param {string} title @param {string} unit @param {Count[]} counts */
const ranking = (title, unit, counts) => table([title, unit, "Growth"],
  counts.map((c) => [code(c.name), tight(c.count.toLocaleString("en")), tight(signed.format(c.growth))]), `${title}: none.`);

/** The gateway counts one tenant or all, so of several this takes the first. It is empty for all that the token opens. */
export function countedTenant() {
  const [first, ...others] = linkedTenant().split("|");
  return first === ownTenants && others.length === 0 ? "" : first;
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
    [ranking(`${word} metrics`, "Series", metrics[order]), ranking(`${word} jobs`, "Series", jobs[order]), ranking(`${word} labels`, "Values", labels[order])];
  const whose = countedTenant() ? ` for ${countedTenant()}` : "";
  update("series", el("p", "faint", `Counted${whose} at ${moment(time_ms)}. Growth is over the ${duration(window_ms / 1000)} before.`),
    el("div", "rankings", ...row("largest", "Largest"), ...row("growing", "Fastest growing")));
}

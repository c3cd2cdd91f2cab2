// The metrics, jobs and labels that are largest, and those that grow fastest.
import { code, duration, el, table, tight, update } from "./dom.js";
import { moment } from "./time.js";

/** @import {Count, Growth} from "./api.js" */

const signed = new Intl.NumberFormat("en", { signDisplay: "exceptZero" });

/** @param {string} title @param {string} unit @param {Count[]} counts */
const ranking = (title, unit, counts) => table([title, unit, "Growth"],
  counts.map((c) => [code(c.name), tight(c.count.toLocaleString("en")), tight(signed.format(c.growth))]), `${title}: none.`);

/** @param {Growth} growth */
export function showGrowth({ time_ms, window_ms, metrics, jobs, labels }) {
  const row = (/** @type {"largest" | "growing"} */ order, /** @type {string} */ word) =>
    [ranking(`${word} metrics`, "Series", metrics[order]), ranking(`${word} jobs`, "Series", jobs[order]), ranking(`${word} labels`, "Values", labels[order])];
  update("series", el("p", "faint", `Counted at ${moment(time_ms)}. Growth is over the ${duration(window_ms / 1000)} before.`),
    el("div", "rankings", ...row("largest", "Largest"), ...row("growing", "Fastest growing")));
}

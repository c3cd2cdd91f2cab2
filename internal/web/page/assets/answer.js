// Asks as Grafana would, and says where each leaf of the answer came from.
import { getAnswer } from "./api.js";
import { code, compact, el, messageOf, table, tag, tight } from "./dom.js";
import { joinSeries } from "./lines.js";
import { gridOf, timesOf } from "./range.js";
import { summaryLink } from "./summaries.js";
import { moment } from "./time.js";

/** @import {Answer, Leaf} from "./api.js" */
/** @import {Grid, Range} from "./range.js" */

export const truncated = "results truncated due to limit";

// A grid may end this many seconds before its range. If it ends earlier, the range's end is asked for as one more point.
const mostLag = 15;
// These mean something else in a query for that point alone.
const dependsOnGrid = /\b(start|end|step|range)\s*\(/i;

/**
 * @param {{query: string, exact: string, limit: string}} form @param {string} tenant @param {Range} range
 * @param {number} chosenStep or 0 @param {AbortSignal} signal
 * @returns {Promise<Answer & {times?: number[]}>} with the times of its points, unless the range is an instant
 */
export async function ask(form, tenant, range, chosenStep, signal) {
  if (range.start === range.end) return getAnswer({ ...form, time: String(range.end) }, tenant, signal);
  const askOn = (/** @type {Grid} */ { start, end, step }) => getAnswer({ ...form, start: String(start), end: String(end), step: String(step) }, tenant, signal);
  const grid = gridOf(range, chosenStep);
  if (range.end - grid.end < mostLag || dependsOnGrid.test(form.query)) return { ...(await askOn(grid)), times: timesOf(grid) };

  const [answer, last] = await Promise.all([askOn(grid), askOn({ start: range.end, end: range.end, step: 1 }).catch(messageOf)]);
  const { data, warnings = [] } = answer, times = timesOf(grid);
  if (typeof last === "string") return { ...answer, times, warnings: [...warnings, `The graph ends at ${moment(grid.end * 1000)}: ${last}`] };
  if (data.resultType === "matrix" && last.data.resultType === "matrix") data.result = joinSeries(data.result, last.data.result);
  return { ...answer, times: [...times, range.end], warnings: [...new Set([...warnings, ...(last.warnings ?? [])])] };
}

/**
 * A leaf of raw samples ends in the step by which they are kept, such as `[30s]`, whatever the query's own window is.
 * @param {Leaf} leaf
 */
function leafName({ expr }) {
  const selector = expr.replace(/\[\w+\]$/, "");
  return selector === expr ? code(expr) : el("span", "", "samples of ", code(selector));
}

/** @param {Leaf} leaf */
function explanation({ expr, summary, coverage, reason = "", cached_steps }) {
  const covers = coverage ? `, which covers ${coverage.from > 0 ? moment(coverage.from) : "all"} to ${coverage.to > Date.now() ? "now" : moment(coverage.to)}` : "";
  const cached = cached_steps ? `; ${cached_steps} steps from the validated cache` : "";
  return summary ? el("span", "", summaryLink(`summary ${summary}`, String(summary)), covers + cached)
    : el("span", "", `${reason}${cached} `, summaryLink("find its summaries", expr));
}

/** @param {Leaf[]} leaves */
export const leavesTable = (leaves) => el("div", "leaves", table(["Leaf", "Path", "Why", "Shards", "Series", "Samples read"],
  leaves.map((l) => [leafName(l), tag(l.path), explanation(l), String(l.shards), tight(compact(l.series)), tight(compact(l.samples))]),
  "The query reads no series."));

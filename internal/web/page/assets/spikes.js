// Finds what lies between a graph's steps. A step takes only the last sample before it, so a spike of one sample is usually missed.
import { getAnswer, getSyntax } from "./api.js";
import { button, el, messageOf } from "./dom.js";
import { joinSeries, linesOf, nameOf } from "./lines.js";
import { quote, spellLabel } from "./promql.js";

/** @import {Series, Syntax} from "./api.js" */
/** @import {Line} from "./lines.js" */

/** @typedef {{query: string, tenant: string, limit: number, times: number[], lines: Line[], refresh: () => void}} Graph */
/** @typedef {(seconds: number) => string} Window the graph's query over so long a time, for a function such as max_over_time */

// A query that is no selector is evaluated at this step, in seconds.
const fineStep = 15;
// Beyond this many lines, even a selector's spikes wait for a click.
const mostLines = 200;

/** The window of a query that only selects one metric, such as `up{job="api"} offset 1h`. @param {Syntax} syntax @returns {Window | undefined} */
function rawWindow({ type, matchers = [], offset, timestamp, startOrEnd }) {
  const isOneMetric = matchers.some((m) => m.name === "__name__" && m.type === "=");
  const isPinned = typeof timestamp === "number" || Boolean(startOrEnd);
  if (type !== "vectorSelector" || !isOneMetric || isPinned) return undefined;
  const selector = `{${matchers.map((m) => `${spellLabel(m.name)}${m.type}${quote(m.value)}`).join(",")}}`;
  return (seconds) => `${selector}[${seconds}s]${offset ? ` offset ${offset}ms` : ""}`;
}

/** A function over time drops the metric's name. @param {Line} line */
const keyOf = ({ labels }) => nameOf({ ...labels, __name__: "" });

/** A function's result over the time from each step back to the step before. @param {string} func @param {Window} window @param {Graph} graph @param {AbortSignal} signal */
async function extremes(func, window, { tenant, limit, times }, signal) {
  /** It asks for the exact path, so that looking at a graph earns no summary. @param {number} start @param {number} end @param {number} step */
  async function askOn(start, end, step) {
    const form = { query: `${func}(${window(step)})`, start: String(start), end: String(end), step: String(step), exact: "true", limit: String(limit) };
    return /** @type {Series[]} */ ((await getAnswer(form, tenant, signal)).data.result);
  }
  const step = times[1] - times[0], [beforeLast, last] = times.slice(-2);
  const series = last - beforeLast === step ? await askOn(times[1], last, step)
    : joinSeries(...(await Promise.all([askOn(times[1], beforeLast, step), askOn(last, last, last - beforeLast)])));
  return new Map(linesOf(series, times).map((line) => [keyOf(line), line.values]));
}

/** @param {Line} line @param {Line["values"]} lows @param {Line["values"]} highs */
function addSpikes(line, lows, highs) {
  for (let i = 1; i < line.values.length; i++) {
    const low = lows[i] ?? NaN, high = highs[i] ?? NaN;
    if (!Number.isFinite(low) || !Number.isFinite(high)) continue;
    const ends = [line.values[i - 1] ?? NaN, line.values[i] ?? NaN].filter(Number.isFinite);
    if (low >= Math.min(...ends) && high <= Math.max(...ends)) continue;
    line.spikes.set(i, { low, high });
    if (!(line.min <= low)) line.min = low; // It may be NaN.
    if (!(line.max >= high)) line.max = high;
  }
}

/** @param {Graph} graph @param {Window} window @param {AbortSignal} signal @returns {Promise<string>} what it found */
async function search(graph, window, signal) {
  const { lines } = graph;
  const drawn = new Set(lines.map(keyOf));
  if (drawn.size < lines.length) throw new Error("some series differ only in their metric's name");
  const [lows, highs] = await Promise.all(["min_over_time", "max_over_time"].map((func) => extremes(func, window, graph, signal)));
  signal.throwIfAborted();
  for (const line of lines) addSpikes(line, lows.get(keyOf(line)) ?? [], highs.get(keyOf(line)) ?? []);
  const unseen = lines.filter((line) => !highs.has(keyOf(line))).length;
  const rest = unseen > 0 ? ` For ${unseen} of the series that is not known.` : "";
  const isInfinite = [...lows.values(), ...highs.values()].some((values) => values.includes(Infinity) || values.includes(-Infinity));
  const infinite = isInfinite ? " Some samples are infinite, and have no stroke." : "";
  const isCutOff = lines.length >= graph.limit; // The extremes may then be of other series.
  const undrawn = isCutOff ? 0 : [...highs.keys()].filter((key) => !drawn.has(key)).length;
  const missing = undrawn > 0 ? ` The graph lacks ${undrawn} series whose samples all lie between steps. Choose a shorter step.` : "";
  if (lines.every((line) => line.spikes.size === 0)) {
    return unseen === lines.length ? missing : `${infinite + missing || "No spike lies between the steps."}${rest}`;
  }
  graph.refresh();
  return `Upright strokes reach the extremes between steps.${infinite}${missing}${rest}`;
}

/**
 * Adds the spikes to a graph that is drawn already: a selector's at once, and any other query's on a click, since that takes a subquery.
 * @param {Graph} graph @param {AbortSignal} signal @returns {HTMLElement} which says how that stands
 */
export function spikesNote(graph, signal) {
  const note = el("span", "spikes"), step = graph.times[1] - graph.times[0];
  /** @param {unknown} err */
  const fail = (err) => note.replaceChildren(`Spikes between the steps may be missing: ${messageOf(err)}`);

  /** @param {Window} window */
  function look(window) {
    note.replaceChildren("Looking between the steps…");
    search(graph, window, signal).then((found) => note.replaceChildren(found), fail);
  }

  getSyntax(graph.query, signal).then((syntax) => {
    const raw = rawWindow(syntax);
    if (raw && graph.lines.length <= mostLines) return look(raw);
    const window = raw ?? ((seconds) => `(${graph.query}\n)[${seconds}s:${fineStep}s]`); // The query may end in a comment.
    if (raw || step > fineStep) note.replaceChildren(button("Look for spikes between the steps", "spikes", () => look(window)));
  }, fail);
  return note;
}

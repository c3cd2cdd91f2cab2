// Completes metrics, labels and values from the gateway's look-ups.
// The library's own client would ask for all values of all time, and ignore the selector's other matchers.
import { getMetadata, getNames } from "./api.js";
import { fill, messageOf } from "./dom.js";
import { EqlRegex, Neq, NeqRegex, newCompleteStrategy } from "./lib/codemirror.js";

/** @import {CompletionContext, CompletionResult, PrometheusClient} from "./lib/codemirror.js" */
/** @import {Range} from "./range.js" */

const maxNames = 10_000, keepMs = 15_000, leastSeconds = 3600;
const operators = { [EqlRegex]: "=~", [Neq]: "!=", [NeqRegex]: "!~" };
const plainMetric = /^[a-z_:][\w:]*$/i, plainLabel = /^[a-z_]\w*$/i;
const quote = JSON.stringify;

/**
 * Lets the keystrokes of a few seconds share one request.
 * @template T @param {(key: string) => Promise<T>} get
 */
function cached(get) {
  /** @type {Map<string, Promise<T>>} */
  const replies = new Map();
  return (/** @type {string} */ key) => {
    let reply = replies.get(key);
    if (!reply) {
      reply = get(key);
      replies.set(key, reply);
      const forget = () => replies.delete(key);
      reply.then(() => setTimeout(forget, keepMs), forget);
    }
    return reply;
  };
}

const names = cached(getNames), metadata = cached(getMetadata);

/** @param {string} route @param {string[]} matchers @param {Range} range */
function lookUp(route, matchers, range) {
  const start = Math.floor(Math.min(range.start, range.end - leastSeconds) / 60) * 60, end = Math.ceil(range.end / 60) * 60 + 60;
  const form = new URLSearchParams({ start: String(start), end: String(end), limit: String(maxNames) });
  if (matchers.length > 0) form.set("match[]", `{${matchers.join(",")}}`);
  return names(`${route}?${form}`);
}

/** @param {string} [metric] */
const metricMatcher = (metric) => (metric ? [`__name__=${quote(metric)}`] : []);

/** The look-ups of one completion. @implements {PrometheusClient} */
class Client {
  /** What to insert for each metric and label found, which may need quotes. @type {Map<string, string>} */
  spellings = new Map();
  /** Whether the gateway filtered by the word, so that another word needs another look-up. */
  narrowed = false;
  failure = "";

  /** @param {Range} range @param {string} word before the cursor */
  constructor(range, word) {
    this.range = range;
    this.word = word;
  }

  /** @param {string} route @param {string[]} matchers */
  async find(route, matchers) {
    try {
      return await lookUp(route, matchers, this.range);
    } catch (err) {
      this.failure = `Names cannot be completed: ${messageOf(err)}`;
      return [];
    }
  }

  /** @type {PrometheusClient["labelValues"]} */
  async labelValues(label, metric, others = []) {
    const route = `label/${encodeURIComponent(label)}/values`;
    const complete = others.filter((m) => m.name !== label && m.value !== "");
    const matchers = [...metricMatcher(metric), ...complete.map((m) => `${quote(m.name)}${operators[m.type] ?? "="}"${m.value}"`)];
    if (!metric && matchers.length > 0) matchers.push(`${quote(label)}!=""`); // A selector of only negative matchers is refused.
    const values = await this.find(route, matchers);
    this.narrowed = values.length === maxNames;
    return this.narrowed && this.word ? this.find(route, [...matchers, `${quote(label)}=~".*${this.word}.*"`]) : values;
  }

  async metricNames() {
    const found = await this.labelValues("__name__");
    for (const name of found) this.spellings.set(name, plainMetric.test(name) ? name : `{${quote(name)}}`);
    return found;
  }

  /** @param {string} [metric] */
  async labelNames(metric) {
    const found = (await this.find("labels", metricMatcher(metric))).filter((name) => !metric || name !== "__name__");
    for (const name of found) this.spellings.set(name, plainLabel.test(name) ? name : quote(name));
    return found;
  }

  metricMetadata = () => metadata("").catch(() => ({})); // Names are of use without their help texts.
  // Completion calls neither of these.
  series = async () => [];
  flags = async () => ({});
}

/** @param {CompletionContext} context @param {Range} range @returns {Promise<CompletionResult | null>} */
export async function complete(context, range) {
  const client = new Client(range, context.matchBefore(/\w[\w:./-]*/)?.text ?? "");
  const result = await newCompleteStrategy({ remote: client }).promQL(context);
  fill("completion-failure", client.failure);
  if (!result) return null;
  // An empty box lists only metrics, for a reader who knows none.
  const offered = context.state.doc.length === 0 ? result.options.filter((o) => client.spellings.has(o.label)) : result.options;
  const options = offered.map((o) => (client.spellings.has(o.label) ? { ...o, apply: client.spellings.get(o.label) } : o));
  return { ...result, options, validFor: client.narrowed ? undefined : result.validFor };
}

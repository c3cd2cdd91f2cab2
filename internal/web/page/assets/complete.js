// Completes metrics, labels and values from the gateway's look-ups.
// The library's own client would ask for all values of all time, and ignore the selector's other matchers.
import { fill, messageOf } from "./dom.js";
import { EqlRegex, Neq, NeqRegex, newCompleteStrategy } from "./lib/codemirror.js";
import { findLabels, findMetadata, findValues } from "./lookup.js";
import { equal, escapeWithin, quote, selectorOf, spellLabel } from "./promql.js";

/** @import {CompletionContext, CompletionResult, PrometheusClient} from "./lib/codemirror.js" */
/** @import {Scope} from "./lookup.js" */

const maxNames = 10_000;
const operators = { [EqlRegex]: "=~", [Neq]: "!=", [NeqRegex]: "!~" };

/** @param {string} [metric] */
const metricMatcher = (metric) => (metric ? [equal("__name__", metric)] : []);

/** The look-ups of one completion. @implements {PrometheusClient} */
class Client {
  /** What to insert for each metric and label found, which may need quotes. @type {Map<string, string>} */
  spellings = new Map();
  /** @type {Set<string>} */
  values = new Set();
  /** Whether the gateway filtered by the word, so that another word needs another look-up. */
  narrowed = false;
  failure = "";

  /** @param {Scope} scope @param {string} word before the cursor */
  constructor(scope, word) {
    this.scope = scope;
    this.word = word;
  }

  /** @param {unknown} err @returns {string[]} */
  fail(err) {
    this.failure = `Names cannot be completed: ${messageOf(err)}`;
    return [];
  }

  /** @type {PrometheusClient["labelValues"]} */
  async labelValues(label, metric, others = []) {
    const complete = others.filter((m) => m.name !== label && m.value !== "");
    const matchers = [...metricMatcher(metric), ...complete.map((m) => `${quote(m.name)}${operators[m.type] ?? "="}"${m.value}"`)];
    try {
      const { values, many } = await findValues(this.scope, label, matchers, this.word, maxNames);
      this.narrowed = many;
      this.values = new Set(values);
      return values;
    } catch (err) {
      return this.fail(err);
    }
  }

  async metricNames() {
    const found = await this.labelValues("__name__");
    for (const name of found) this.spellings.set(name, selectorOf(name, []));
    return found;
  }

  /** @param {string} [metric] */
  async labelNames(metric) {
    const all = await findLabels(this.scope, metricMatcher(metric)).catch((err) => this.fail(err));
    const found = all.filter((name) => !metric || name !== "__name__");
    for (const name of found) this.spellings.set(name, spellLabel(name));
    return found;
  }

  metricMetadata = () => findMetadata(this.scope, "");
  // Completion calls neither of these.
  series = async () => [];
  flags = async () => ({});
}

/** @param {CompletionContext} context @param {Scope} scope @returns {Promise<CompletionResult | null>} */
export async function complete(context, scope) {
  const client = new Client(scope, context.matchBefore(/\w[\w:./-]*/)?.text ?? "");
  const result = await newCompleteStrategy({ remote: client }).promQL(context);
  fill("completion-failure", client.failure);
  if (!result) return null;
  // An empty box lists only metrics, for a reader who knows none.
  const offered = context.state.doc.length === 0 ? result.options.filter((o) => client.spellings.has(o.label)) : result.options;
  // A value goes between the reader's quotes, which its own quotes and backslashes must not end.
  const opening = context.state.sliceDoc(result.from - 1, result.from);
  const options = offered.map((o) => {
    if (client.values.has(o.label) && (opening === '"' || opening === "'")) return { ...o, apply: escapeWithin(opening, o.label) };
    return client.spellings.has(o.label) ? { ...o, apply: client.spellings.get(o.label) } : o;
  });
  return { ...result, options, validFor: client.narrowed ? undefined : result.validFor };
}

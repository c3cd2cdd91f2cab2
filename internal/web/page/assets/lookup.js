// Looks up metrics, labels and values, for completion and for browsing.
import { getMetadata, getNames } from "./api.js";
import { containing, spellLabel } from "./promql.js";

/** @typedef {{tenant: string, start: number, end: number}} Scope whose names to look for, and when, in seconds */

const keepMs = 15_000, leastSeconds = 3600, mostLabels = 10_000;

/**
 * Lets the keystrokes of a few seconds share one request.
 * @template T @param {(path: string, tenant: string) => Promise<T>} get
 */
function cached(get) {
  /** @type {Map<string, Promise<T>>} */
  const replies = new Map();
  return (/** @type {string} */ path, /** @type {string} */ tenant) => {
    const key = JSON.stringify([path, tenant]);
    let reply = replies.get(key);
    if (!reply) {
      reply = get(path, tenant);
      replies.set(key, reply);
      const forget = () => replies.delete(key);
      reply.then(() => setTimeout(forget, keepMs), forget);
    }
    return reply;
  };
}

const names = cached(getNames), metadata = cached(getMetadata);

/** @param {Scope} scope @param {string} route @param {string[]} matchers @param {number} limit */
function lookUp(scope, route, matchers, limit) {
  const start = Math.floor(Math.min(scope.start, scope.end - leastSeconds) / 60) * 60, end = Math.ceil(scope.end / 60) * 60 + 60;
  const form = new URLSearchParams({ start: String(start), end: String(end), limit: String(limit) });
  if (matchers.length > 0) form.set("match[]", `{${matchers.join(",")}}`);
  return names(`${route}?${form}`, scope.tenant);
}

/** @param {Scope} scope @param {string[]} matchers */
export const findLabels = (scope, matchers) => lookUp(scope, "labels", matchers, mostLabels);

/** A name in a path, in Prometheus' escaping: "a/b" would be another route, and ".." none. @param {string} label */
const inPath = (label) => (/^(?!U__)\w+$/.test(label) ? label
  : `U__${label.replace(/^\d|[^a-zA-Z\d]/gu, (c) => (c === "_" ? "__" : `_${c.codePointAt(0)?.toString(16)}_`))}`);

/**
 * Gives all of a label's values. If those are too many, it has the gateway keep only the values with a text in them.
 * @param {Scope} scope @param {string} label @param {string[]} matchers @param {string} text @param {number} limit
 */
export async function findValues(scope, label, matchers, text, limit) {
  const route = `label/${inPath(label)}/values`;
  const selector = matchers.length > 0 ? [...matchers, `${spellLabel(label)}!=""`] : []; // One of only negative matchers is refused.
  const all = await lookUp(scope, route, selector, limit), many = all.length === limit;
  return { many, values: many && text ? await lookUp(scope, route, [...selector, containing(label, text)], limit) : all };
}

/** Names are of use without their help texts, so this does not fail. @param {Scope} scope @param {string} metric or "" for all */
export const findMetadata = (scope, metric) =>
  metadata(`metadata?${new URLSearchParams({ limit_per_metric: "1", metric })}`, scope.tenant).catch(() => /** @type {Awaited<ReturnType<typeof getMetadata>>} */ ({}));

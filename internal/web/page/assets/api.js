// The gateway's JSON, as far as the page reads it.

/**
 * @typedef {{id: string, role: string, state: string, address: string, zone?: string, plan_version: number | null,
 *   plan_version_remembered?: boolean, shards: number, series: number}} Member
 * @typedef {{leader: string, note?: string, plan_version: number, copies: number, members: Member[],
 *   shards: {in_sync?: string[], series: number}[]}} Cluster
 * @typedef {{id: number, expr: string, state: string, pinned: boolean, since_version: number, window_text: string,
 *   coverage: {state: string, fraction: number}, bytes: number, cores: number, hits: number,
 *   samples_saved_per_second: number, dashboards: string[]}} Summary
 * @typedef {{version: number, time_ms: number, reason?: string, counts: Record<string, number>,
 *   changes: {kind: string, id: number, expr: string, reason: string}[]}} Version
 * @typedef {{version: number, frozen: boolean, measured: boolean, total_summaries: number, summaries: Summary[], history: Version[],
 *   budget: {full: boolean, bytes: number, used_bytes: number},
 *   misses: {expr: string, window_text: string, misses: number, why: string}[]}} Plan
 * @typedef {{metric: Record<string, string>, value?: [number, string], values?: [number, string][],
 *   histogram?: [number, {count: string}], histograms?: [number, {count: string}][]}} Series
 * @typedef {{expr: string, path: string, summary?: number, reason?: string, coverage?: {from: number, to: number},
 *   shards: number, series: number, samples: number, cached_steps?: number}} Leaf
 * @typedef {{warnings?: string[], infos?: string[], tidemark: {plan_version: number, path: string, leaves: Leaf[]},
 *   data: {resultType: "matrix" | "vector", result: Series[]} | {resultType: "scalar" | "string", result: [number, string]}}} Answer
 */

/**
 * @param {string} path under api/v1/, relative so that the page works behind a proxy's prefix
 * @param {RequestInit} [init]
 * @returns {Promise<unknown>}
 */
async function call(path, init) {
  // location.origin leaves out a user and password, which fetch would refuse.
  const response = await fetch(new URL(`api/v1/${path}`, location.origin + location.pathname), init);
  if (response.ok) return response.json();
  const failure = await response.json().catch(() => ({}));
  throw new Error(failure.error ?? `${response.status} ${response.statusText}`);
}

export const getCluster = async () => /** @type {Cluster} */ (await call("cluster"));

export const getPlan = async () => /** @type {Plan} */ (await call("plan?limit=1000"));

/** @param {Record<string, string>} form @param {AbortSignal} signal */
export const getAnswer = async (form, signal) =>
  /** @type {Answer} */ (await call(form.step ? "query_range" : "query", { method: "POST", body: new URLSearchParams(form), signal }));

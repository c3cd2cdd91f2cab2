// The gateway's JSON, as far as the page reads it.

/**
 * @typedef {{id: string, role: string, state: string, address: string, zone?: string, plan_version: number | null,
 *   plan_version_remembered?: boolean, started_ms?: number, after_crash?: boolean,
 *   shards: number, series: number, troubles?: string[], notices?: string[]}} Member
 * @typedef {{leader: string, note?: string, waits?: string[], plan_version: number, copies: number, members: Member[],
 *   counting?: boolean, shards: {in_sync?: string[], series: number}[]}} Cluster
 * @typedef {{id: number, tenant?: string, expr: string, state: string, pinned: boolean, since_version: number, window_text: string,
 *   coverage: {state: string, fraction: number, from_ms: number, to_ms: number}, bytes: number, cores: number, hits: number,
 *   samples_saved_per_second: number, dashboards: string[]}} Summary
 * @typedef {{version: number, time_ms: number, reason?: string, counts: Record<string, number>,
 *   changes: {kind: string, id: number, expr: string, reason: string}[]}} Version
 * @typedef {{version: number, frozen: boolean, measured: boolean, surveyed?: boolean, total_summaries: number, found_summaries: number,
 *   summaries: Summary[], history: Version[], budget: {full: boolean, bytes: number, used_bytes: number},
 *   misses: {expr: string, window_text: string, misses: number, why: string}[]}} Plan
 * @typedef {{metric: Record<string, string>, value?: [number, string], values?: [number, string][],
 *   histogram?: [number, {count: string, sum: string}], histograms?: [number, {count: string, sum: string}][]}} Series
 * @typedef {{expr: string, path: string, summary?: number, reason?: string, coverage?: {from: number, to: number},
 *   shards: number, series: number, samples: number, cached_steps?: number}} Leaf
 * @typedef {{warnings?: string[], infos?: string[], tidemark: {plan_version: number, path: string, leaves: Leaf[]},
 *   data: {resultType: "matrix" | "vector", result: Series[]} | {resultType: "scalar" | "string", result: [number, string]}}} Answer
 * @typedef {{name: string, count: number, growth: number}} Count
 * @typedef {{largest: Count[], growing: Count[]}} Ranking
 * @typedef {{time_ms: number, window_ms: number, metrics: Ranking, jobs: Ranking, labels: Ranking}} Growth
 * @typedef {{id: string, tenant?: string, gateway: string, route: string, query: string, dashboard: string, rule: boolean, client: string, range_ms: number,
 *   step_ms: number, began_ms: number, seconds: number, bytes: number, path?: string, series: number, samples: number, error?: string}} Query
 * @typedef {{total_running: number, running: Query[], recent: (Query & {runs: number, total_seconds: number, total_work_seconds: number})[],
 *   silent_gateways: string[]}} Queries
 * @typedef {{labels: Record<string, string>, annotations: Record<string, string>, state: string, activeAt: string, value: string,
 *   tenant?: string}} Alert
 * @typedef {{namespace: string, group: string, name: string, query: string, health: string, state?: string, lastError?: string,
 *   unrepaired?: string, lastEvaluation: string, evaluationTime: number, tenant?: string}} Rule
 * @typedef {{total_rules: number, failing: number, firing: number, pending: number, rules: Rule[], alerts: Alert[]}} Rules
 * @typedef {{name: string, series: number, bytes: number, samples_per_second: number, queries_per_second: number,
 *   query_seconds_per_second: number, above_quota?: boolean, refusals?: {quota: string, at_ms: number, why: string}[],
 *   drops?: {selector: string, dropped_samples: number, last_dropped_ms?: number}[], blocked_queries?: string[],
 *   quota: {series?: number, samples_per_second?: number, retention_ms?: number}}} Tenant
 * @typedef {{type: string, matchers?: Matcher[], offset?: number, timestamp?: number | null, startOrEnd?: string | null}} Syntax
 * @typedef {{name: string, type: string, value: string}} Matcher
 */

/** The token does not open a route. */
export class Forbidden extends Error {}

const lookUpMs = 10_000;

/**
 * fetch refuses a header that is not ASCII as if the gateway were down. With "?" in its place, the gateway says what a name may be.
 * @param {string} tenant @returns {Record<string, string>}
 */
const headersFor = (tenant) => (tenant ? { "X-Scope-OrgID": tenant.replace(/[^ -~]/g, "?") } : {});

/**
 * @param {string} path under api/v1/, relative so that the page works behind a proxy's prefix
 * @param {RequestInit} [init]
 * @returns {Promise<unknown>}
 */
async function call(path, init) {
  // location.origin leaves out a user and password, which fetch would refuse.
  const url = new URL(`api/v1/${path}`, location.origin + location.pathname);
  // A proxy may replace the header. The gateway then refuses, rather than answer for another tenant.
  const tenant = new Headers(init?.headers).get("X-Scope-OrgID");
  if (tenant) url.searchParams.set("meant_tenants", tenant);
  const response = await fetch(url, init).catch((err) => {
    throw err instanceof TypeError ? new Error("The gateway does not answer.") : err;
  });
  if (response.ok) return response.json();
  const failure = await response.json().catch(() => ({}));
  const message = failure.error ?? `${response.status} ${response.statusText}`;
  throw failure.errorType === "forbidden" ? new Forbidden(message) : new Error(message);
}

/** @param {AbortSignal} signal */
export const getCluster = async (signal) => /** @type {Cluster} */ (await call("cluster", { signal }));

/** @param {Record<string, string>} selection @param {AbortSignal} signal */
export const getPlan = async (selection, signal) => /** @type {Plan} */ (await call(`plan?all_tenants=true&${new URLSearchParams(selection)}`, { signal }));

/** @param {number} version @param {number} offset @param {number} limit */
export const getChanges = async (version, offset, limit) =>
  /** @type {Version & {known: number}} */ (await call(`plan/changes?all_tenants=true&version=${version}&offset=${offset}&limit=${limit}`));

/** @param {string} tenant empty for all that the token opens @param {AbortSignal} signal */
export const getGrowth = async (tenant, signal) =>
  /** @type {{data: {tidemark: Growth}}} */ (await call("status/tsdb?all_tenants=true", { headers: headersFor(tenant), signal })).data.tidemark;

/** @param {string} path @param {string} tenant */
const lookUp = (path, tenant) => call(path, { headers: headersFor(tenant), signal: AbortSignal.timeout(lookUpMs) });

/** @param {string} path of a look-up of labels or values @param {string} tenant */
export const getNames = async (path, tenant) => /** @type {{data: string[]}} */ (await lookUp(path, tenant)).data;

/** @param {string} path of a look-up of metadata @param {string} tenant */
export const getMetadata = async (path, tenant) => /** @type {{data: Record<string, {type: string, help: string}[]>}} */ (await lookUp(path, tenant)).data;

/** @param {string} query @param {AbortSignal} signal */
export const getSyntax = async (query, signal) =>
  /** @type {{data: Syntax}} */ (await call("parse_query", { method: "POST", body: new URLSearchParams({ query }), signal })).data;

/** @param {string} sort @param {AbortSignal} signal */
export const getQueries = async (sort, signal) => /** @type {Queries} */ (await call(`queries?all_tenants=true&sort=${sort}`, { signal }));

/** @param {AbortSignal} signal */
export const getTenants = async (signal) =>
  /** @type {{tenants: Tenant[], default_quota?: Tenant["quota"]}} */ (await call("tenants?all_tenants=true", { signal }));

/** @param {string} search @param {AbortSignal} signal */
export const getRules = async (search, signal) => /** @type {{data: Rules}} */ (await call(`status/rules?all_tenants=true&${new URLSearchParams({ search })}`, { signal })).data;

/** A token replaces the one that the browser holds, and a wrong one then opens no dialog. @param {string} id @param {string} token */
export const cancelQuery = (id, token) => call("admin/queries/cancel?all_tenants=true", {
  method: "POST", body: new URLSearchParams({ id }), ...(token && { headers: { Authorization: `Bearer ${token}` }, credentials: "omit" }),
});

/** @param {Record<string, string>} form @param {string} tenant @param {AbortSignal} signal */
export const getAnswer = async (form, tenant, signal) => /** @type {Answer} */ (await call(form.step ? "query_range" : "query", {
  method: "POST", body: new URLSearchParams(form), headers: headersFor(tenant), signal,
}));

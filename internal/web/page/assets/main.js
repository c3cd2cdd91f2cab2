// Puts the page together.
import { Forbidden, getCluster, getGrowth, getPlan, getQueries, getRules, getTenants } from "./api.js";
import { byId, bytes, compact, el, update } from "./dom.js";
import { showFleet } from "./fleet.js";
import { showHealth } from "./health.js";
import { showMisses, showVersions } from "./plan.js";
import { poll } from "./poll.js";
import { showQueries } from "./queries.js";
import { startQueryBox } from "./query.js";
import { ruleSearch, showRules, startRules } from "./rules.js";
import { showGrowth } from "./series.js";
import { selection, showSummaries, startSummaries } from "./summaries.js";
import { showTenants } from "./tenants.js";

/** @import {Cluster, Plan} from "./api.js" */

/** @type {Cluster | undefined} */
let cluster;
/** @type {Plan | undefined} */
let plan;
let isTenants = false;

function showOverview() {
  if (cluster) showHealth(cluster, plan);
  const figures = {
    "plan version": plan ? String(plan.version) : "?",
    "live series": cluster?.leader && !cluster.counting ? compact(cluster.shards.reduce((sum, s) => sum + s.series, 0)) : "?",
    "summaries": plan ? compact(plan.total_summaries) : "?",
    "summary memory": plan?.measured || plan?.surveyed ? `${bytes(plan.budget.used_bytes)} of ${bytes(plan.budget.bytes)}` : "?",
  };
  const shown = isTenants ? { "plan version": figures["plan version"], summaries: figures.summaries } : figures; // The others are the whole cluster's.
  update("figures", ...Object.entries(shown).map(([name, value]) => el("div", "", el("dt", "", name), el("dd", "", value))));
}

/** The fleet is for operators, so a tenant's page goes without it. @param {AbortSignal} signal */
const getClusterIfAllowed = (signal) => getCluster(signal).catch((err) => (err instanceof Forbidden ? null : Promise.reject(err)));

poll({ name: "the fleet", panels: ["health", "fleet"], everyMs: 2000, patienceMs: 3000 }, getClusterIfAllowed, (data) => {
  byId("fleet", HTMLElement).closest("section")?.toggleAttribute("hidden", !data);
  byId("health", HTMLElement).hidden = !data;
  isTenants = !data;
  if (data) showFleet((cluster = data));
  showOverview();
});
const planPart = { name: "the plan", panels: ["summaries", "versions", "misses"], everyMs: 3000, patienceMs: 4000 };
startSummaries(poll(planPart, (signal) => getPlan(selection(), signal), (data) => {
  showSummaries((plan = data));
  showVersions(data);
  showMisses(data);
  showOverview();
}));
poll({ name: "the queries", panels: ["running", "costly"], everyMs: 2000, patienceMs: 3000 }, getQueries, showQueries);
const rulesPart = { name: "the rules", panels: ["alerts", "rules"], everyMs: 5000, patienceMs: 5000 };
startRules(poll(rulesPart, (signal) => getRules(ruleSearch(), signal), showRules));
poll({ name: "the series", panels: ["series"], everyMs: 60_000, patienceMs: 15_000 }, getGrowth, showGrowth);
poll({ name: "the tenants", panels: ["tenants"], everyMs: 30_000, patienceMs: 15_000 }, getTenants, showTenants);
startQueryBox();

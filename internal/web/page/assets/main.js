// Keeps the page up to date while it is visible.
import { getCluster, getPlan } from "./api.js";
import { byId, bytes, compact, el, fill } from "./dom.js";
import { showFleet } from "./fleet.js";
import { showPlan, showSummaries } from "./plan.js";
import { startQueryBox } from "./query.js";

/** @import {Cluster, Plan} from "./api.js" */

const refreshMs = 3000;
/** @type {Plan | undefined} */
let latest;

/** @param {Cluster} cluster @param {Plan} plan */
function showFigures(cluster, plan) {
  const figures = {
    "plan version": String(plan.version),
    "live series": cluster.leader ? compact(cluster.shards.reduce((sum, s) => sum + s.series, 0)) : "?",
    "summaries": compact(plan.total_summaries),
    "summary memory": plan.measured ? `${bytes(plan.budget.used_bytes)} of ${bytes(plan.budget.bytes)}` : "?",
  };
  fill("figures", ...Object.entries(figures).map(([name, value]) => el("div", "", el("dt", "", name), el("dd", "", value))));
}

/** @param {Cluster} cluster @param {Plan} plan */
function notices(cluster, plan) {
  const live = new Set(cluster.members.filter((m) => m.state !== "down").map((m) => m.id));
  const short = cluster.shards.filter((s) => (s.in_sync ?? []).filter((id) => live.has(id)).length < cluster.copies).length;
  return [
    cluster.note,
    short > 0 && `${short} of ${cluster.shards.length} shards have fewer than ${cluster.copies} live copies in sync.`,
    cluster.copies < 3 && "With fewer than three nodes, the cluster does not survive the loss of one.",
    plan.budget.full && "The summary budget is full, so some repeated queries stay on the exact path. Raise the nodes' --memory, or add nodes.",
    plan.frozen && "An operator has frozen the plan.",
  ].filter((text) => typeof text === "string");
}

async function refresh() {
  try {
    if (document.hidden && latest) return;
    const [cluster, plan] = await Promise.all([getCluster(), getPlan()]);
    latest = plan;
    fill("notices", ...notices(cluster, plan).map((text) => el("p", "notice", text)));
    showFigures(cluster, plan);
    showFleet(cluster);
    // Redrawing would drop the text that the reader is selecting.
    if (getSelection()?.isCollapsed ?? true) showPlan(plan);
  } catch (err) {
    fill("notices", el("p", "notice", `This page is out of date: ${err instanceof Error ? err.message : err}`));
  } finally {
    setTimeout(refresh, refreshMs);
  }
}

byId("filter", HTMLInputElement).addEventListener("input", () => latest && showSummaries(latest));
startQueryBox();
void refresh();

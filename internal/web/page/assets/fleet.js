// The fleet as a grid: one cell per member, showing its plan version and coloured by how it stands.
import { compact, el, update } from "./dom.js";
import { moment } from "./time.js";

/** @import {Cluster, Member} from "./api.js" */

const meanings = { current: "on the newest plan", behind: "on an older plan", unknown: "on an unknown plan", leaving: "leaving", crashed: "back after a crash", down: "down" };
const crashShownMs = 15 * 60_000;

/** @param {Member} m */
export const crashedLately = (m) => m.state !== "down" && m.after_crash === true && Date.now() - (m.started_ms ?? 0) < crashShownMs;

/** @param {Member} m @param {number} newest @returns {keyof typeof meanings} */
function standing(m, newest) {
  if (m.state === "down" || m.state === "leaving") return m.state;
  if (crashedLately(m)) return "crashed";
  if (m.plan_version === newest) return "current";
  return m.plan_version === null || m.plan_version_remembered ? "unknown" : "behind";
}

/** @param {Cluster} cluster */
export function showFleet({ members, plan_version }) {
  const newest = Math.max(plan_version, ...members.map((m) => m.plan_version ?? 0));
  const cell = (/** @type {Member} */ m) => {
    const stands = standing(m, newest);
    const e = el("div", `cell ${stands}`, el("span", "", stands === "down" ? "×" : stands === "unknown" ? "?" : String(m.plan_version ?? "?")));
    e.title = `${m.id} at ${m.address}${m.zone ? ` in ${m.zone}` : ""}: ${m.state}, plan ${m.plan_version ?? "unknown"}${m.plan_version_remembered ? " when last heard" : ""}, ${m.shards} shards, ${compact(m.series)} series`;
    if (m.started_ms) e.title += `, started ${moment(m.started_ms)}${m.after_crash ? " after a crash" : ""}`;
    return e;
  };
  const roles = ["controller", "gateway", "node"].map((role) => {
    const own = members.filter((m) => m.role === role).sort((a, b) => a.id.localeCompare(b.id, "en", { numeric: true }));
    return el("div", "", el("span", "faint", `${own.length} ${role}${own.length === 1 ? "" : "s"}`), el("div", "cells", ...own.map(cell)));
  });
  const legend = Object.entries(meanings).map(([key, meaning]) =>
    el("span", "", el("span", `swatch ${key}`), `${members.filter((m) => standing(m, newest) === key).length} ${meaning}`));
  update("fleet", el("div", "roles", ...roles), el("p", "legend", ...legend));
}

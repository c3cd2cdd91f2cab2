// Times as the reader wants them: in the browser's zone, or in UTC if the link says so.
import { byId } from "./dom.js";
import { go, onLink, read } from "./link.js";

export const inUTC = () => read("tz") === "utc";

/** Minutes east of UTC. @param {number} ms */
const localOffset = (ms) => -new Date(ms).getTimezoneOffset();

/** @param {number} ms */
const offset = (ms) => (inUTC() ? 0 : localOffset(ms));

/** Such as UTC, UTC-8 or UTC+5:30. @param {number} minutes */
function zoneName(minutes) {
  if (minutes === 0) return "UTC";
  const hours = Math.floor(Math.abs(minutes) / 60), rest = Math.abs(minutes) % 60;
  return `UTC${minutes < 0 ? "-" : "+"}${hours}${rest ? `:${rest}` : ""}`;
}

/** Such as 2027-01-31 23:59:59. @param {number} ms */
export const wallClock = (ms) => new Date(ms + 60_000 * offset(ms)).toISOString().slice(0, 19).replace("T", " ");

/** Undoes wallClock. @param {string} text of a datetime-local field */
export const parseWallClock = (text) => Date.parse(inUTC() ? `${text}Z` : text);

/** Such as 2027-01-31 23:59:59 UTC+1. @param {number} ms */
export const moment = (ms) => `${wallClock(ms)} ${zoneName(offset(ms))}`;

export function startZoneChoice() {
  const choice = byId("zone", HTMLSelectElement);
  const follow = () => (choice.value = inUTC() ? "utc" : "");
  choice.options[0].text = `Local time (${zoneName(localOffset(Date.now()))})`;
  choice.addEventListener("change", () => go({ tz: choice.value }));
  onLink(["tz"], follow);
  follow();
}

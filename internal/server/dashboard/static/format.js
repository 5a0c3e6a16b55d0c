// Formats the values of the API. Protobuf JSON omits zero values, and encodes 64-bit integers as strings.

const countFormat = new Intl.NumberFormat("en");
const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const formatCount = (count = 0) => countFormat.format(count);

export const formatInputRate = (activity) => formatRate(activity.inputRate, activity.isRatePartial);

export const formatOutputRate = (activity) => formatRate(activity.outputRate, activity.isRatePartial);

export function formatRate(rate, isPartial) {
  if (isPartial && !rate) return "…";
  return `${isPartial ? "≥" : ""}${compactFormat.format(rate ?? 0)}/s`;
}

export const formatQuantity = (count, noun) => `${formatCount(count)} ${noun}${Number(count) === 1 ? "" : "s"}`;

export function formatBytes(bytes = 0) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB"];
  const exponent = Math.min(units.length - 1, Math.floor(Math.log2(Math.max(1, bytes)) / 10));
  return `${Number((bytes / 1024 ** exponent).toFixed(1))} ${units[exponent]}`;
}

export function formatDuration(milliseconds = 0) {
  const units = [[86_400_000, "d"], [3_600_000, "h"], [60_000, "min"], [1000, "s"]];
  const [size, unit] = units.find(([size]) => milliseconds >= 2 * size) ?? [1, "ms"];
  if (unit === "s" && milliseconds < 10_000) return `${Number((milliseconds / size).toFixed(1))} s`;
  return `${Math.round(milliseconds / size)} ${unit}`;
}

/** Returns the CSS class for a task state. */
export function classifyState(state) {
  const classes = { running: "good", paused: "idle", unknown: "idle", ended: "idle", recovering: "warning", waiting: "warning", blocked: "warning" };
  return classes[state] ?? "error";
}

/** The CSS class of each state of Health, worst first. */
export const HEALTH_CLASSES = {
  failed: "error", blocked: "error", stalled: "error", late: "warning", dead_lettering: "warning", unknown: "idle", paused: "idle", healthy: "good",
};

export const classifyHealth = ({ state }) => HEALTH_CLASSES[state];

export const hasProblem = (health) => ["error", "warning"].includes(classifyHealth(health));

/** Returns "" for a lag that is unknown or below a second. */
export const formatLag = ({ lagMs }) => (lagMs >= 1000 ? `lag ${formatDuration(lagMs)}` : "");

export function formatBacklog({ backlogCount, isBacklogPartial }) {
  if (!backlogCount) return isBacklogPartial ? "backlog unknown" : "no backlog";
  return `backlog ${isBacklogPartial ? "≥" : ""}${compactFormat.format(backlogCount)}`;
}

/** Returns "" if no message is spooled. */
export const formatSpooled = ({ spooledCount }) => (spooledCount ? `${compactFormat.format(spooledCount)} spooled` : "");

export const formatIfKnown = (value, format) => (value === undefined ? "–" : format(value));

export const joinNotes = (...notes) => notes.filter(Boolean).join(" · ");

/** Returns what the window, join or ttl of a task has done, or "". */
export function formatTimeNotes({ watermark, expiredCount }) {
  const closedTime = watermark?.closedUnixNs && new Date(watermark.closedUnixNs / 1e6).toISOString().replace(/\.\d+/, "");
  return joinNotes(
    watermark && (closedTime ? `closed up to ${closedTime}` : "nothing closed yet"),
    watermark?.holder && `held by ${watermark.holder}, unchanged for ${formatDuration(watermark.heldMs)}`,
    expiredCount && `${formatQuantity(expiredCount, "input")} skipped by the ttl`);
}

export const isLive = (node) => !["down", "absent", "silent", "unknown"].includes(node.status);

/** Returns text such as "2 down · 1 silent". */
export function formatCounts(items, getName) {
  return joinNotes(...[...Map.groupBy(items, getName)].map(([name, group]) => `${formatCount(group.length)} ${name}`).sort());
}

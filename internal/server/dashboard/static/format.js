// Formats the values of the API. Protobuf JSON omits zero values, and encodes 64-bit integers as strings.

const countFormat = new Intl.NumberFormat("en");
const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const formatCount = (count = 0) => countFormat.format(count);

export const formatInputRate = (activity) => formatRate(activity.inputRate, activity.isRatePartial);

export const formatOutputRate = (activity) => formatRate(activity.outputRate, activity.isRatePartial);

function formatRate(rate, isPartial) {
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
  return `${Math.round(milliseconds / size)} ${unit}`;
}

/** Returns the CSS class for a task state. */
export function classifyState(state) {
  const classes = { running: "good", paused: "idle", unknown: "idle", recovering: "warning", blocked: "warning" };
  return classes[state] ?? "error";
}

/** Returns the most severe state of the tasks that an Activity sums. */
export function findWorstState({ taskCounts = {} }) {
  const getRank = (state) => ["error", "warning", "good", "idle"].indexOf(classifyState(state));
  return Object.keys(taskCounts).sort((a, b) => getRank(a) - getRank(b))[0];
}

/** Returns the backlog of an Activity, and its lag: the time that the backlog takes at the present rate. */
export function formatBacklog({ backlogCount, inputRate }) {
  if (!backlogCount) return "no backlog";
  const lag = inputRate ? ` · lag ${formatDuration((1000 * backlogCount) / inputRate)}` : "";
  return `backlog ${compactFormat.format(backlogCount)}${lag}`;
}

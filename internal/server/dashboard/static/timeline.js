// Membership changes and failovers: a chart of the tasks that each event moved and of the times without a quorum, and a list.

import { createElement, createSVGElement, createTable } from "./dom.js";
import { formatDuration, formatIfKnown, formatQuantity } from "./format.js";

const MINUTE_MS = 60_000;
const AXIS_Y = 44;
const MIN_BAR_HEIGHT = 8;
const MAX_BAR_HEIGHT = 40;

const severities = { failed: "error", detached: "error", restarted: "warning", degraded: "warning", recovered: "good", joined: "good", rejoined: "good" };
const classifyEvent = (event) => severities[event.kind] ?? "accent";

export function renderTimeline({ events = [], node }) {
  return [
    createElement("h2", {}, "Failovers and membership"),
    events.length === 0
      ? createElement("p", { class: "empty" }, `No node or task has moved since ${node} joined.`)
      : [renderChart(events), createElement("ol", {}, events.map(renderEvent))],
  ];
}

function renderChart(events) {
  const spanMs = (Math.floor((events.at(-1).ageMs ?? 0) / MINUTE_MS) + 1) * MINUTE_MS;
  const maxTaskCount = Math.max(1, ...events.map((event) => event.movedTaskCount ?? 0));
  const computeX = ({ ageMs = 0 }) => `${99 - (98 * ageMs) / spanMs}%`;
  const renderLoss = (event) => createSVGElement("rect", {
    class: "quorum-loss", x: computeX(event), width: `${(98 * (event.quorumLoss.durationMs ?? 0)) / spanMs}%`, height: AXIS_Y,
  }, createSVGElement("title", {}, describeCause(event)));
  const renderBar = (event) => {
    const x = computeX(event);
    const height = MIN_BAR_HEIGHT + ((MAX_BAR_HEIGHT - MIN_BAR_HEIGHT) * (event.movedTaskCount ?? 0)) / maxTaskCount;
    return createSVGElement("line", { class: `bar ${classifyEvent(event)}`, x1: x, x2: x, y1: AXIS_Y, y2: AXIS_Y - height },
      createSVGElement("title", {}, describeCause(event)));
  };
  return createSVGElement("svg", { width: "100%", height: AXIS_Y + 22, role: "img", "aria-label": "Moved tasks over time" },
    events.filter((event) => event.kind === "detached").map(renderLoss),
    events.map(renderBar),
    createSVGElement("line", { class: "axis", x1: 0, x2: "100%", y1: AXIS_Y, y2: AXIS_Y }),
    createSVGElement("text", { class: "note", y: AXIS_Y + 16 }, `${formatDuration(spanMs)} ago`),
    createSVGElement("text", { class: "note", y: AXIS_Y + 16, x: "100%", "text-anchor": "end" }, "now"));
}

const formatLoss = ({ durationMs, isPartial }) => `${isPartial ? "at least " : ""}${formatDuration(durationMs)}`;

function describeCause({ kind, node, quorumLoss }) {
  if (kind === "moved") return `Planned move from ${node}`;
  return kind === "detached" ? `${node} had no quorum for ${formatLoss(quorumLoss)}` : `${node} ${kind}`;
}

function renderNames(names = [], count) {
  if (names.length === 0) return " since deleted";
  const renderName = (name, index) => [" ", createElement("span", { class: "task-name" }, name, index + 1 < names.length && ",")];
  return [names.map(renderName), count > names.length && ` and ${count - names.length} more`];
}

function describeMoves({ movedTaskCount, movedTasks, newOwners, hasMoreOwners }) {
  const owners = `${newOwners.join(", ")}${hasMoreOwners ? " and others" : ""}`;
  return [`${formatQuantity(movedTaskCount, "task")} moved to ${owners}:`, renderNames(movedTasks, movedTaskCount)];
}

function describeStranded({ strandedTaskCount, strandedTasks }) {
  return [`${formatQuantity(strandedTaskCount, "task")} without an owner:`, renderNames(strandedTasks, strandedTaskCount)];
}

function describeOutage({ outageMs, isOutagePartial, quorumLoss }) {
  if (quorumLoss) return `noticed only after ${formatLoss(quorumLoss)} without a quorum`;
  return outageMs ? `outage ${isOutagePartial ? "at least " : ""}${formatDuration(outageMs)}` : "outage unknown";
}

function renderTasks({ id, tasks = [], isOutagePartial }) {
  const isExpanded = tasks.length > 0;
  const rows = tasks.map(({ name, newOwner = "none yet", outageMs }) => [name, newOwner, formatIfKnown(outageMs, formatDuration)]);
  return [
    createElement("button", { type: "button", "data-event": id, "aria-expanded": `${isExpanded}` }, isExpanded ? "Hide tasks" : "Show each task"),
    createTable("moves", ["Task", "New owner", isOutagePartial ? "Outage, at least" : "Outage"], rows),
  ];
}

function renderEvent(event) {
  return createElement("li", {},
    createElement("i", { class: `dot ${classifyEvent(event)}` }),
    createElement("div", {},
      createElement("span", { class: "name" }, describeCause(event)),
      (event.movedTaskCount || event.strandedTaskCount) && `, ${describeOutage(event)}`,
      event.strandedTaskCount && createElement("p", { class: "note stranded" }, describeStranded(event)),
      event.movedTaskCount && !event.tasks && createElement("p", { class: "note" }, describeMoves(event)),
      (event.movedTasks || event.strandedTasks) && renderTasks(event)),
    createElement("span", { class: "note" }, event.ageMs >= 2000 ? `${formatDuration(event.ageMs)} ago` : "now"));
}

// The list of pipelines, and the health, graph and tasks of the selected one.

import { createElement } from "./dom.js";
import {
  HEALTH_CLASSES, classifyHealth, classifyState, formatBytes, formatCount, formatIfKnown, formatInputRate, formatLag, formatQuantity, formatTimeNotes,
  hasProblem, joinNotes,
} from "./format.js";
import { renderGraph } from "./graph.js";
import { renderLatencies, renderSpools } from "./latency.js";
import { renderPerNodeStage } from "./per_node.js";

const TASK_COLUMNS = ["State", "Owner", "Standby", "Replicas", "Epoch", "Inputs", "Backlog", "Retained"];
// A command in backticks. Its quoted arguments may contain backticks too.
const COMMAND_PATTERN = /`((?:'[^']*'|\\'|[^`'\\])*)`/;

// The number of pipelines in a response.
const PAGE_SIZE = 50;

export function renderPipelineList({ pipelines = [], detail }) {
  return pipelines.map((pipeline) => renderPipelineLink(pipeline, pipeline.name === detail?.name));
}

/** It lists every state, so that a refresh changes no selection. */
export function renderHealthOptions({ healthCounts = {} }) {
  return [
    createElement("option", { value: "" }, "Any health"),
    Object.keys(HEALTH_CLASSES).map((state) => createElement("option", { value: state }, `${state} (${formatCount(healthCounts[state])})`)),
  ];
}

export function renderPageButtons({ matchingPipelineCount = 0, offset = 0 }) {
  const endOffset = Math.min(offset + PAGE_SIZE, matchingPipelineCount);
  const renderButton = (label, target, isEnabled) => createElement("button", { type: "button", "data-offset": target, disabled: !isEnabled && "" }, label);
  return matchingPipelineCount > PAGE_SIZE && [
    renderButton("Previous", Math.max(0, offset - PAGE_SIZE), offset > 0),
    createElement("span", { class: "note" }, `${formatCount(offset + 1)}–${formatCount(endOffset)} of ${formatCount(matchingPipelineCount)}`),
    renderButton("Next", endOffset, endOffset < matchingPipelineCount),
  ];
}

const PRIORITY_NOTES = { PRIORITY_REALTIME: "realtime priority", PRIORITY_BULK: "bulk priority" };

function renderPipelineLink({ name, activity, health }, isSelected) {
  const href = `#${new URLSearchParams({ pipeline: name })}`;
  return createElement("a", { href, class: classifyHealth(health), title: name, "aria-current": isSelected },
    createElement("i", { class: "dot" }),
    createElement("span", { class: "name" }, name),
    createElement("span", { class: hasProblem(health) ? "badge" : "note" }, health.state === "healthy" ? formatInputRate(activity) : health.state));
}

export function renderPipelineDetail(detail, requestedName, pipelineCount) {
  if (!detail && !requestedName && pipelineCount) return createElement("p", { class: "empty" }, "No pipeline matches the filter.");
  if (!detail) {
    return createElement("p", { class: "empty" },
      requestedName ? `Pipeline ${requestedName} does not exist. ` : "No pipeline. ",
      "Create one with ", createElement("code", {}, "furrow pipeline submit FILE"), ".");
  }
  const taskCount = detail.stages.reduce((sum, stage) => sum + stage.parallelism, 0);
  return [
    createElement("h2", {}, detail.name,
      createElement("span", { class: `badge ${classifyHealth(detail.health)}` }, detail.health.state),
      createElement("span", { class: "note" }, joinNotes(
        formatLag(detail.health), `revision ${detail.revision}`, formatQuantity(taskCount, "task"),
        taskCount > detail.tasks.length && `${detail.tasks.length} listed`, detail.isPaused && "paused",
        PRIORITY_NOTES[detail.priority]))),
    renderHealth(detail.health),
    createElement("div", { class: "graph" }, renderGraph(detail.stages)),
    renderSecrets(detail),
    createElement("div", { class: "tasks" }, createElement("table", {},
      createElement("thead", {}, createElement("tr", {}, ["Task", ...TASK_COLUMNS].map((name) => createElement("th", {}, name)))),
      detail.tasks.map(renderTask))),
    renderLatencies(detail.stages),
    renderSpools(detail.spools),
    detail.stages.filter((stage) => stage.perNode).map(({ perNode }) => renderPerNodeStage(perNode)),
  ];
}

function renderSecrets({ name: pipeline, secrets = [] }) {
  return createElement("div", { class: "secrets", hidden: secrets.length === 0 && "" }, secrets.map(({ name, version, usedBy, holders = [] }) => {
    const stages = usedBy.filter((user) => user.startsWith(`${pipeline}/`)).map((user) => user.slice(pipeline.length + 1));
    return createElement("p", { class: "note" }, "Secret ", createElement("code", {}, name), " ",
      joinNotes(`version ${version}`, `used by ${stages.join(", ")}`, `held by ${holders.join(", ")}`));
  }));
}

function renderHealth(health) {
  const { cause, remedy = "" } = health;
  return createElement("div", { class: `health ${classifyHealth(health)}`, hidden: !cause && "" },
    createElement("p", { class: "cause" }, cause),
    createElement("p", { class: "remedy" }, remedy.split(COMMAND_PATTERN).map((text, index) => (index % 2 ? createElement("code", {}, text) : text))));
}

function renderTask(task) {
  // A hung or late task is "running", which must not look healthy.
  const [state, severity] = hasProblem(task.health) && task.state === "running"
    ? [task.health.state, classifyHealth(task.health)]
    : [task.state, classifyState(task.state)];
  const reason = joinNotes(task.reason ?? task.health.cause, formatTimeNotes(task));
  const cells = [
    createElement("span", { class: "badge" }, state),
    task.node ?? "–",
    task.standby ?? "–",
    [task.replicas?.join(", ") ?? "–", " ", task.isUnderReplicated && createElement("span", { class: "badge warning" }, "under-replicated")],
    task.epoch ?? "–",
    formatIfKnown(task.inputCount, formatCount),
    formatIfKnown(task.backlogCount, formatCount),
    formatIfKnown(task.retainedBytes, formatBytes),
  ];
  return createElement("tbody", { class: severity },
    createElement("tr", {},
      createElement("td", { class: "name", title: `id in logs: ${task.id}` }, `${task.stage}/${task.isCollector ? "collector" : task.partition ?? 0}`),
      cells.map((cell, index) => createElement("td", { "data-label": index > 0 && TASK_COLUMNS[index] }, cell))),
    reason && createElement("tr", {}, createElement("td", { class: "reason", colspan: 1 + cells.length }, reason)));
}

// The list of pipelines, and the graph and tasks of the selected one.

import { createElement } from "./dom.js";
import { classifyState, findWorstState, formatBytes, formatCount, formatInputRate, formatQuantity } from "./format.js";
import { renderGraph } from "./graph.js";

export function renderPipelineList({ pipelines = [], matchingPipelineCount = 0, detail }) {
  const omittedCount = matchingPipelineCount - pipelines.length;
  return [
    pipelines.map((pipeline) => renderPipelineLink(pipeline, pipeline.name === detail?.name)),
    omittedCount > 0 && createElement("p", { class: "note" }, `${formatCount(omittedCount)} more; filter to find them`),
  ];
}

function renderPipelineLink({ name, activity }, isSelected) {
  const state = findWorstState(activity);
  const progress = state === "running" ? formatInputRate(activity) : state;
  return createElement("a", { href: `#${new URLSearchParams({ pipeline: name })}`, title: name, "aria-current": isSelected },
    createElement("i", { class: `dot ${classifyState(state)}` }),
    createElement("span", { class: "name" }, name),
    createElement("span", { class: "note" }, activity.waitingCount ? `${activity.waitingCount} waiting` : progress));
}

export function renderPipelineDetail(detail, requestedName) {
  if (!detail) {
    return createElement("p", { class: "empty" },
      requestedName ? `Pipeline ${requestedName} does not exist. ` : "No pipeline. ",
      "Create one with ", createElement("code", {}, "furrow pipeline submit FILE"), ".");
  }
  const taskCount = detail.stages.reduce((sum, stage) => sum + stage.parallelism, 0);
  const columns = ["Task", "State", "Owner", "Standby", "Replicas", "Epoch", "Inputs", "Backlog", "Retained"];
  return [
    createElement("h2", {}, detail.name, createElement("span", { class: "note" },
      `revision ${detail.revision} · ${formatQuantity(taskCount, "task")}`,
      taskCount > detail.tasks.length && `, ${detail.tasks.length} listed`,
      detail.isPaused && " · paused")),
    createElement("div", { class: "graph" }, renderGraph(detail.stages)),
    createElement("div", { class: "tasks" }, createElement("table", {},
      createElement("thead", {}, createElement("tr", {}, columns.map((name) => createElement("th", {}, name)))),
      detail.tasks.map(renderTask))),
  ];
}

function renderTask(task) {
  const cells = [
    createElement("span", { class: `badge ${classifyState(task.state)}` }, task.state),
    task.node ?? "–",
    task.standby ?? "–",
    [task.replicas?.join(", ") ?? "–", " ", task.isUnderReplicated && createElement("span", { class: "badge warning" }, "under-replicated")],
    task.epoch ?? "–",
    formatCount(task.inputCount),
    formatCount(task.backlogCount),
    formatBytes(task.retainedBytes),
  ];
  return createElement("tbody", {},
    createElement("tr", {},
      createElement("td", { class: "name", title: `id in logs: ${task.id}` }, `${task.stage}/${task.partition ?? 0}`),
      cells.map((cell) => createElement("td", {}, cell))),
    task.reason && createElement("tr", { class: classifyState(task.state) },
      createElement("td", {}),
      createElement("td", { class: "reason", colspan: cells.length }, task.reason)));
}

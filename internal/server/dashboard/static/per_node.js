// The tasks of a stage with placement: per_node.

import { createElement } from "./dom.js";
import { classifyHealth, classifyState, formatCount, formatTimeNotes, hasProblem, joinNotes } from "./format.js";

const COLUMNS = ["State", "Revision", "Inputs", "Backlog", "To upload"];

export function renderPerNodeStage({ stage, taskCounts = {}, backlogCount = 0, spooledOutputCount = 0, outdatedCount, tasks = [] }) {
  const counts = Object.entries(taskCounts).sort().map(([state, count]) => `${formatCount(count)} ${state}`);
  return createElement("div", { class: "tasks", "data-per-node": stage },
    createElement("p", { class: "note" }, `${stage} on each node: `, joinNotes(
      counts.join(", ") || "no known node meets its constraints", `backlog ${formatCount(backlogCount)}`,
      `${formatCount(spooledOutputCount)} to upload`, outdatedCount && `${formatCount(outdatedCount)} on an earlier revision`)),
    tasks.length > 0 && createElement("table", {},
      createElement("thead", {}, createElement("tr", {}, ["Node", ...COLUMNS].map((name) => createElement("th", {}, name)))),
      tasks.map(renderNodeTask)));
}

function renderNodeTask({ node, state, reason, revision, inputCount = 0, backlogCount = 0, spooledOutputCount = 0, health, ...task }) {
  const cells = [createElement("span", { class: "badge" }, state), revision, ...[inputCount, backlogCount, spooledOutputCount].map((count) => formatCount(count))];
  const explanation = joinNotes(reason ?? health.cause, formatTimeNotes(task));
  return createElement("tbody", { class: hasProblem(health) ? classifyHealth(health) : classifyState(state) },
    createElement("tr", {},
      createElement("td", { class: "name" }, node),
      cells.map((cell, index) => createElement("td", { "data-label": index > 0 && COLUMNS[index] }, cell))),
    explanation && createElement("tr", {}, createElement("td", { class: "reason", colspan: 1 + cells.length }, explanation)));
}

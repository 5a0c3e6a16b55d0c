// The row of figures at the top of the page.

import { createElement } from "./dom.js";
import {
  HEALTH_CLASSES, formatBacklog, formatCount, formatCounts, formatInputRate, formatOutputRate, formatQuantity, formatSpooled, hasProblem,
  isLive, joinNotes,
} from "./format.js";

export function renderSummary({ nodes = [], voterCount = 0, isDetached, pipelineCount, healthCounts = {}, activity }) {
  const { taskCounts = {}, waitingCount, underReplicatedCount } = activity;
  const [liveNodes, otherNodes] = [nodes.filter(isLive), nodes.filter((node) => !isLive(node))];
  const liveVoterCount = liveNodes.filter((node) => node.isVoter).length;
  const hasQuorum = !isDetached && 2 * liveVoterCount > voterCount;
  const taskCount = Object.values(taskCounts).reduce((sum, count) => sum + count, 0);
  const states = Object.keys(HEALTH_CLASSES).filter((state) => healthCounts[state]);
  return [
    renderFigure("Quorum", hasQuorum ? "Reachable" : "Unreachable", `${liveVoterCount} of ${formatQuantity(voterCount, "voter")} live`,
      hasQuorum ? "good" : "error"),
    renderFigure("Live nodes", formatCount(liveNodes.length), formatCounts(otherNodes, (node) => node.status) || "0 down"),
    renderFigure("Pipelines", formatCount(pipelineCount), joinNotes(...states.map((state) => `${formatCount(healthCounts[state])} ${state}`)),
      hasProblem({ state: states[0] }) && HEALTH_CLASSES[states[0]]),
    renderFigure("Tasks", formatCount(taskCount), joinNotes(
      waitingCount && `${formatCount(waitingCount)} waiting`,
      underReplicatedCount && `${formatCount(underReplicatedCount)} under-replicated`,
      taskCounts.unknown && `${formatCount(taskCounts.unknown)} unknown`), waitingCount && "warning"),
    renderFigure("Messages in", formatInputRate(activity), joinNotes(formatBacklog(activity), formatSpooled(activity))),
    renderFigure("Results out", formatOutputRate(activity), "from final stages"),
  ];
}

function renderFigure(name, value, note, severity) {
  return createElement("div", { class: `panel ${severity || ""}` },
    createElement("dt", {}, name),
    createElement("dd", { class: "value" }, value),
    createElement("dd", { class: "note" }, note));
}

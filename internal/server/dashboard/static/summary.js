// The row of figures at the top of the page.

import { createElement } from "./dom.js";
import { formatBacklog, formatCount, formatInputRate, formatOutputRate, formatQuantity } from "./format.js";

export function renderSummary({ nodes = [], voterCount = 0, isDetached, pipelineCount, activity }) {
  const { taskCounts = {}, waitingCount, underReplicatedCount } = activity;
  const liveNodes = nodes.filter((node) => node.status !== "down");
  const downCount = nodes.length - liveNodes.length;
  const liveVoterCount = liveNodes.filter((node) => node.isVoter).length;
  const voters = formatQuantity(voterCount, "voter");
  const taskCount = Object.values(taskCounts).reduce((sum, count) => sum + count, 0);
  const unsampled = taskCounts.unknown ? ` · ${formatCount(taskCounts.unknown)} unknown` : "";
  return [
    renderFigure("Quorum", isDetached ? "Unreachable" : "Reachable", isDetached ? voters : `${liveVoterCount} of ${voters} live`,
      isDetached ? "error" : "good"),
    renderFigure("Live nodes", formatCount(liveNodes.length), `${formatCount(downCount)} down`),
    renderFigure("Tasks", formatCount(taskCount), `${formatQuantity(pipelineCount, "pipeline")}${unsampled}`),
    renderFigure("Waiting tasks", formatCount(waitingCount), `${formatCount(underReplicatedCount)} under-replicated`,
      waitingCount && "warning"),
    renderFigure("Messages in", formatInputRate(activity), formatBacklog({ backlogCount: activity.backlogCount })),
    renderFigure("Results out", formatOutputRate(activity), "from final stages"),
  ];
}

function renderFigure(name, value, note, severity) {
  return createElement("div", { class: `panel ${severity ?? ""}` },
    createElement("dt", {}, name),
    createElement("dd", { class: "value" }, value),
    createElement("dd", { class: "note" }, note));
}

// Where the messages of a pipeline wait: the times of each stage, and the spools.

import { createElement, createTable } from "./dom.js";
import { classifyHealth, formatBytes, formatCount, formatDuration, formatIfKnown, formatRate, hasProblem } from "./format.js";

const formatStepTime = (milliseconds = 0) => (milliseconds < 10 ? `${Number(milliseconds.toPrecision(2))} ms` : formatDuration(milliseconds));

const formatQuantiles = ({ p50Ms, p99Ms }) => `${formatStepTime(p50Ms)} / ${formatStepTime(p99Ms)}`;

export function renderLatencies(stages) {
  const measured = stages.map((stage) => stage.latency).filter((latency) => latency?.measuredTaskCount);
  const rows = measured.map(({ stage, stepRate, inputByteRate, busyFraction = 0, queue, handler, commit }) => [
    stage, formatRate(stepRate), `${formatBytes(inputByteRate)}/s`, `${Math.round(100 * busyFraction)}%`,
    ...[queue, handler, commit].map((quantiles) => formatIfKnown(quantiles, formatQuantiles)),
  ]);
  return createTable("latencies", ["Stage", "Steps", "Input", "Busy", "Queue p50 / p99", "Handler p50 / p99", "Commit p50 / p99"], rows);
}

export function renderSpools(spools = []) {
  const rows = spools.map(({ stage, node, isOutput, state, messageCount, usedBytes, health }) => [
    `${stage} ${isOutput ? "outputs" : "inputs"}`, node,
    createElement("span", { class: `badge ${classifyHealth(health)}` }, hasProblem(health) ? `${state}, late` : state),
    formatCount(messageCount), formatBytes(usedBytes), formatIfKnown(health.lagMs, formatDuration),
  ]);
  return createTable("spools", ["Spool", "Node", "State", "Messages", "Size", "Lag"], rows);
}

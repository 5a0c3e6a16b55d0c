// Draws a pipeline as a layered graph, from left to right.

import { createSVGElement } from "./dom.js";
import { classifyHealth, formatBacklog, formatInputRate, formatLag, formatOutputRate, formatQuantity, formatSpooled, joinNotes } from "./format.js";

const BOX_WIDTH = 190;
const BOX_HEIGHT = 96;
const COLUMN_GAP = 70;
const ROW_GAP = 14;
const PADDING = 14;
const MAX_NAME_LENGTH = 16;
const MAX_PER_NODE_NAME_LENGTH = 12;

/** Returns the column of each stage by name: the length of the longest path to it. */
function assignColumns(stages) {
  const inputsByName = new Map(stages.map((stage) => [stage.name, stage.inputs ?? []]));
  const columns = new Map();
  const findColumn = (name) => {
    if (!columns.has(name)) columns.set(name, Math.max(-1, ...inputsByName.get(name).map(findColumn)) + 1);
    return columns.get(name);
  };
  stages.forEach((stage) => findColumn(stage.name));
  return columns;
}

/**
 * Returns, for each column, the vertical center of each slot by stage name. A stage has a box in its own column, and
 * an empty slot in each column that its edges cross, so that no edge passes behind a box.
 */
function computeLayout(stages, columns) {
  const slots = Array.from({ length: Math.max(...columns.values()) + 1 }, () => new Map());
  for (const { name, inputs = [] } of stages) {
    slots[columns.get(name)].set(name, BOX_HEIGHT + ROW_GAP);
    for (const input of inputs) {
      slots.slice(columns.get(input) + 1, columns.get(name)).forEach((column) => column.set(input, ROW_GAP));
    }
  }
  const heights = slots.map((column) => [...column.values()].reduce((sum, height) => sum + height));
  const height = Math.max(...heights);
  const centers = slots.map((column, index) => {
    let bottom = (height - heights[index]) / 2;
    return new Map([...column].map(([name, slotHeight]) => [name, (bottom += slotHeight) - slotHeight / 2]));
  });
  return { centers, height, width: getLeft(slots.length) - COLUMN_GAP + 1 };
}

const getLeft = (column) => 1 + column * (BOX_WIDTH + COLUMN_GAP);

export function renderGraph(stages) {
  const columns = assignColumns(stages);
  const { centers, width, height } = computeLayout(stages, columns);
  const stagesByName = new Map(stages.map((stage) => [stage.name, stage]));
  return createSVGElement("svg", { width, height, role: "img", "aria-label": "Pipeline graph" },
    stages.map((stage) => stage.inputs?.map((input) => renderEdge(stagesByName.get(input), stage, columns, centers))),
    stages.map((stage) => {
      const column = columns.get(stage.name);
      return renderStage(stage, getLeft(column), centers[column].get(stage.name) - BOX_HEIGHT / 2);
    }));
}

function renderEdge(source, target, columns, centers) {
  const [first, last] = [columns.get(source.name), columns.get(target.name)];
  let y = centers[first].get(source.name);
  let path = `M${getLeft(first) + BOX_WIDTH} ${y}`;
  for (let column = first + 1; column <= last; column++) {
    const left = getLeft(column);
    const nextY = centers[column].get(column === last ? target.name : source.name);
    path += `H${left - COLUMN_GAP}C${left - COLUMN_GAP / 2} ${y} ${left - COLUMN_GAP / 2} ${nextY} ${left - 8} ${nextY}`;
    y = nextY;
  }
  return createSVGElement("g", { class: source.activity.outputRate && target.activity.inputRate ? "edge good" : "edge idle" },
    createSVGElement("path", { class: "line", d: path }),
    createSVGElement("path", { d: `M${getLeft(last)} ${y}l-9 -5v10z` }));
}

function renderStage({ name, parallelism, connector, activity, health, perNode, latency }, left, top) {
  const right = { x: BOX_WIDTH - PADDING, "text-anchor": "end" };
  const maxNameLength = perNode ? MAX_PER_NODE_NAME_LENGTH : MAX_NAME_LENGTH;
  const progress = health.state === "healthy"
    ? formatInputRate(activity)
    : createSVGElement("tspan", { class: "state" }, health.state);
  const note = connector && health.state !== "dead_lettering" ? ` · ${connector}` : health.state === "healthy" && ` in · ${formatOutputRate(activity)} out`;
  return createSVGElement("g", { class: `stage ${classifyHealth(health)}`, "data-stage": name, transform: `translate(${left} ${top})` },
    createSVGElement("title", {}, `${name}: ${formatInputRate(activity)} in, ${formatOutputRate(activity)} out`),
    createSVGElement("rect", { width: BOX_WIDTH, height: BOX_HEIGHT, rx: 9 }),
    createSVGElement("text", { class: "name", x: PADDING, y: 24 }, name.length > maxNameLength ? `${name.slice(0, maxNameLength - 1)}…` : name),
    createSVGElement("text", { class: "note", ...right, y: 24 }, perNode ? "per node" : parallelism > 1 && `×${parallelism}`),
    createSVGElement("text", { class: "rate", x: PADDING, y: 49 }, progress, note && createSVGElement("tspan", { class: "note" }, note)),
    createSVGElement("text", { class: "note", x: PADDING, y: 69 }, joinNotes(formatBacklog(activity), formatLag(health))),
    createSVGElement("text", { class: "note", x: PADDING, y: 85 },
      activity.spooledCount && `${formatSpooled(activity)} on ${formatQuantity(latency.spoolNodeCount, "node")}`));
}

// The nodes by zone: a card each in a small cluster, and one cell of a heat map in a large one.

import { createElement } from "./dom.js";
import { formatBytes, formatCount, formatQuantity } from "./format.js";

const MAX_CARD_COUNT = 24;
// The upper bounds of disk use, in percent.
const DISK_LEVELS = [20, 40, 60, 80, 100];

const { compare: compareNames } = new Intl.Collator("en", { numeric: true });

export function renderNodes({ nodes = [] }) {
  const isHeatMap = nodes.length > MAX_CARD_COUNT;
  const zones = Map.groupBy(nodes.toSorted((a, b) => compareNames(a.name, b.name)), (node) => node.zone ?? "no zone");
  return [
    createElement("h2", {}, "Nodes", isHeatMap && renderLegend()),
    createElement("div", { class: "zones" }, [...zones.keys()].sort(compareNames).map((zone) => {
      const members = zones.get(zone);
      const liveCount = members.filter((node) => node.status !== "down").length;
      return createElement("section", {},
        createElement("h3", {}, zone, createElement("span", { class: "note" }, `${liveCount} of ${members.length} live`)),
        createElement("div", { class: isHeatMap ? "cells" : "cards" }, members.map(isHeatMap ? renderCell : renderCard)));
    })),
  ];
}

function renderLegend() {
  const renderKey = (classes) => createElement("i", { class: `cell ${classes}` });
  return createElement("span", { class: "note legend" },
    createElement("span", {}, "disk empty", DISK_LEVELS.map((level) => renderKey(`disk-${level}`)), "full"),
    ["voter", "degraded", "draining", "down"].map((name) => createElement("span", {}, renderKey(name), name)),
    createElement("span", {}, renderKey(""), "no sample"));
}

function getDiskPercent({ diskUsedBytes = 0, diskCapacityBytes = 0 }) {
  return diskCapacityBytes > 0 ? Math.min(100, (100 * diskUsedBytes) / diskCapacityBytes) : 100;
}

function listClasses(node) {
  const diskLevel = node.hasUsage && `disk-${DISK_LEVELS.find((level) => getDiskPercent(node) <= level)}`;
  return ["node", node.status, node.isVoter && "voter", diskLevel].filter(Boolean).join(" ");
}

const formatDiskUse = (node) => (node.hasUsage ? `${formatBytes(node.diskUsedBytes)} of ${formatBytes(node.diskCapacityBytes)}` : "no sample");

function describeNode(node) {
  return [
    `${node.name}: ${node.status}${node.isVoter ? ", voter" : ""}`,
    `owner of ${formatQuantity(node.taskCount, "task")}, standby of ${formatCount(node.standbyCount)}`,
    `disk: ${formatDiskUse(node)}`,
    ...Object.entries(node.labels ?? {}).map((pair) => pair.join("=")),
  ].join("\n");
}

const renderCell = (node) => createElement("i", { class: `cell ${listClasses(node)}`, role: "img", title: describeNode(node) });

function renderCard(node) {
  return createElement("div", { class: `card ${listClasses(node)}`, title: describeNode(node) },
    createElement("div", {},
      createElement("span", { class: "name" }, node.name),
      node.isVoter && createElement("span", { class: "badge accent" }, "voter"),
      node.status !== "up" && createElement("span", { class: node.status === "down" ? "badge error" : "badge warning" }, node.status)),
    createElement("progress", { max: 100, value: node.hasUsage ? getDiskPercent(node) : 0, "aria-label": "Disk use" }),
    createElement("div", { class: "note" },
      createElement("span", {}, formatQuantity(node.taskCount, "task")),
      createElement("span", {}, formatDiskUse(node))));
}

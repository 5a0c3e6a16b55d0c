// The nodes by zone: a card each in a small cluster, and a label with the color of its disk use in a large one.

import { createElement } from "./dom.js";
import { formatBytes, formatCount, formatQuantity, isLive } from "./format.js";

const MAX_CARD_COUNT = 24;
// The upper bounds of disk use, in percent of the use that can block publishing.
const DISK_LEVELS = [20, 40, 60, 80, 100];
const STATUS_CLASSES = { down: "error", absent: "error", silent: "error", unknown: "idle" };

const { compare: compareNames } = new Intl.Collator("en", { numeric: true });

export function renderNodes({ nodes = [], radio = {} }) {
  const isCompact = nodes.length > MAX_CARD_COUNT;
  const sortedNodes = nodes.toSorted((a, b) => (a.status === "up") - (b.status === "up") || compareNames(a.name, b.name));
  const zones = Map.groupBy(sortedNodes, (node) => node.zone ?? "no zone");
  return [
    createElement("h2", {}, "Nodes", isCompact && renderLegend()),
    ...listFullHops(radio).map((text) => createElement("p", { class: "warning full-hop" }, text)),
    createElement("div", { class: "zones" }, [...zones.keys()].sort(compareNames).map((zone) => {
      const members = zones.get(zone);
      return createElement("section", {},
        createElement("h3", {}, zone, createElement("span", { class: "note" }, `${members.filter(isLive).length} of ${members.length} live`)),
        createElement("div", { class: isCompact ? "cells" : "cards" }, members.map(isCompact ? renderCell : renderCard)));
    })),
  ];
}

function listFullHops({ fullCells = [], fullBackhaulLinks = [], fullNodeLinks = [] }) {
  const formatBackhaul = ({ firstCell = "", secondCell = "" }) => `${firstCell} \u2013 ${secondCell}`;
  const formatNodeLink = ({ node, direction, bytesPerSecond }) => `${node} (${direction}, ${formatBytes(bytesPerSecond)}/s)`;
  return [["Full cells", fullCells], ["Full backhaul links", fullBackhaulLinks.map(formatBackhaul)], ["Full links", fullNodeLinks.map(formatNodeLink)]]
    .filter(([, names]) => names.length > 0).map(([title, names]) => `${title}: ${names.join(", ")}`);
}

function renderLegend() {
  const renderKey = (classes, text) => createElement("span", { class: `cell ${classes}` }, text);
  return createElement("span", { class: "note legend" },
    createElement("span", {}, "disk empty", DISK_LEVELS.map((level) => renderKey(`disk-${level}`, "\u00a0")), "near backpressure"),
    createElement("span", {}, renderKey("voter", "voter"), renderKey("", "no sample")));
}

function getDiskPercent({ diskUsedBytes, diskBackpressureBytes }) {
  return diskBackpressureBytes > 0 ? Math.min(100, (100 * diskUsedBytes) / diskBackpressureBytes) : 100;
}

function listClasses(node) {
  const diskLevel = node.hasUsage && `disk-${DISK_LEVELS.find((level) => getDiskPercent(node) <= level)}`;
  const severity = node.status !== "up" && (STATUS_CLASSES[node.status] ?? "warning");
  return ["node", node.status, severity, node.isVoter && "voter", diskLevel].filter(Boolean).join(" ");
}

const formatDiskUse = (node) => (node.hasUsage ? `${formatBytes(node.diskUsedBytes)} of ${formatBytes(node.diskCapacityBytes)}` : "no sample");

function describeNode(node) {
  return [
    `${node.name}: ${node.status}${node.isVoter ? ", voter" : ""}`,
    `owner of ${formatQuantity(node.taskCount, "task")}, standby of ${formatCount(node.standbyCount)}`,
    `disk: ${formatDiskUse(node)}`,
    ...(node.cell ? [`now in the cell of ${node.cell}`] : []),
    ...Object.entries(node.labels ?? {}).map((pair) => pair.join("=")),
  ].join("\n");
}

function renderCell(node) {
  return createElement("span", { class: `cell ${listClasses(node)}`, title: describeNode(node) }, node.name, node.status !== "up" && ` ${node.status}`);
}

function renderCard(node) {
  return createElement("div", { class: `card ${listClasses(node)}`, title: describeNode(node) },
    createElement("div", {},
      createElement("span", { class: "name" }, node.name),
      node.isVoter && createElement("span", { class: "badge accent" }, "voter"),
      node.status !== "up" && createElement("span", { class: "badge" }, node.status)),
    createElement("progress", { max: 100, value: node.hasUsage ? getDiskPercent(node) : 0, "aria-label": "Disk use, until backpressure" }),
    createElement("div", { class: "note" },
      createElement("span", {}, formatQuantity(node.taskCount, "task")),
      createElement("span", {}, formatDiskUse(node))));
}

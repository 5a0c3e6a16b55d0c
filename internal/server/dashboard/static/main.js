// Holds the token, polls GetOverview and passes each response to the views.

import { createElement, updateContent } from "./dom.js";
import { formatDuration, hasProblem } from "./format.js";
import { renderNodes } from "./nodes.js";
import { renderHealthOptions, renderPageButtons, renderPipelineDetail, renderPipelineList } from "./pipelines.js";
import { renderSummary } from "./summary.js";
import { renderTimeline } from "./timeline.js";

const TOKEN_KEY = "furrow-token";
const REQUEST_TIMEOUT_MS = 15_000;
const MIN_POLL_INTERVAL_MS = 2000;
// A response grows with the number of nodes, and the browser may be on the radio too.
const POLL_INTERVAL_PER_NODE_MS = 8;
const MAX_POLL_INTERVAL_MS = 5000;
const FILTER_DELAY_MS = 250;

const getElement = (id) => document.getElementById(id);
const getFragmentParameter = (name) => new URLSearchParams(location.hash.slice(1)).get(name);

let selectedPipeline = "";
let scrolledStage = "";
let listOffset = 0;
let expandedEvent = "0";
let pollTimer;
let pollController = new AbortController();

/** Replaces the pending or running poll. A hidden tab polls nothing. */
function schedulePoll(delayMs) {
  clearTimeout(pollTimer);
  pollController.abort();
  pollController = new AbortController();
  const isSignedIn = sessionStorage.getItem(TOKEN_KEY) !== null;
  getElement("sign-in").hidden = isSignedIn;
  getElement("sign-out").hidden = !isSignedIn;
  if (isSignedIn && !document.hidden) pollTimer = setTimeout(pollOverview, delayMs, pollController.signal);
}

async function pollOverview(signal) {
  let overview;
  try {
    overview = await fetchOverview(signal);
  } catch (error) {
    if (!signal.aborted) handlePollError(error);
    return;
  }
  const intervalMs = (overview.nodes?.length ?? 0) * POLL_INTERVAL_PER_NODE_MS;
  schedulePoll(Math.min(MAX_POLL_INTERVAL_MS, Math.max(MIN_POLL_INTERVAL_MS, intervalMs)));
  showOverview(overview);
}

async function fetchOverview(signal) {
  const response = await fetch("/furrow.v1.FurrowService/GetOverview", {
    method: "POST",
    headers: { "Content-Type": "application/json", Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
    body: JSON.stringify({
      pipeline: selectedPipeline, filter: getElement("filter").value.trim(), health: getElement("health-filter").value, offset: listOffset, expandedEvent,
    }),
    signal: AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]),
  });
  const body = await response.json();
  if (!response.ok) throw new Error(body.message, { cause: body.code });
  return body;
}

function handlePollError(error) {
  if (["unauthenticated", "permission_denied"].includes(error.cause)) return signOut(error.message);
  showProblem(`${location.host} does not answer (${error.message}). This view is stale. Retrying.`);
  getElement("overview").classList.add("stale");
  schedulePoll(MAX_POLL_INTERVAL_MS);
}

function showOverview(overview) {
  followWorstPipeline(overview);
  const sampleAge = overview.maxSampleAgeMs > MIN_POLL_INTERVAL_MS && ` · samples up to ${formatDuration(overview.maxSampleAgeMs)} old`;
  showProblem(overview.isDetached ? `Node ${overview.node} has no contact with a quorum of voters, so this view may be stale.` : "");
  updateContent(getElement("source"), `as seen by ${overview.node}`, sampleAge);
  updateContent(getElement("summary"), renderSummary(overview));
  updateContent(getElement("pipeline-list"), renderPipelineList(overview));
  updateContent(getElement("health-filter"), renderHealthOptions(overview));
  updateContent(getElement("pages"), renderPageButtons(overview));
  updateContent(getElement("pipeline-detail"), renderPipelineDetail(overview.detail, selectedPipeline, overview.pipelineCount));
  updateContent(getElement("nodes"), renderNodes(overview));
  updateContent(getElement("timeline"), renderTimeline(overview));
  updateContent(getElement("other-nodes"), renderNodeLinks(overview));
  getElement("overview").hidden = false;
  getElement("overview").classList.remove("stale");
  scrollToWorstStage(overview.detail);
}

/** Until the user selects a pipeline, the selection moves from one without a problem to the worst. */
function followWorstPipeline({ detail, pipelines: [worst] = [] }) {
  selectedPipeline ||= detail?.name ?? "";
  if (!getFragmentParameter("pipeline") && worst && hasProblem(worst.health) && !(detail && hasProblem(detail.health))) {
    selectedPipeline = worst.name;
    schedulePoll(0);
  }
}

/** Scrolls the graph only when that stage changes, so that the user can scroll too. */
function scrollToWorstStage(detail) {
  const { stage, health } = detail?.tasks[0] ?? {};
  const target = health && hasProblem(health) ? `${detail.name}/${stage}` : "";
  if (target && target !== scrolledStage) {
    const graph = document.querySelector(".graph");
    const [view, box] = [graph, graph.querySelector(`[data-stage="${CSS.escape(stage)}"]`)].map((element) => element.getBoundingClientRect());
    graph.scrollBy(box.x + box.width / 2 - view.x - view.width / 2, box.y + box.height / 2 - view.y - view.height / 2);
  }
  scrolledStage = target;
}

function renderNodeLinks({ nodes = [] }) {
  const links = nodes.filter((node) => node.apiAddress).map((node) => [" ", createElement("a", { href: `https://${node.apiAddress}/` }, node.name)]);
  return links.length > 0 && ["This page on other nodes:", links];
}

/** Signs in on the other node. The token is not part of the link, so that a copied link does not reveal it. */
function openOtherNode(event) {
  if (!event.target.href) return;
  event.preventDefault();
  location.assign(`${event.target.href}#${new URLSearchParams({ token: sessionStorage.getItem(TOKEN_KEY) })}`);
}

function selectPage(offset, delayMs) {
  listOffset = offset;
  getElement("pipeline-list").scrollTo(0, 0);
  schedulePoll(delayMs);
}

function toggleEvent({ target }) {
  if (!target.dataset.event) return;
  expandedEvent = target.ariaExpanded === "true" ? "0" : target.dataset.event;
  schedulePoll(0);
}

function showProblem(text) {
  getElement("problem").textContent = text;
  getElement("problem").hidden = !text;
}

function signOut(reason) {
  sessionStorage.removeItem(TOKEN_KEY);
  getElement("overview").hidden = true;
  updateContent(getElement("source"));
  updateContent(getElement("other-nodes"));
  showProblem(reason);
  schedulePoll(0);
}

/** Reads #pipeline=NAME, or #token=TOKEN, which it removes from the address bar at once. */
function applyFragment() {
  selectedPipeline = getFragmentParameter("pipeline") ?? "";
  if (getFragmentParameter("token")) {
    sessionStorage.setItem(TOKEN_KEY, getFragmentParameter("token"));
    history.replaceState(null, "", location.pathname);
  }
  schedulePoll(0);
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(TOKEN_KEY, getElement("token").value.trim());
  event.target.reset();
  schedulePoll(0);
});
getElement("sign-out").addEventListener("click", () => signOut(""));
getElement("other-nodes").addEventListener("click", openOtherNode);
getElement("filter").addEventListener("input", () => selectPage(0, FILTER_DELAY_MS));
getElement("health-filter").addEventListener("change", () => selectPage(0, 0));
getElement("pages").addEventListener("click", ({ target }) => target.dataset.offset && selectPage(Number(target.dataset.offset), 0));
getElement("timeline").addEventListener("click", toggleEvent);
document.addEventListener("visibilitychange", () => schedulePoll(0));
window.addEventListener("hashchange", applyFragment);
applyFragment();

// Logs in, polls the node, and fills the page.

import { Refusal, fetchOverview, hasCredentials, lastUser, logIn, logOut, logOutReason, runSQL } from "./api.js";
import { DataPage } from "./browser.js";
import { HeatMap } from "./heatmap.js";
import { addressOf, isDataPage } from "./place.js";
import { RejectedList } from "./rejected.js";
import { startSQLBox } from "./sqlbox.js";
import { refreshStatementsIfDue } from "./statements.js";
import { TrafficCharts } from "./traffic.js";
import { refreshViewsIfDue, viewTrouble } from "./views.js";
import { byID, element, formatNumber, formatTime, link, showTable, wordsOf } from "./widgets.js";

// Each poll asks for a little of the past again, since nodes record at their own times.
const OVERLAP_SECONDS = 10;
const NAMED_NODES = 10;
const WITHHELD = "These concern every plant, and you are limited to some.";

const main = document.querySelector("main");
const heatMap = new HeatMap(byID("heat"), byID("heat-detail"));
const rejected = new RejectedList({ reasons: byID("rejected-reasons"), filter: byID("rejected-filter"), table: byID("rejected") });
const traffic = new TrafficCharts(byID("rates"), byID("latency"), [byID("rates-note"), byID("latency-note")]);
const dataPage = new DataPage();
let nodes = [], since = 0, updatedAt, shown;

const isUp = ({ state }) => state === "live" || state === "draining";
// An overview asks every node, so a large cluster is asked less often.
const pollMillis = () => Math.max(2000, 10 * nodes.length);

function showLogin(problem) {
  byID("login").hidden = false;
  byID("login-problem").textContent = problem;
  byID("user").value = lastUser();
  byID("password").focus();
}

function showPage() {
  const onData = isDataPage();
  for (const [page, isShown] of [["data", onData], ["cluster", !onData]]) {
    byID(page).hidden = !isShown;
    byID(`to-${page}`).ariaCurrent = isShown ? "page" : null;
  }
  if (onData) byID("to-data").href = location.hash;
  if (onData && hasCredentials()) dataPage.open();
}

async function poll() {
  try {
    if (!document.hidden) await refresh();
  } catch (failure) {
    if (!main.isConnected) return; // The user has logged out.
    const cause = failure instanceof Refusal ? "The node refuses" : "This node does not answer";
    const age = updatedAt ? ` What is shown is from ${formatTime(updatedAt)} UTC.` : "";
    byID(main.hidden ? "login-problem" : "problem").textContent = `${cause}: ${failure.message}.${age}`;
    byID("login").hidden = !main.hidden;
    main.classList.add("stale");
  }
  setTimeout(poll, pollMillis());
}

async function refresh() {
  const overview = await fetchOverview(since);
  const rightsChanged = shown && shown.limited !== overview.limited;
  shown = overview;
  // A user who is no longer limited needs the past again, and events that were not known are asked for again.
  if (rightsChanged) since = 0;
  else if (overview.eventsKnown || overview.limited) since = overview.now - OVERLAP_SECONDS;
  if (rightsChanged) rejected.refresh();
  byID("login").hidden = true;
  main.hidden = false;
  main.classList.remove("stale");
  updatedAt = overview.now;
  nodes = (overview.nodes ?? []).filter(({ state }) => state !== "removed");
  showProblems(overview);
  byID("limited").hidden = !overview.limited;
  byID("heat").hidden = byID("heat-detail").hidden = overview.limited;
  heatMap.update(overview);
  showTotals(overview);
  showNodes();
  showLists(overview);
  showEvents();
  if (isDataPage()) {
    dataPage.refresh();
  } else {
    rejected.refreshIfDue();
    refreshStatementsIfDue(overview);
  }
  refreshViewsIfDue().then(() => main.isConnected && !main.classList.contains("stale") && showProblems(shown));
  if (!byID("who").textContent) showUser();
}

async function showUser() {
  const { rows } = await runSQL("SELECT current_user").catch(() => ({}));
  if (main.isConnected) byID("who").textContent = rows ? `Logged in as ${rows[0][0]}` : "";
}

function showProblems({ problem, wait, weak }) {
  const refusing = (weak ?? []).filter((range) => range.refusing).length;
  const name = (which, test) => {
    const ids = nodes.filter(test).map(({ id }) => id);
    const more = ids.length > NAMED_NODES ? ` and ${ids.length - NAMED_NODES} more` : "";
    return ids.length && `${which}: ${ids.length > 1 ? "nodes" : "node"} ${ids.slice(0, NAMED_NODES).join(", ")}${more}.`;
  };
  byID("problem").textContent = [
    refusing && `${refusing} of the ranges ${refusing > 1 ? "have" : "has"} no majority, so reads and writes there are refused.`,
    wait && `Waiting: ${wait}.`,
    name("Not answering", ({ state }) => state === "dead" || state === "suspect"),
    name("Not heard from yet", ({ state }) => state === "unknown"),
    name("Memory is full, so new sensors are refused", (node) => node.problem.includes("memory full")),
    name("The disk is full, so writes are refused", (node) => node.problem.includes("disk full")),
    viewTrouble,
    problem,
  ].filter(Boolean).join(" ");
}

function showTotals(overview) {
  const up = nodes.filter(isUp);
  const sum = (field) => up.reduce((total, { load }) => total + load[field], 0);
  const [queries = "unknown", errors = "unknown", readings = "unknown", p99] = traffic.update(overview).map(formatNumber);
  const totals = {
    "Nodes up": `${formatNumber(up.length)} of ${formatNumber(nodes.length)}`,
    ...(!overview.limited && { "Ranges": overview.rangesKnown ? formatNumber(overview.ranges.length) : "unknown" }),
    "Queries/s": queries,
    "Errors/s": errors,
    "Readings/s": readings,
    "Query p99": p99 ? `${p99} ms` : "unknown",
    "Cores in use": formatNumber(sum("CPUMillisPerSecond") / 1000),
    "Memory": `${formatNumber(sum("MemoryBytes") / 2 ** 30)} GiB`,
  };
  byID("totals").replaceChildren(...Object.entries(totals).map(([name, value]) => {
    const pair = element("div", "");
    pair.append(element("dt", name), element("dd", value));
    return pair;
  }));
}

function conditionOf(node) {
  return [node.state, node.problem].filter(Boolean).join(", ");
}

// A node that does not answer has no current load.
function figuresOf(node) {
  const { load } = node;
  return [load.CPUMillisPerSecond, load.QueriesPerSecond, load.WritesPerSecond, load.QueryP99Millis,
    load.Replicas, load.Leaders, load.Sensors, load.MemoryBytes / 2 ** 20, load.DiskBytes / 2 ** 20].map((figure) => (isUp(node) ? figure : ""));
}

function showNodes() {
  const filter = byID("node-filter").value.toLowerCase();
  const isWell = (node) => conditionOf(node) === "live";
  const listed = nodes
    .filter((node) => `${node.id} ${node.machine} ${node.zone} ${conditionOf(node)}`.toLowerCase().includes(filter))
    .sort((a, b) => isWell(a) - isWell(b) || b.load.CPUMillisPerSecond - a.load.CPUMillisPerSecond);
  showTable(byID("nodes"),
    ["Node", "Machine", "Zone", "State", "CPU ms/s", "Queries/s", "Readings/s", "p99 ms", "Replicas", "Leads", "Sensors", "Memory MiB", "Disk MiB"],
    listed.map((node) => Object.assign([String(node.id), node.machine, node.zone, conditionOf(node), ...figuresOf(node)], { className: isWell(node) ? "" : "unwell" })),
    "None.", nodes.map(conditionOf).join());
}

function showLists({ spans, weak, devices, rangesKnown, limited }) {
  const lacking = (weak ?? []).map(({ range, span, problem }) => [String(range), spans[span].startLabel, spans[span].endLabel, problem]);
  showTable(byID("weak"), ["Range", "From", "To", "Problem"], lacking, limited ? WITHHELD : rangesKnown ? "None." : "The ranges are not known.", `${rangesKnown} ${lacking}`);
  showTable(byID("devices"), ["CPU ms/s", "Device"], (devices ?? []).map(({ name, path, millisPerSecond }) => [millisPerSecond, link(name, addressOf({ path }))]));
}

function showEvents() {
  const { eventsKnown, limited } = shown, words = wordsOf(byID("event-filter").value.toLowerCase());
  const events = [...heatMap.events.values()].sort((a, b) => b.at - a.at).map(({ at, kind, node, range, span, reason }) =>
    [formatTime(at), kind, node ? String(node) : "", range ? String(range) : "", span.start < span.end ? `${span.startLabel} to ${span.endLabel}` : "", reason])
    .filter((row) => words.every((word) => row.join(" ").toLowerCase().includes(word)));
  if (!eventsKnown && !limited) events.unshift(["", "", "", "", "", "The newest events are not known."]);
  showTable(byID("events"), ["Time (UTC)", "Kind", "Node", "Range", "Keys", "Reason"], events, limited ? WITHHELD : "None.", `${eventsKnown} ${limited}`);
}

byID("login").addEventListener("submit", (submit) => {
  submit.preventDefault();
  // A token that is copied from a terminal often brings a space along.
  logIn(byID("user").value, byID("password").value.replace(/^\s*([A-Z2-7]{26}|[a-z2-7]{26})\s*$/, "$1"));
  location.reload();
});
byID("logout").addEventListener("click", () => logOut());
byID("node-filter").addEventListener("input", showNodes);
byID("event-filter").addEventListener("input", showEvents);
startSQLBox({ form: byID("sql-form"), stop: byID("sql-stop"), text: byID("sql"), status: byID("sql-status"), chartParent: byID("sql-chart"), table: byID("sql-result") });
addEventListener("hashchange", showPage);
showPage();
if (hasCredentials()) poll(); else showLogin(logOutReason());

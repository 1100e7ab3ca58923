// Logs in, polls the node, and fills the page.

import { Refusal, fetchOverview, hasCredentials, logIn, logOut, logOutReason, runSQL } from "./api.js";
import { HeatMap } from "./heatmap.js";
import { RejectedList } from "./rejected.js";
import { startSQLBox } from "./sqlbox.js";
import { element, formatNumber, formatTime, lineChart, showTable } from "./widgets.js";

const KEPT_POINTS = 450;
// Each poll asks for a little of the past again, since nodes record at their own times.
const OVERLAP_SECONDS = 10;

// Charts do not join points that are further apart than this many polls, and the wait for one.
const GAP_POLLS = 3, GAP_SECONDS = 3;

const byID = (id) => document.getElementById(id);
const main = document.querySelector("main");
const heatMap = new HeatMap(byID("heat"), byID("heat-detail"));
const rejected = new RejectedList({ reasons: byID("rejected-reasons"), filter: byID("rejected-filter"), table: byID("rejected") });
const history = [];
let charts, nodes = [], since = 0, updatedAt;

const isUp = ({ state }) => state === "live" || state === "draining";
// An overview asks every node, so a large cluster is asked less often.
const pollMillis = () => Math.max(2000, 10 * nodes.length);

function showLogin(problem) {
  byID("login").hidden = false;
  byID("login-problem").textContent = problem;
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
  since = overview.now - OVERLAP_SECONDS;
  byID("login").hidden = true;
  main.hidden = false;
  main.classList.remove("stale");
  updatedAt = overview.now;
  nodes = (overview.nodes ?? []).filter(({ state }) => state !== "removed");
  showProblems(overview);
  heatMap.update(overview);
  showTotals(overview);
  showNodes();
  showLists(overview);
  rejected.refreshIfDue();
  if (!byID("who").textContent) showUser();
}

async function showUser() {
  const { rows } = await runSQL("SELECT current_user").catch(() => ({}));
  if (main.isConnected) byID("who").textContent = rows ? `Logged in as ${rows[0][0]}` : "";
}

function showProblems({ problem, weak }) {
  const refusing = (weak ?? []).filter((range) => range.refusing).length;
  const down = nodes.filter(({ state }) => state === "dead" || state === "suspect").length;
  const unheard = nodes.filter(({ state }) => state === "unknown").length;
  const full = (what) => nodes.filter((node) => node.problem.includes(`${what} full`)).length;
  byID("problem").textContent = [
    refusing && `Ranges with no majority, which refuse reads and writes: ${refusing}.`,
    down && `Nodes that do not answer: ${down}.`,
    unheard && `Nodes that have not been heard from yet: ${unheard}.`,
    full("memory") && `Nodes whose memory is full, so that new sensors are refused: ${full("memory")}.`,
    full("disk") && `Nodes whose disk is full, so that writes are refused: ${full("disk")}.`,
    problem,
  ].filter(Boolean).join(" ");
}

function showTotals(overview) {
  const up = nodes.filter(isUp);
  const sum = (field) => up.reduce((total, { load }) => total + load[field], 0);
  const p99 = Math.max(0, ...up.map(({ load }) => load.QueryP99Millis));
  const totals = {
    "Nodes up": `${formatNumber(up.length)} of ${formatNumber(nodes.length)}`,
    "Ranges": overview.rangesKnown ? formatNumber(overview.ranges.length) : "unknown",
    "Queries/s": formatNumber(sum("QueriesPerSecond")),
    "Readings/s": formatNumber(sum("WritesPerSecond")),
    "Query p99": `${formatNumber(p99)} ms`,
    "Cores in use": formatNumber(sum("CPUMillisPerSecond") / 1000),
    "Memory": `${formatNumber(sum("MemoryBytes") / 2 ** 30)} GiB`,
  };
  byID("totals").replaceChildren(...Object.entries(totals).map(([name, value]) => {
    const pair = element("div", "");
    pair.append(element("dt", name), element("dd", value));
    return pair;
  }));

  const previous = history.at(-1)?.[0];
  if (overview.now - previous > GAP_POLLS * pollMillis() / 1000 + GAP_SECONDS) history.push([previous + 1, null, null, null]);
  history.push([overview.now, sum("QueriesPerSecond"), sum("WritesPerSecond"), p99]);
  history.splice(0, history.length - KEPT_POINTS);
  const [times, queries, readings, latencies] = history[0].map((_, i) => history.map((point) => point[i]));
  charts ??= {
    rates: lineChart(byID("rates"), ["queries", "readings"], { twoScales: true }),
    latency: lineChart(byID("latency"), ["p99"]),
  };
  byID("rates").dataset.gaps = queries.filter((rate) => rate === null).length;
  charts.rates.setData([times, queries, readings]);
  charts.latency.setData([times, latencies]);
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
  const shown = nodes
    .filter((node) => `${node.id} ${node.machine} ${node.zone} ${conditionOf(node)}`.toLowerCase().includes(filter))
    .sort((a, b) => isWell(a) - isWell(b) || b.load.CPUMillisPerSecond - a.load.CPUMillisPerSecond);
  showTable(byID("nodes"),
    ["Node", "Machine", "Zone", "State", "CPU ms/s", "Queries/s", "Readings/s", "p99 ms", "Replicas", "Leads", "Sensors", "Memory MiB", "Disk MiB"],
    shown.map((node) => [String(node.id), node.machine, node.zone, conditionOf(node), ...figuresOf(node)]), "None.", nodes.map(conditionOf).join());
}

function showLists({ spans, weak, devices, queries, isAdmin, rangesKnown, eventsKnown }) {
  const ranking = (list) => (list ?? []).map(({ name, millisPerSecond }) => [millisPerSecond, name]);
  const lacking = (weak ?? []).map(({ range, span, problem }) => [String(range), spans[span].startLabel, spans[span].endLabel, problem]);
  showTable(byID("weak"), ["Range", "From", "To", "Problem"], lacking, rangesKnown ? "None." : "The ranges are not known.", `${rangesKnown} ${lacking}`);
  showTable(byID("devices"), ["CPU ms/s", "Device"], ranking(devices));
  showTable(byID("queries"), ["Running ms/s", "Statement"], ranking(queries), isAdmin ? "None." : "Only an admin sees these.", isAdmin);
  const events = [...heatMap.events.values()].sort((a, b) => b.at - a.at).map(({ at, kind, range, span, reason }) =>
    [formatTime(at), kind, range ? String(range) : "", span.start < span.end ? `${span.startLabel} to ${span.endLabel}` : "", reason]);
  if (!eventsKnown) events.unshift(["", "", "", "", "The newest events are not known."]);
  showTable(byID("events"), ["Time (UTC)", "Kind", "Range", "Keys", "Reason"], events, "None.", eventsKnown);
}

byID("login").addEventListener("submit", (submit) => {
  submit.preventDefault();
  logIn(byID("user").value, byID("password").value);
  location.reload();
});
byID("logout").addEventListener("click", () => logOut());
byID("node-filter").addEventListener("input", showNodes);
startSQLBox({ form: byID("sql-form"), stop: byID("sql-stop"), text: byID("sql"), status: byID("sql-status"), chartParent: byID("sql-chart"), table: byID("sql-result") });
if (hasCredentials()) poll(); else showLogin(logOutReason());

// Logs in, polls the node, and fills the page.

import { fetchOverview, hasCredentials, logIn, logOut, logOutReason, runSQL } from "./api.js";
import { HeatMap } from "./heatmap.js";
import { RejectedList } from "./rejected.js";
import { startSQLBox } from "./sqlbox.js";
import { element, formatNumber, formatTime, lineChart, showTable } from "./widgets.js";

const KEPT_POINTS = 450;
// Each poll asks for a little of the past again, since nodes record at their own times.
const OVERLAP_SECONDS = 10;

const byID = (id) => document.getElementById(id);
const main = document.querySelector("main");
const heatMap = new HeatMap(byID("heat"), byID("heat-detail"));
const rejected = new RejectedList({ reasons: byID("rejected-reasons"), filter: byID("rejected-filter"), table: byID("rejected") });
const history = [];
let charts, nodes = [], since = 0, updatedAt;

function showLogin(problem) {
  byID("login").hidden = false;
  byID("login-problem").textContent = problem;
}

async function poll() {
  try {
    if (!document.hidden) await refresh();
  } catch (failure) {
    const age = updatedAt ? ` What is shown is from ${formatTime(updatedAt)} UTC.` : "";
    byID(main.hidden ? "login-problem" : "problem").textContent = `This node does not answer: ${failure.message}.${age}`;
    byID("login").hidden = !main.hidden;
    main.classList.add("stale");
  }
  // An overview asks every node, so a large cluster is asked less often.
  setTimeout(poll, Math.max(2000, 10 * nodes.length));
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
  byID("who").textContent = rows ? `Logged in as ${rows[0][0]}` : "";
}

function showProblems({ problem, weak }) {
  const refusing = (weak ?? []).filter((range) => range.refusing).length;
  const down = nodes.filter(({ state }) => state === "dead" || state === "suspect").length;
  byID("problem").textContent = [
    refusing && `Ranges with no majority, which refuse reads and writes: ${refusing}.`,
    down && `Nodes that do not answer: ${down}.`,
    problem,
  ].filter(Boolean).join(" ");
}

function showTotals(overview) {
  const up = nodes.filter(({ state }) => state === "live" || state === "draining");
  const sum = (field) => up.reduce((total, { load }) => total + load[field], 0);
  const p99 = Math.max(0, ...up.map(({ load }) => load.QueryP99Millis));
  const totals = {
    "Nodes up": `${formatNumber(up.length)} of ${formatNumber(nodes.length)}`,
    "Ranges": formatNumber(overview.ranges?.length ?? 0),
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

  history.push([overview.now, sum("QueriesPerSecond"), sum("WritesPerSecond"), p99]);
  history.splice(0, history.length - KEPT_POINTS);
  const [times, queries, readings, latencies] = history[0].map((_, i) => history.map((point) => point[i]));
  charts ??= {
    rates: lineChart(byID("rates"), ["queries", "readings"], { twoScales: true }),
    latency: lineChart(byID("latency"), ["p99"]),
  };
  charts.rates.setData([times, queries, readings]);
  charts.latency.setData([times, latencies]);
}

function showNodes() {
  const filter = byID("node-filter").value.toLowerCase();
  const shown = nodes
    .filter(({ id, machine, zone, state }) => `${id} ${machine} ${zone} ${state}`.toLowerCase().includes(filter))
    .sort((a, b) => (a.state === "live") - (b.state === "live") || b.load.CPUMillisPerSecond - a.load.CPUMillisPerSecond);
  showTable(byID("nodes"),
    ["Node", "Machine", "Zone", "State", "CPU ms/s", "Queries/s", "Readings/s", "p99 ms", "Replicas", "Leads", "Sensors", "Memory MiB", "Disk MiB"],
    shown.map(({ id, machine, zone, state, load }) => [
      String(id), machine, zone, state, load.CPUMillisPerSecond, load.QueriesPerSecond, load.WritesPerSecond, load.QueryP99Millis,
      load.Replicas, load.Leaders, load.Sensors, load.MemoryBytes / 2 ** 20, load.DiskBytes / 2 ** 20]));
}

function showLists({ spans, weak, devices, queries }) {
  const ranking = (list) => (list ?? []).map(({ name, millisPerSecond }) => [millisPerSecond, name]);
  showTable(byID("weak"), ["Range", "From", "To", "Problem"],
    (weak ?? []).map(({ range, span, problem }) => [String(range), spans[span].startLabel, spans[span].endLabel, problem]));
  showTable(byID("devices"), ["CPU ms/s", "Device"], ranking(devices));
  showTable(byID("queries"), ["Running ms/s", "Statement"], ranking(queries));
  showTable(byID("events"), ["Time (UTC)", "Kind", "Range", "Keys", "Reason"],
    [...heatMap.events.values()].sort((a, b) => b.at - a.at).map(({ at, kind, range, span, reason }) =>
      [formatTime(at), kind, range ? String(range) : "", span.start < span.end ? `${span.startLabel} to ${span.endLabel}` : "", reason]));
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

// The SQL box, which charts a result whose first column is a time. It runs one text at a time.

import { runSQL } from "./api.js";
import { element, lineChart, showTable } from "./widgets.js";

const MAX_SERIES = 16;
const DOUBLE_CLICK_MS = 500;
const UNKNOWN_OUTCOME = "A change that it made may or may not have been saved.";

export function startSQLBox({ form, stop, text, status, chartParent, table }) {
  let chart, running, last = { at: -Infinity };
  text.addEventListener("keydown", (key) => {
    if (key.key === "Enter" && (key.ctrlKey || key.metaKey) && !key.repeat) form.requestSubmit();
  });
  stop.addEventListener("click", () => running?.abort());
  form.addEventListener("submit", async (submit) => {
    submit.preventDefault();
    if (running || (text.value === last.text && performance.now() - last.at < DOUBLE_CLICK_MS)) return;
    running = new AbortController();
    last = { text: text.value, at: performance.now() };
    text.readOnly = true;
    stop.hidden = false;
    Object.assign(status, { textContent: "Running…", className: "" });
    chart?.destroy();
    chartParent.replaceChildren();
    table.replaceChildren();

    const result = await runSQL(last.text, running.signal).catch((failure) => ({
      error: `${running.signal.aborted ? "Stopped" : failure.message}. ${UNKNOWN_OUTCOME}`,
    }));
    running = undefined;
    text.readOnly = false;
    stop.hidden = true;
    const outcome = result.truncated ? `Done. Only the first ${result.rows.length} rows were fetched` : result.tag;
    status.textContent = result.error || `${outcome}, in ${Math.round(performance.now() - last.at)} ms`;
    status.className = result.error ? "problem" : "";
    const columns = result.columns ?? [], rows = result.rows ?? [];
    showTable(table, columns.map(({ name }) => name), rows, "");
    chart = draw(chartParent, pivot(columns, rows));
  });
}

function draw(parent, { series, times, overwritten }) {
  if (!series.length) return undefined;
  const shown = series.slice(0, MAX_SERIES);
  const chart = lineChart(parent, shown.map(({ label }) => label), { fromZero: false });
  // A line is broken at a NULL, and runs on past a time for which it has no row.
  chart.setData([times, ...shown.map(({ points }) => times.map((at) => points.get(at)))]);
  if (series.length > shown.length) parent.append(element("p", `Only the first ${MAX_SERIES} of ${series.length} series are drawn.`, "empty"));
  if (overwritten) parent.append(element("p", "Some rows share a series and a time, and only the last of them is drawn.", "empty"));
  return chart;
}

// parseTime reads a time with no offset as UTC.
function parseTime(text, category) {
  if (category === "N") return Number(text);
  return Date.parse(/:\d\d(\.\d+)?$/.test(text) && !/[+-]\d\d:\d\d$/.test(text) ? `${text}Z` : text) / 1000;
}

// pivot makes a series of each number column, for each value of the text columns.
function pivot(columns, rows) {
  const series = new Map(), times = new Set();
  let overwritten = false;
  if (columns[0]?.category !== "D" && columns[0]?.name !== "time") return { series: [] };
  const names = columns.map(({ name }, i) => (columns.filter((other) => other.name === name).length > 1 ? `${name} (column ${i + 1})` : name));
  for (const row of rows) {
    const at = parseTime(row[0], columns[0].category);
    if (row[0] === null || Number.isNaN(at)) continue;
    times.add(at);
    const labels = row.filter((_, i) => i > 0 && columns[i].category === "S");
    columns.forEach(({ category }, i) => {
      if (i === 0 || category !== "N") return;
      const key = JSON.stringify([i, labels]);
      if (!series.has(key)) series.set(key, { label: [...labels, names[i]].join(" "), points: new Map() });
      const { points } = series.get(key);
      overwritten ||= points.has(at);
      points.set(at, row[i] === null || !Number.isFinite(Number(row[i])) ? null : Number(row[i]));
    });
  }
  return { series: [...series.values()], times: [...times].sort((a, b) => a - b), overwritten };
}

// The SQL box, which charts a result whose first column is a time.

import { runSQL } from "./api.js";
import { lineChart, showTable } from "./widgets.js";

const MAX_SERIES = 16;

export function startSQLBox({ form, text, status, chartParent, table }) {
  let chart;
  text.addEventListener("keydown", (key) => {
    if (key.key === "Enter" && (key.ctrlKey || key.metaKey)) form.requestSubmit();
  });
  form.addEventListener("submit", async (submit) => {
    submit.preventDefault();
    status.textContent = "Running…";
    const started = performance.now();
    const result = await runSQL(text.value).catch((failure) => ({ error: failure.message }));
    const outcome = result.truncated ? `The first ${result.rows.length} rows` : result.tag;
    status.textContent = result.error || `${outcome}, in ${Math.round(performance.now() - started)} ms`;
    status.className = result.error ? "problem" : "";

    const columns = result.columns ?? [], rows = result.rows ?? [];
    showTable(table, columns.map(({ name }) => name), rows, "");
    chart?.destroy();
    const { times, series } = pivot(columns, rows);
    chart = series.size ? lineChart(chartParent, [...series.keys()], { fromZero: false }) : undefined;
    chart?.setData([times, ...[...series.values()].map((points) => times.map((at) => points.get(at) ?? null))]);
  });
}

// pivot makes a series of each number column, for each value of the text columns.
function pivot(columns, rows) {
  const series = new Map(), times = new Set();
  if (columns[0]?.category !== "D" && columns[0]?.name !== "time") return { series };
  for (const row of rows) {
    const at = columns[0].category === "N" ? Number(row[0]) : Date.parse(row[0]) / 1000;
    if (row[0] === null || Number.isNaN(at)) continue;
    times.add(at);
    const labels = row.filter((_, i) => columns[i].category === "S");
    columns.forEach(({ name, category }, i) => {
      if (i === 0 || category !== "N" || row[i] === null) return;
      const label = [...labels, name].join(" ");
      if (!series.has(label) && series.size < MAX_SERIES) series.set(label, new Map());
      series.get(label)?.set(at, Number(row[i]));
    });
  }
  return { series, times: [...times].sort((a, b) => a - b) };
}

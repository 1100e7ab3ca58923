// The SQL box, which charts a result whose first column is a time. It runs one text at a time.

import { fetchTicket, runOnce } from "./api.js";
import { OFF_SCALE_NOTE, lineChart, setPoints, toPoint } from "./chart.js";
import { element, showTable } from "./widgets.js";

const MAX_SERIES = 16;
const MAX_KEPT_LENGTH = 1 << 20;
const TOO_LARGE = 413;
const DOUBLE_CLICK_MS = 500;
const UNKNOWN_OUTCOME = "A change that it made may or may not have been saved.";

export function startSQLBox({ form, stop, text, status, chartParent, table }) {
  let chart, running, last = { at: -Infinity };
  text.addEventListener("keydown", (key) => {
    if (key.key === "Enter" && (key.ctrlKey || key.metaKey) && !key.repeat) form.requestSubmit();
  });
  text.value = sessionStorage.statement ?? text.value;
  text.addEventListener("input", () => { sessionStorage.statement = text.value.length > MAX_KEPT_LENGTH ? "" : text.value; });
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

    const result = await run(last.text, running.signal);
    running = undefined;
    text.readOnly = false;
    stop.hidden = true;
    if (result.position) result.error += pointAt(text, result.position);
    status.textContent = result.error || `${summary(result)}, in ${Math.round(performance.now() - last.at)} ms`;
    status.className = result.error ? "problem" : "";
    const outcomes = [...(result.earlier ?? []), result];
    outcomes.forEach((outcome, i) => showOutcome(table, outcome, outcomes.length > 1 && i + 1));
    const { columns, rows } = outcomes.findLast((outcome) => outcome.columns) ?? {};
    chart = draw(chartParent, pivot(columns ?? [], rows ?? []));
  });
}

// run gives a failure as a result. A refusal may be that of the browser's repeat, so it shows that nothing ran only if the text is too large.
async function run(text, signal) {
  let ticket;
  try {
    ticket = await fetchTicket(signal);
    return await runOnce(text, ticket, signal);
  } catch ({ message, status }) {
    if (signal.aborted) return { error: `Stopped. ${UNKNOWN_OUTCOME}` };
    return { error: !ticket || status === TOO_LARGE ? `Nothing ran: ${message}.` : `No result came: ${message}. ${UNKNOWN_OUTCOME}` };
  }
}

// pointAt puts the caret at a position, which counts characters from 1, and names it.
function pointAt(text, position) {
  const before = [...text.value].slice(0, position - 1).join(""), lines = before.split("\n");
  text.focus({ preventScroll: true });
  text.setSelectionRange(before.length, before.length + 1);
  return `, at line ${lines.length}, column ${[...lines.at(-1)].length + 1}`;
}

function summary({ tag, rows, truncated, rolledBack }) {
  const done = truncated ? `${tag || "Done"}. Only the first ${rows?.length ?? 0} rows were fetched` : tag || "Done";
  return rolledBack ? `${done}, rolled back` : done;
}

// showOutcome adds what one statement gave. It has a number if it is one of several.
function showOutcome(parent, outcome, number) {
  if (number) parent.append(element("p", `${number}. ${outcome.error || summary(outcome)}`, outcome.error || outcome.rolledBack ? "problem" : "empty"));
  parent.append(...(outcome.notes ?? []).map((note) => element("p", note, "note")));
  if (!outcome.columns) return;
  const table = parent.appendChild(element("div", "", "table"));
  showTable(table, outcome.columns.map(({ name }) => name), outcome.rows ?? [], null);
}

function draw(parent, { series, times, overwritten, undrawn }) {
  if (!series.length) return undefined;
  const shown = series.slice(0, MAX_SERIES);
  const describe = (_n, i, at) => shown[i].points.get(times[at]) ?? "";
  const chart = lineChart(parent, shown.map(({ label }) => label), { fromZero: false, describe });
  // A line is broken at a NULL, but not at a time that only other series have.
  const marked = setPoints(chart, [times, ...shown.map(({ points }) => times.map((at) => (points.has(at) ? toPoint(points.get(at)) : undefined)))]);
  if (marked) parent.append(element("p", OFF_SCALE_NOTE, "empty"));
  if (series.length > shown.length) parent.append(element("p", `Only the first ${MAX_SERIES} of ${series.length} series are drawn.`, "empty"));
  if (overwritten) parent.append(element("p", "Some rows share a series and a time, and only the last of them is drawn.", "empty"));
  if (undrawn) parent.append(element("p", "Some rows are not drawn, since a value is NaN or infinite, or a time has no place on the axis.", "empty"));
  return chart;
}

// A number in a column named "time" is taken for Unix seconds if it lies between 1973 and 2286.
const LEAST_SECONDS = 1e8, MOST_SECONDS = 1e10;

function holdsTimes(columns, rows) {
  const { name, category } = columns[0] ?? {};
  if (category === "D") return true;
  return name === "time" && category === "N" && rows.every(([at]) => at === null || (at >= LEAST_SECONDS && at < MOST_SECONDS));
}

// parseTime reads a time with no offset as UTC. It gives NaN for what has no date of the common era.
function parseTime(text, category) {
  if (category === "N") return Number(text);
  const [, date, time = "00:00:00", fraction = 0, hours = "+00", minutes = ":00"] = /^(\d{4}-\d\d-\d\d)(?: ([\d:]+)(\.\d+)?([+-]\d\d)?(:\d\d)?)?$/.exec(text) ?? [];
  return date ? Date.parse(`${date}T${time}${hours}${minutes}`) / 1000 + Number(fraction) : NaN;
}

// keysOf lists the columns that tell series apart: texts, booleans, and numbers that are grouped by. Where that leaves rows
// with one time, as a view or a subquery may, the column of whole numbers with the fewest values that parts them is one too.
function keysOf(columns, rows) {
  const positions = (test) => [...columns.keys()].filter((i) => i > 0 && test(columns[i], i));
  const count = (keys) => new Set(rows.map((row) => JSON.stringify(keys.map((i) => row[i])))).size;
  const keys = positions(({ category, grouped }) => category === "S" || category === "B" || (grouped && category !== "D"));
  const numbers = positions(({ category }, i) => category === "N" && !keys.includes(i));
  if (!numbers.length) return keys.filter((i) => columns[i].category !== "N");
  if (numbers.length < 2 || count([0, ...keys]) === rows.length) return keys;
  const parting = numbers.filter((i) => rows.every((row) => /^-?\d+$/.test(row[i] ?? 0)) && count([0, ...keys, i]) === rows.length);
  return [...keys, ...parting.sort((a, b) => count([a]) - count([b])).slice(0, 1)];
}

// pivot makes a series of each other number column, for each value of the keys.
function pivot(columns, rows) {
  const series = new Map(), times = new Set();
  let overwritten = false, undrawn = false;
  if (!holdsTimes(columns, rows)) return { series: [] };
  const names = columns.map(({ name }, i) => (columns.filter((other) => other.name === name).length > 1 ? `${name} (column ${i + 1})` : name));
  const keys = keysOf(columns, rows);
  const labelOf = (value, i) => `${columns[i].category === "S" ? "" : `${names[i]} `}${value === "" ? "''" : value ?? "NULL"}`;
  for (const row of rows) {
    const at = parseTime(row[0], columns[0].category);
    const timeless = row[0] === null || Number.isNaN(at);
    undrawn ||= timeless;
    if (timeless) continue;
    times.add(at);
    const labels = keys.map((i) => row[i]);
    columns.forEach(({ category }, i) => {
      if (i === 0 || category !== "N" || keys.includes(i)) return;
      const key = JSON.stringify([i, labels]);
      if (!series.has(key)) series.set(key, { label: [...keys.map((each) => labelOf(row[each], each)), names[i]].join(" "), points: new Map() });
      const { points } = series.get(key);
      overwritten ||= points.has(at);
      undrawn ||= row[i] !== null && toPoint(row[i]) === null;
      points.set(at, row[i]);
    });
  }
  return { series: [...series.values()], times: [...times].sort((a, b) => a - b), overwritten, undrawn };
}

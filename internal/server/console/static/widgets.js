// Tables and line charts. Everything that they are given goes on the page as text.

const COLOURS = ["#0b6e99", "#d9730d", "#4d8b31", "#ad1a72", "#6940a5", "#937264", "#0f7b6c", "#e03e3e",
  "#1c2430", "#c9a400", "#56b4e9", "#f08fc0", "#8fce4b", "#1f3fd1", "#6b1f00", "#9aa3ad"];
export const MAX_TABLE_ROWS = 200;

export function element(tag, text, className = "") {
  return Object.assign(document.createElement(tag), { textContent: text, className });
}

export const byID = (id) => document.getElementById(id);
export const link = (text, href) => Object.assign(element("a", text), { href });

export const formatDate = (seconds) => new Date(seconds * 1000).toISOString().slice(0, 19).replace("T", " ");
export const formatNumber = (n) => n.toLocaleString("en", { maximumFractionDigits: Math.abs(n) < 10 ? 1 : 0 });
export const formatTime = (seconds) => new Date(seconds * 1000).toLocaleTimeString("en-GB", { timeZone: "UTC" });

const formatRate = (n) => (n === null || n === undefined ? "" : formatNumber(n));
// formatTick drops only the error of adding up an axis's steps.
const formatTick = (n) => (n === null ? "" : String(Number(n.toPrecision(15))));

const lastGists = new WeakMap();

function cellOf(value) {
  if (value instanceof Element) return element("td", "").appendChild(value).parentElement;
  const cell = element("td", typeof value === "number" ? formatNumber(value) : (value ?? "NULL"), value === null ? "null" : alignment(value));
  cell.title = value === null ? "No value" : cell.textContent;
  return cell;
}

const alignment = (value) => (typeof value === "number" ? "number" : "");

// morph makes a node like another, and keeps each part that is already so. A click or a tooltip there then survives.
function morph(kept, wanted) {
  while (kept.childNodes.length > wanted.childNodes.length) kept.lastChild.remove();
  [...wanted.childNodes].forEach((child, i) => {
    const old = kept.childNodes[i];
    if (!old) kept.append(child);
    else if (old.isEqualNode(child)) return;
    else if (old.cloneNode().isEqualNode(child.cloneNode()) && child.hasChildNodes()) morph(old, child);
    else old.replaceWith(child);
  });
}

// showTable leaves a table alone while text in it is selected, and says so. A new gist redraws it even then.
// A value may be an element, and a row may have a className. With a whenEmpty of null, an empty table shows its headings.
export function showTable(parent, headings, rows, whenEmpty = "None.", gist = "") {
  const selection = getSelection();
  if (!selection.isCollapsed && parent.contains(selection.anchorNode) && lastGists.get(parent) === gist) {
    return parent.querySelector(".paused") ?? parent.prepend(element("p", "This is not updated while text in it is selected.", "paused"));
  }
  lastGists.set(parent, gist);
  if (!rows.length && whenEmpty !== null) return parent.replaceChildren(element("p", whenEmpty, "empty"));
  const wanted = element("div", ""), table = wanted.appendChild(element("table", ""));
  table.insertRow().append(...headings.map((heading, i) => element("th", heading, alignment(rows.at(-1)?.[i]))));
  for (const row of rows.slice(0, MAX_TABLE_ROWS)) Object.assign(table.insertRow(), { className: row.className ?? "" }).append(...row.map(cellOf));
  const hidden = rows.length - MAX_TABLE_ROWS;
  if (hidden > 0) wanted.append(element("p", `${formatNumber(hidden)} more rows are not shown.`, "empty"));
  return morph(parent, wanted);
}

const DAY_SECONDS = 24 * 3600;

// timeLabels names the ticks of a time axis, by their date where they fall on midnight.
function timeLabels(_chart, ticks, _axis, _space, step) {
  const date = step < 30 * DAY_SECONDS ? { day: "numeric", month: "short" } : { month: "short", year: "numeric" };
  return ticks.map((tick) => {
    const time = formatTime(tick);
    if (step >= DAY_SECONDS || time === "00:00:00") return new Date(tick * 1000).toLocaleDateString("en-GB", { ...date, timeZone: "UTC" });
    return step < 60 ? time : time.slice(0, 5);
  });
}

// lineChart draws series against time. With twoScales, the second has its own axis. With band, the second and third bound an area. describe
// gives the text of a series' value at a position. onSelect takes the times between which the user has dragged.
export function lineChart(parent, labels, { twoScales = false, fromZero = true, band = false, describe = formatRate, onSelect } = {}) {
  const width = (_chart, ticks) => Math.max(60, 20 + 8 * Math.max(0, ...(ticks ?? []).map(({ length }) => length)));
  const scaleOf = (i) => (twoScales && i === 1 ? "right" : "y");
  const scale = fromZero ? { range: (_chart, _min, max) => [0, (max || 1) * 1.1] } : {};
  const axis = (i) => ({ scale: scaleOf(i), size: width, values: (_chart, ticks) => ticks.map(formatTick), ...(twoScales && { stroke: COLOURS[i] }) });
  const size = () => ({ width: parent.clientWidth, height: 170 });
  const chart = new uPlot({
    ...size(),
    tzDate: (seconds) => uPlot.tzDate(new Date(seconds * 1000), "Etc/UTC"),
    series: [
      { label: "Time (UTC)", value: (_chart, seconds) => (seconds === null ? "" : new Date(seconds * 1000).toISOString()) },
      ...labels.map((label, i) => ({ label, stroke: COLOURS[band ? 0 : i], ...(band && i > 0 && { width: 0, points: { show: false } }), scale: scaleOf(i), value: (_chart, n, _series, at) => describe(n, i, at) })),
    ],
    bands: band ? [{ series: [3, 2], fill: `${COLOURS[0]}33` }] : [],
    ...(onSelect && {
      cursor: { drag: { setScale: false, dist: 5 } },
      hooks: { setSelect: [(self) => self.select.width > 0 && onSelect(self.posToVal(self.select.left, "x"), self.posToVal(self.select.left + self.select.width, "x"))] },
    }),
    // One point gets a minute around it.
    scales: { x: { range: (self, min, max) => (self.data[0].length === 1 && !band ? [self.data[0][0] - 30, self.data[0][0] + 30] : [min, max]) }, y: scale, right: scale },
    axes: [{ values: timeLabels, space: 80 }, axis(0), ...(twoScales ? [{ ...axis(1), side: 1, grid: { show: false } }] : [])],
  }, [[], ...labels.map(() => [])], parent);
  const resizing = new ResizeObserver(() => chart.setSize(size()));
  resizing.observe(parent);
  chart.hooks.destroy = [() => resizing.disconnect()];
  return chart;
}

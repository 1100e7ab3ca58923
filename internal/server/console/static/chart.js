// Line charts. A chart shows no value that its data lacks, and hides none that it has.

import { formatNumber, formatTime } from "./widgets.js";

const COLOURS = ["#0b6e99", "#d9730d", "#4d8b31", "#ad1a72", "#6940a5", "#937264", "#0f7b6c", "#e03e3e",
  "#1c2430", "#c9a400", "#56b4e9", "#f08fc0", "#8fce4b", "#1f3fd1", "#6b1f00", "#9aa3ad"];
// A series is silent when it has no value for this many of its usual intervals, or for the second number if it is regular.
const SILENT_INTERVALS = 5, MISSED_INTERVALS = 1.5;
// No axis reaches this far. Devices send such values for a fault or an overflow.
export const OFF_SCALE = 1e30;
export const OFF_SCALE_NOTE = "A triangle marks a value beyond ±1e30, which is off the scale.";
const MARK_PIXELS = 9;
// A stretch of line that is narrower than a dot is drawn as dots.
const DOT_PIXELS = 5;
// This is uPlot's number for that kind of scale.
const ARCSINH = 4;

const formatRate = (n) => (n === null || n === undefined ? "" : formatNumber(n));
// formatTick drops only the error of adding up an axis's steps.
const formatTick = (n) => (n === null ? "" : String(Number(n.toPrecision(15))));

// A logarithmic axis starts at 0, though uPlot gives it a tick below that. On a long one, 1 is too close to 0.
const isSurplus = (tick, ticks) => tick < 0 || (tick === 1 && ticks.at(-1) > 1000);

// toPoint gives null for what cannot be drawn.
export const toPoint = (text) => (text !== null && Number.isFinite(Number(text)) ? Number(text) : null);

function formatInstant(seconds) {
  const whole = Math.floor(seconds), micros = String(Math.round((seconds - whole) * 1e6)).padStart(6, "0");
  return new Date(whole * 1000).toISOString().replace("000Z", `${micros.replace(/000$/, "")}Z`);
}

// longestJoined returns the longest of a series' intervals that is no silence. A series of two values has no usual interval but step.
// Buckets of that length can part two readings by one more than usual.
function longestJoined(intervals, step) {
  // Rows that lie on a grid are of buckets, however many of those are empty. Readings are often timed in whole seconds.
  const shortest = intervals.reduce((least, interval) => Math.min(least, interval), Infinity);
  if (!step && intervals.length > 1 && shortest > 1 && intervals.every((interval) => interval % shortest === 0)) return shortest;
  const usual = intervals.length > 1 ? intervals.toSorted((a, b) => a - b)[(intervals.length - 1) >> 1] : step;
  // Months differ by a tenth.
  const alike = intervals.filter((interval) => Math.abs(interval - usual) <= 0.11 * usual);
  return intervals.length < 2 || 2 * alike.length >= intervals.length ? MISSED_INTERVALS * usual + step : SILENT_INTERVALS * usual;
}

// stretchesOf lists the positions in each stretch of a series that a line may join. A null or a silence ends one.
function stretchesOf(times, values, step) {
  const present = [...values.keys()].filter((i) => values[i] !== undefined);
  const longest = longestJoined(present.slice(1).map((i, nth) => times[i] - times[present[nth]]), step);
  const stretches = [];
  present.forEach((i, nth) => {
    if (values[i] === null) return;
    const before = present[nth - 1];
    if (nth === 0 || values[before] === null || times[i] - times[before] > longest) stretches.push([]);
    stretches.at(-1).push(i);
  });
  return stretches;
}

// brokenLine returns the options that leave a series' silences blank, and give its lone values dots.
function brokenLine(colour, step) {
  const stretches = (chart, series) => stretchesOf(chart.data[0], chart.data[series], step);
  const x = (chart, i) => Math.round(chart.valToPos(chart.data[0][i], "x", true));
  return {
    stroke: colour,
    // A gap spares the pixels at its ends, where there may be a spike.
    gaps: (chart, series) => stretches(chart, series).flatMap((stretch, nth, all) => (nth ? [[x(chart, all[nth - 1].at(-1)) + 1, x(chart, stretch[0]) - 1]] : []))
      .filter(([from, to]) => from < to),
    points: {
      size: DOT_PIXELS,
      fill: colour,
      show: (chart, series) => chart.data[series].filter((value) => value !== undefined).length * 4 * DOT_PIXELS < chart.over.clientWidth,
      filter: (chart, series, showsAll) => (showsAll ? null
        : stretches(chart, series).filter((stretch) => x(chart, stretch.at(-1)) - x(chart, stretch[0]) < DOT_PIXELS).flat()),
    },
  };
}

const DAY_SECONDS = 24 * 3600;

// timeLabels names the ticks of a time axis, by their date where they fall on midnight.
function timeLabels(_chart, ticks, _axis, _space, step) {
  const date = step < 30 * DAY_SECONDS ? { day: "numeric", month: "short" } : { month: "short", year: "numeric" };
  return ticks.map((tick) => {
    const time = formatTime(tick);
    if (step < 1) return formatInstant(tick).slice("0000-00-00T00:".length, -1);
    if (step >= DAY_SECONDS || time === "00:00:00") return new Date(tick * 1000).toLocaleDateString("en-GB", { ...date, timeZone: "UTC" });
    return step < 60 ? time : time.slice(0, 5);
  });
}

// drawMarks puts a triangle at the top or the bottom for each value that is off the scale.
function drawMarks(chart) {
  const { ctx: pen, bbox: { top, height } } = chart, size = MARK_PIXELS * devicePixelRatio;
  pen.save();
  for (const { time, value, series } of chart.marks ?? []) {
    const x = chart.valToPos(time, "x", true), [tip, base] = value > 0 ? [top, top + size] : [top + height, top + height - size];
    pen.fillStyle = chart.series[series].stroke(chart, series);
    pen.fill(new Path2D(`M${x} ${tip}L${x - size / 2} ${base}H${x + size / 2}Z`));
  }
  pen.restore();
}

// setPoints gives a chart its times and series. It marks the values that are off the scale, and any further ones, and reports whether there are any.
export function setPoints(chart, [times, ...series], further = []) {
  const isOff = (value) => Math.abs(value) >= OFF_SCALE;
  chart.marks = [...further, ...series.flatMap((values, i) => values.flatMap((value, at) => (isOff(value) ? [{ time: times[at], value, series: i + 1 }] : [])))];
  chart.setData([times, ...series.map((values) => values.map((value) => (isOff(value) ? null : value)))]);
  return chart.marks.length > 0;
}

// lineChart draws series against time. With twoScales, the second has its own axis. With band, the second and third bound an area. describe
// gives the text of a series' value at a position. onSelect takes the times between which the user has dragged.
// step is the length of the buckets, if the values are of such. A logarithmic chart still has room for 0.
export function lineChart(parent, labels, { twoScales = false, fromZero = true, band = false, step = 0, logarithmic = false, describe = formatRate, onSelect } = {}) {
  const width = (_chart, ticks) => Math.max(60, 20 + 8 * Math.max(0, ...(ticks ?? []).map(({ length }) => length)));
  const scaleOf = (i) => (twoScales && i === 1 ? "right" : "y");
  const scale = fromZero ? { range: (_chart, _min, max) => [0, (max || 1) * 1.1], ...(logarithmic && { distr: ARCSINH }) } : {};
  const axis = (i) => ({ scale: scaleOf(i), size: width, values: (_chart, ticks) => ticks.map((tick) => formatTick(logarithmic && isSurplus(tick, ticks) ? null : tick)), ...(twoScales && { stroke: COLOURS[i] }) });
  const size = () => ({ width: parent.clientWidth, height: 170 });
  const chart = new uPlot({
    ...size(),
    tzDate: (seconds) => uPlot.tzDate(new Date(seconds * 1000), "Etc/UTC"),
    series: [
      { label: "Time (UTC)", value: (_chart, seconds) => (seconds === null ? "" : formatInstant(seconds)) },
      ...labels.map((label, i) => ({ label, ...brokenLine(COLOURS[band ? 0 : i], step), ...(band && i > 0 && { width: 0.3 }), scale: scaleOf(i), value: (_chart, n, _series, at) => describe(n, i, at) })),
    ],
    bands: band ? [{ series: [3, 2], fill: `${COLOURS[0]}33` }] : [],
    // Each series is read at the time that the legend names, and not at the nearest one at which it has a value.
    cursor: { dataIdx: (_chart, _series, at) => at, ...(onSelect && { drag: { setScale: false, dist: 5 } }) },
    hooks: {
      draw: [drawMarks],
      setSelect: onSelect ? [(self) => self.select.width > 0 && onSelect(self.posToVal(self.select.left, "x"), self.posToVal(self.select.left + self.select.width, "x"))] : [],
    },
    ...(band && { legend: { markers: { width: (_chart, i) => (i > 1 ? 0 : 2), fill: (_chart, i) => (i > 1 ? `${COLOURS[0]}33` : COLOURS[0]) } } }),
    // One point gets a minute around it.
    scales: { x: { range: (self, min, max) => (self.data[0].length === 1 && !band ? [self.data[0][0] - 30, self.data[0][0] + 30] : [min, max]) }, y: scale, right: scale },
    axes: [{ values: timeLabels, space: 80 }, axis(0), ...(twoScales ? [{ ...axis(1), side: 1, grid: { show: false } }] : [])],
  }, [[], ...labels.map(() => [])], parent);
  const resizing = new ResizeObserver(() => chart.setSize(size()));
  resizing.observe(parent);
  chart.hooks.destroy = [() => resizing.disconnect()];
  return chart;
}

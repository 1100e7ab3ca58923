// The heat map: time runs across, and the key space runs down.

import { FIRST_LINE, addressOf } from "./place.js";
import { formatNumber, formatTime } from "./widgets.js";

const LONGEST_SECONDS = 15 * 60;
const SHORTEST_SECONDS = 60;
const LEFT = 130, BOTTOM = 40, LABEL_HEIGHT = 16, TIME_WIDTH = 110;
const MARK_SIZE = 10, MAX_SHIFTS = 5;
const NO_RECORD = "#8a929c";
const FIRST_DEVICE = "02";
const MARKS = { split: "▼", move: "●", add_read_replica: "+", merge: "▲" };

export class HeatMap {
  cells = new Map();
  events = new Map();
  // gaps holds the times for which some load may have gone unrecorded.
  gaps = [];

  constructor(canvas, detail) {
    Object.assign(this, { canvas, detail });
    // It has no size while another page is shown.
    new ResizeObserver(() => {
      if (!this.ranges) return;
      this.layOut(this.to, this.ranges);
      this.draw();
    }).observe(canvas);
    canvas.addEventListener("mousemove", (move) => { detail.textContent = this.describe(move.offsetX, move.offsetY); });
    canvas.addEventListener("click", ({ offsetX, offsetY }) => {
      const span = this.cellAt(offsetX, offsetY)?.span ?? this.ranges?.findLast(({ start, end }) => start >= FIRST_DEVICE && this.y(start) <= offsetY && offsetY < this.y(end));
      if (span) location.hash = span.path?.length ? addressOf({ path: span.path }) : FIRST_LINE;
    });
  }

  update(overview) {
    const { spans, now } = overview;
    // What was fetched before the user was limited to plants is not theirs to see.
    if (overview.limited) for (const kept of [this.cells, this.events]) kept.clear();
    for (const [at, i, load] of overview.heat ?? []) this.cells.set(`${at} ${spans[i].start}`, { at, span: spans[i], load });
    for (const event of overview.events ?? []) {
      this.events.set(`${event.at} ${event.node} ${event.range} ${event.reason}`, { ...event, span: spans[event.span] });
    }
    for (const kept of [this.cells, this.events]) {
      for (const [key, { at }] of kept) if (at < now - LONGEST_SECONDS) kept.delete(key);
    }
    if (overview.limited) this.detail.textContent = "";
    this.step = overview.heatStep;
    // What this page has fetched while every node answered stays complete.
    if (!(overview.completeFrom <= this.fetchedUntil)) this.gaps.push([this.fetchedUntil ?? 0, overview.completeFrom]);
    this.gaps = this.gaps.filter(([, to]) => to > now - LONGEST_SECONDS);
    this.fetchedUntil = now;
    this.layOut(now, (overview.ranges ?? []).map((i) => spans[i]));
    this.draw();
  }

  // Every boundary that is or was a range's gets the same height.
  layOut(now, ranges) {
    this.shown = [...this.cells.values()].filter(({ span }) => span.start >= FIRST_DEVICE);
    this.ranges = ranges;
    this.labels = new Map();
    for (const span of [...ranges, ...this.shown.map((cell) => cell.span)]) {
      if (span.start >= FIRST_DEVICE) this.labels.set(span.start, span.startLabel).set(span.end, span.endLabel);
    }
    this.boundaries = [...this.labels.keys()].sort();
    // The first range starts at no name.
    if (this.labels.has(FIRST_DEVICE)) this.labels.set(FIRST_DEVICE, this.boundaries.length > 2 ? `before ${this.labels.get(this.boundaries[1])}` : "all devices");
    const height = this.canvas.clientHeight - BOTTOM, width = this.canvas.clientWidth - LEFT;
    const rows = new Map(this.boundaries.map((key, i) => [key, (height * i) / (this.boundaries.length - 1)]));
    this.y = (key) => rows.get(key) ?? rows.get(this.boundaries.find((boundary) => boundary >= key)) ?? height;
    this.from = this.shown.reduce((earliest, { at }) => Math.min(earliest, at), now - SHORTEST_SECONDS);
    this.to = now;
    this.x = (at) => LEFT + (width * (at - this.from)) / (this.to - this.from);
    this.marks = [...this.events.values()]
      .filter(({ kind, at, span }) => MARKS[kind] && at >= this.from && span.start >= FIRST_DEVICE)
      .map((event) => ({ event, x: this.x(event.at), y: (this.y(event.span.start) + this.y(event.span.end)) / 2 }));
    // Marks of one moment and place stand in a row, with the newest at that moment.
    const placed = new Set(), slot = ({ x, y }) => `${Math.round(x / MARK_SIZE)} ${Math.round(y / MARK_SIZE)}`;
    for (const mark of this.marks.sort((a, b) => b.event.at - a.event.at)) {
      for (let shifts = 0; shifts < MAX_SHIFTS && mark.x > LEFT + MARK_SIZE && placed.has(slot(mark)); shifts++) mark.x -= MARK_SIZE;
      placed.add(slot(mark));
    }
  }

  draw() {
    const { canvas } = this, { clientWidth: width, clientHeight: height } = canvas;
    Object.assign(canvas, { width: width * devicePixelRatio, height: height * devicePixelRatio });
    const pen = canvas.getContext("2d");
    pen.scale(devicePixelRatio, devicePixelRatio);
    pen.fillStyle = colour(0);
    pen.fillRect(LEFT, 0, width - LEFT, height - BOTTOM);
    pen.fillStyle = NO_RECORD;
    for (const [from, to] of this.gaps) {
      const left = Math.floor(this.x(Math.max(from, this.from)));
      pen.fillRect(left, 0, Math.max(0, Math.ceil(this.x(to)) - left), height - BOTTOM);
    }

    // The top hundredth is all one colour, so that a short bulk load does not dim the rest.
    this.shown.sort((a, b) => a.load - b.load);
    const hottest = Math.max(10, this.shown[Math.floor(0.99 * this.shown.length)]?.load ?? 0);
    for (const { at, span, load } of this.shown) {
      pen.fillStyle = colour(Math.min(1, Math.sqrt(load / hottest)));
      const x = Math.floor(this.x(at)), y = Math.floor(this.y(span.start));
      pen.fillRect(x, y, Math.ceil(this.x(at + this.step)) - x, Math.max(2, Math.ceil(this.y(span.end)) - y));
    }

    Object.assign(pen, { font: "11px system-ui, sans-serif", textAlign: "center", textBaseline: "middle", fillStyle: "white" });
    for (const { event, x, y } of this.marks) pen.fillText(MARKS[event.kind], x, y);

    pen.fillStyle = "#66707e";
    const ticks = Math.max(1, Math.floor((width - LEFT) / TIME_WIDTH));
    for (let tick = 0.5; tick < ticks; tick++) {
      const at = this.from + ((this.to - this.from) * tick) / ticks;
      pen.fillText(formatTime(at), this.x(at), height - BOTTOM + 10);
    }
    drawScale(pen, height - 8, hottest);
    Object.assign(pen, { textAlign: "right", textBaseline: "top" });
    let free = 0;
    for (const key of this.boundaries.slice(0, -1)) {
      if (this.y(key) < free) continue;
      pen.fillText(this.labels.get(key).slice(0, 32), LEFT - 6, this.y(key), LEFT - 6);
      free = this.y(key) + LABEL_HEIGHT;
    }
  }

  cellAt(x, y) {
    return this.shown?.findLast(({ at, span }) => x >= this.x(at) && x < this.x(at + this.step) && y >= this.y(span.start) && y < this.y(span.end));
  }

  describe(x, y) {
    const mark = this.marks?.find((each) => Math.hypot(each.x - x, each.y - y) < 6);
    if (mark) return `${formatTime(mark.event.at)} ${mark.event.kind} of range ${mark.event.range}: ${mark.event.reason}`;
    const cell = this.cellAt(x, y);
    if (!cell && this.gaps.some(([from, to]) => x >= this.x(from) && x < this.x(to))) {
      return "No record: a node that may have led these keys has died or started since.";
    }
    if (!cell) return "No load here.";
    return `${formatTime(cell.at)} ${cell.span.startLabel} to ${cell.span.endLabel}: ${formatNumber(cell.load)} ms of CPU a second`;
  }
}

function drawScale(pen, y, hottest) {
  const ink = pen.fillStyle;
  for (let x = 0; x < 80; x++) {
    pen.fillStyle = colour(x / 79);
    pen.fillRect(12 + x, y - 5, 1, 10);
  }
  pen.fillStyle = NO_RECORD;
  pen.fillRect(230, y - 5, 10, 10);
  Object.assign(pen, { fillStyle: ink, textAlign: "left" });
  pen.fillText("0", 2, y);
  pen.fillText(`${formatNumber(hottest)} ms of CPU a second`, 96, y, 128);
  pen.fillText("No record", 244, y);
}

// colour runs from dark blue through red to amber, and brightens all the way.
const colour = (heat) => `hsl(${225 + 175 * heat} ${45 + 50 * heat}% ${14 + 42 * heat}%)`;

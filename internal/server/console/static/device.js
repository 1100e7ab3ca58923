// One device: its sensors' newest values, live plots of the chosen ones, and its work orders.

import { OFF_SCALE, OFF_SCALE_NOTE, lineChart, setPoints, toPoint } from "./chart.js";
import { addressOf } from "./place.js";
import { contains, literal, onTyping, repeater, resultOf, rowsOf, shortened } from "./sql.js";
import { MAX_TABLE_ROWS, byID, element, formatDate, link, showTable } from "./widgets.js";

const EVERY_MS = 1000, LISTED_TEXTS = 20;
const HOUR = 3600, DAY = 24 * HOUR;
// Each window has its length and that of its buckets, in seconds.
const WINDOWS = { "10 seconds": [10, 0.02], "minute": [60, 0.1], "5 minutes": [300, 1], "10 minutes": [600, 2], "15 minutes": [900, 2], "hour": [HOUR, 10], "8 hours": [8 * HOUR, 60], "day": [DAY, 300], "week": [7 * DAY, HOUR], "month": [31 * DAY, 3 * HOUR], "13 months": [397 * DAY, DAY], "10 years": [3653 * DAY, 7 * DAY] };
const USUAL_WINDOW = "hour", SHORTEST_WINDOW = 10;

// windowOf takes a window's name, or any number of seconds. It gives undefined for anything else.
function windowOf(span) {
  if (Object.hasOwn(WINDOWS, span)) return WINDOWS[span];
  const length = Number(/^([1-9]\d*) seconds$/.exec(span)?.[1]);
  const [, step] = Object.values(WINDOWS).find(([each]) => each >= length) ?? [];
  return step && [length, step];
}

function formatAge(seconds) {
  if (Math.round(seconds) < 0) return `${formatAge(-seconds)} ahead`;
  const [length, unit] = [[DAY, "d"], [HOUR, "h"], [60, "min"], [1, "s"]].find(([each]) => seconds >= 2 * each) ?? [1, "s"];
  return `${Math.round(seconds / length)} ${unit}`;
}

const OVERFLOW = "22003", DENIED = "42501";

// fetchBuckets returns each bucket's time, and the mean, least and greatest of its values that are on the scale. If it has others,
// there follow the least and the greatest of those that are finite, and whether any is not.
async function fetchBuckets(from, step) {
  const select = (...figures) => `SELECT extract(epoch FROM time_bucket('${step} s', ts, timestamptz 'epoch')), ${figures} ${from}`;
  const each = (functions, filter) => functions.map((f) => `${f}(value) ${filter}`);
  // A test of values reads single readings, so it covers only the time that needs it.
  const sifted = (during) => rowsOf(`${select(each(["avg", "min", "max"], `FILTER (WHERE abs(value) < ${OFF_SCALE})`),
    each(["min", "max"], `FILTER (WHERE abs(value) >= ${OFF_SCALE} AND abs(value) < 'Infinity')`), "bool_or(abs(value) >= 'Infinity')")} ${during} GROUP BY 1 ORDER BY 1`);
  let rows;
  try {
    rows = await rowsOf(`${select(each(["avg", "min", "max"], ""))} GROUP BY 1 ORDER BY 1`);
  } catch (failure) {
    if (failure.message.includes(OVERFLOW)) return sifted("");
    throw failure;
  }
  const spoiled = rows.filter((row) => row.some((text) => !(Math.abs(text) < OFF_SCALE))).map(([at]) => Number(at));
  if (!spoiled.length) return rows;
  const mended = new Map((await sifted(`AND ts >= to_timestamp(${spoiled[0]}) AND ts < to_timestamp(${spoiled.at(-1) + step})`)).map((row) => [row[0], row]));
  return rows.map((row) => mended.get(row[0]) ?? row);
}

const marksOf = ([at, , , , ...off]) => off.slice(0, 2).filter(Boolean).map((value) => ({ time: Number(at), value: Number(value), series: 1 }));

// describe gives a bucket's mean, least or greatest. The last two include what is off the scale.
function describe(row, series) {
  if (!row) return "";
  const values = [toPoint(row[series + 1]), ...(series ? marksOf(row).map(({ value }) => value) : [])].filter((value) => value !== null);
  return values.length ? String((series === 1 ? Math.min : Math.max)(...values)) : "";
}

// An address has the end of its window as a date and time in UTC, and none while it follows the present.
const toUntil = (seconds) => new Date(Math.ceil(seconds) * 1000).toISOString().slice(0, 19);
const fromUntil = (text) => toPoint(Date.parse(`${text}Z`) / 1000);

// Plot draws a sensor's numbers, or lists its texts. If the sensor has been silent for the whole window, it shows the last one that had readings.
class Plot {
  constructor(sensor, onSelect) {
    Object.assign(this, { sensor, onSelect });
    this.box = element("div", "", "plot");
    this.note = element("small", "");
    this.closer = element("a", "Remove");
    this.box.appendChild(element("h2", sensor)).append(this.note, this.closer);
    this.body = this.box.appendChild(element("div", ""));
    this.texts = this.box.appendChild(element("div", "", "table"));
  }

  async refresh(source, [length, step], until) {
    const from = (kind) => `${source.from(kind)} AND sensor = ${literal(this.sensor)}${until === null ? "" : ` AND ts <= to_timestamp(${until})`}`;
    const [[now, newest]] = await rowsOf(`SELECT extract(epoch FROM now()), extract(epoch FROM greatest(${source.kinds.map((kind) => `(SELECT max(ts) ${from(kind)})`)}))`);
    const silent = until === null && newest !== null && newest < now - length;
    const end = this.end = until ?? Number(silent ? newest : Math.max(now, newest));
    const start = Math.floor((end - length) / step) * step;
    const [rows, texts] = await Promise.all([
      fetchBuckets(`${from("number")} AND ts >= to_timestamp(${start})`, step),
      source.kinds.includes("text") ? rowsOf(`SELECT ts, ${shortened("value", 1000)} ${from("text")} AND ts >= to_timestamp(${end - length}) ORDER BY ts DESC LIMIT ${LISTED_TEXTS + 1}`) : [],
    ]);
    const marks = rows.flatMap(marksOf);
    const notes = [
      silent && `Nothing newer than ${formatDate(end)} UTC.`,
      marks.length && `${OFF_SCALE_NOTE} The mean leaves it out.`,
      rows.some((row) => row[6] === "t") && "Readings that are NaN or infinite are not drawn.",
      texts.length > LISTED_TEXTS && `Only the newest ${LISTED_TEXTS} texts are listed.`,
    ];
    Object.assign(this.note, { className: "", textContent: notes.filter(Boolean).join(" ") });
    showTable(this.texts, ["Time", "Text"], texts.slice(0, LISTED_TEXTS), rows.length ? "" : until === null ? "This device has no such sensor." : "It has no readings in this time.");
    this.body.hidden = !rows.length;
    this.box.dataset.points = rows.length;
    if (!rows.length) return;
    this.chart ??= lineChart(this.body, ["mean", "least", "greatest"], { fromZero: false, describe: (_n, series, at) => describe(this.rows?.[at], series), band: true, step, onSelect: (...times) => this.onSelect(...times, this.end) });
    this.rows = rows;
    setPoints(this.chart, [0, 1, 2, 3].map((i) => rows.map((row) => toPoint(row[i]))), marks);
    this.chart.setScale("x", { min: start, max: end });
  }

  // fail keeps the last picture through an outage, but nothing that the user may no longer see.
  fail({ message }) {
    Object.assign(this.note, { textContent: message, className: "problem" });
    if (!message.endsWith(`(${DENIED})`)) return;
    this.chart?.destroy();
    this.chart = this.rows = undefined;
    this.texts.replaceChildren();
    this.box.dataset.points = 0;
  }

  remove() {
    this.chart?.destroy();
    this.box.remove();
  }
}

export class DeviceView {
  plots = new Map();
  refreshIfDue = repeater(EVERY_MS, () => this.refresh());

  constructor() {
    byID("window").addEventListener("change", ({ target }) => this.go({ span: target.value }));
    byID("until").addEventListener("change", ({ target }) => this.go({ until: target.value || null }));
    byID("live").addEventListener("click", () => this.go({ until: null }));
    for (const [id, share] of [["earlier", -0.5], ["later", 0.5]]) {
      byID(id).addEventListener("click", () => {
        const ends = [...this.plots.values()].map((plot) => plot.end).filter(Number.isFinite);
        const end = fromUntil(this.place.until) ?? (ends.length ? Math.max(...ends) : Date.now() / 1000);
        this.go({ until: toUntil(end + share * windowOf(byID("window").value)[0]) });
      });
    }
    onTyping(byID("sensor-filter"), () => this.refresh());
  }

  go(changes) {
    location.hash = addressOf({ ...this.place, ...changes });
  }

  // zoom shows a stretch of time, and nothing after end. It takes a window that has a name, if one is closer and not much longer.
  zoom(from, to, end) {
    const wanted = Math.max(Math.ceil(to) - Math.floor(from), SHORTEST_WINDOW), [shown] = windowOf(byID("window").value);
    const [span, [length]] = Object.entries(WINDOWS).find(([, [each]]) => each >= wanted && each <= 2 * wanted && each < shown) ?? [`${wanted} seconds`, [wanted]];
    this.go({ span, until: toUntil(Math.min(end, Math.ceil(to) + Math.floor((length - wanted) / 2))) });
  }

  // show takes no source if no device is chosen.
  show(source, place) {
    if (source?.where !== this.source?.where) byID("sensor-filter").value = "";
    Object.assign(this, { source, place });
    byID("device").hidden = !source;
    byID("device-name").textContent = place.path.join(" / ");
    const span = windowOf(place.span) ? place.span : USUAL_WINDOW;
    byID("window").replaceChildren(...[...new Set([...Object.keys(WINDOWS), span])].map((name) => new Option(name, name, false, name === span)));
    if (byID("until").value !== (place.until ?? "")) byID("until").value = place.until ?? "";
    byID("later").disabled = byID("live").disabled = fromUntil(place.until) === null;
    // Nothing of another device or window stays, even from an answer that is still on its way.
    const view = JSON.stringify([source?.from("number"), byID("window").value, place.until]);
    for (const [sensor, plot] of this.plots) {
      if (view !== this.view || !place.plotted.includes(sensor)) this.plots.delete(sensor) && plot.remove();
    }
    if (view !== this.view) for (const id of ["sensors", "orders", "device-about"]) byID(id).replaceChildren();
    this.view = view;
    this.refresh();
  }

  async refresh() {
    const { source, place } = this;
    if (!source) return;
    const whileShown = (query, show, failed) => query.then((result) => place === this.place && show(result), (failure) => place === this.place && failed(failure));
    const problemIn = (id) => ({ message }) => byID(id).replaceChildren(element("p", message, "problem"));
    await Promise.all([
      whileShown(this.fetchSensors(source), (rows) => this.showSensors(rows), problemIn("sensors")),
      whileShown(resultOf(`SELECT *, count(*) OVER () FROM public.work_orders WHERE ${source.where} ORDER BY 4 DESC LIMIT ${MAX_TABLE_ROWS}`),
        ({ names, rows }) => showTable(byID("orders"), names.slice(3, -1), rows.map((row) => row.slice(3, -1)), "None.", "", rows[0]?.at(-1)), problemIn("orders")),
      whileShown(resultOf(`SELECT * FROM public.equipment WHERE ${source.where}`), ({ names, rows: [row = []] }) => {
        byID("device-about").textContent = row.map((value, i) => i >= 3 && value !== null && `${names[i]}: ${value}`).filter(Boolean).join(", ");
      }, () => byID("device-about").replaceChildren()), // A cluster need not have that table.
      ...place.plotted.map((sensor) => {
        if (!this.plots.has(sensor)) byID("plots").append(this.plots.set(sensor, new Plot(sensor, (...times) => this.zoom(...times))).get(sensor).box);
        const plot = this.plots.get(sensor);
        plot.closer.href = addressOf({ ...place, plotted: place.plotted.filter((other) => other !== sensor) });
        return plot.refresh(source, windowOf(byID("window").value), fromUntil(place.until)).catch((failure) => plot.fail(failure));
      }),
    ]);
  }

  fetchSensors(source) {
    const wanted = contains("sensor", byID("sensor-filter").value.trim());
    const parts = source.kinds.map((kind) => `(SELECT DISTINCT ON (sensor) sensor, ${shortened("value", 100)}, extract(epoch FROM now() - ts)
      ${source.from(kind)} AND ${wanted} ORDER BY sensor, ts DESC)`);
    return rowsOf(`SELECT *, count(*) OVER () FROM (${parts.join(" UNION ALL ")}) AS each_kind ORDER BY 1 LIMIT ${MAX_TABLE_ROWS}`);
  }

  showSensors(rows) {
    const { place } = this;
    const toggle = (sensor) => {
      const on = place.plotted.includes(sensor);
      const plotted = on ? place.plotted.filter((other) => other !== sensor) : [...place.plotted, sensor];
      return link(`${on ? "☑" : "☐"} ${sensor}`, addressOf({ ...place, plotted }));
    };
    showTable(byID("sensors"), ["Click a sensor to plot it", "Newest", "Age"], rows.map(([sensor, value, age]) => [toggle(sensor), value, formatAge(age)]), "None.", location.hash, rows[0]?.at(-1));
  }
}

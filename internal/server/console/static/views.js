// The refreshed views, and the rows of one of them as they change.

import { identifier, literal, repeater, resultOf, rowsOf } from "./sql.js";
import { MAX_TABLE_ROWS, byID, formatTime, showTable } from "./widgets.js";

// The feed is asked again and again, since a call that waits would meet the user's statement_timeout.
const EVERY_MS = 2000, FOLLOW_MS = 500;
// After these errors a feed's position is still good.
const PASSING = /\((?:53000|55000|57014|58000)\)$/;

// followed stands for the one loop that may show rows.
let followed;

const rest = (millis) => new Promise((resolve) => setTimeout(resolve, millis));

// Follower reads a view's rows again whenever its feed has moved. Those that have come since it began go first, and stand out.
class Follower {
  // newest has their digests, the latest first.
  newest = [];

  constructor(name) {
    Object.assign(this, { name, table: `public.${identifier(name)}` });
  }

  async run() {
    while (followed === this && byID("view-rows")) {
      const began = performance.now();
      try {
        if (await this.advance() || !this.isShown) await this.show();
        await rest(Math.max(FOLLOW_MS, performance.now() - began));
      } catch (failure) {
        if (followed === this && byID("view-rows")) showTable(byID("view-rows"), [], [], `Its rows are not known: ${failure.message}`, failure.message);
        this.isShown = false;
        if (failure.isOfSQL && !PASSING.test(failure.message)) this.position = undefined;
        await rest(EVERY_MS);
      }
      while (followed === this && (document.hidden || byID("cluster")?.hidden)) await rest(FOLLOW_MS);
    }
  }

  // advance reports whether the rows have changed. The columns go by their places, as a view may have one named position.
  async advance() {
    if (!this.position) {
      this.names = (await resultOf(`SELECT * FROM ${this.table} LIMIT 0`)).names;
      this.columns = this.names.map((_name, i) => `c${i}`);
      this.digest = `md5(format('${this.columns.map(() => "%L")}', ${this.columns}))`;
    }
    const rows = await rowsOf(`SELECT max(position) OVER (), diff, ${this.digest}
      FROM shoal.changes(${literal(this.table)}, after => ${literal(this.position ?? "now")}) AS c (position, diff, ${this.columns})
      ORDER BY diff > 0 DESC, diff = 0, position DESC LIMIT ${MAX_TABLE_ROWS}`);
    this.position = rows[0][0];
    this.newest = [...new Set([...rows.filter(([, diff]) => diff > 0).map(([, , digest]) => digest), ...this.newest])].slice(0, MAX_TABLE_ROWS);
    return rows[0][1] !== "0";
  }

  async show() {
    const rank = this.newest.length ? `array_position('{${this.newest}}'::text[], ${this.digest})` : "NULL::int";
    const rows = await rowsOf(`SELECT ${rank}, count(*) OVER (), * FROM ${this.table} AS v (${this.columns}) ORDER BY 1, 3 LIMIT ${MAX_TABLE_ROWS}`);
    if (followed !== this) return;
    showTable(byID("view-rows"), this.names, rows.map(([age, , ...row]) => Object.assign(row, { className: age === null ? "" : "unwell" })), "It has no rows.", this.name, Number(rows[0]?.[1] ?? 0));
    this.isShown = true;
  }
}

function follow(name) {
  byID("view-rows").replaceChildren();
  (followed = new Follower(name)).run();
}

function offer(names) {
  const choice = byID("view-name");
  if (JSON.stringify([...choice.options].map(({ value }) => value)) !== JSON.stringify(names)) {
    choice.replaceChildren(...names.map((name) => new Option(name, name, false, name === followed?.name)));
  }
  if (!names.length) followed = undefined;
  else if (choice.value !== followed?.name) follow(choice.value);
}

// viewTrouble is what the red bar says of the views, if anything.
export let viewTrouble = "";

function describeFailing(names) {
  const NAMED = 5, more = names.length > NAMED ? ` and ${names.length - NAMED} more` : "";
  return names.length ? `Not being refreshed, so the rows are old: ${names.length > 1 ? "the views" : "the view"} ${names.slice(0, NAMED).join(", ")}${more}.` : "";
}

export const refreshViewsIfDue = repeater(EVERY_MS, async () => {
  try {
    const rows = await rowsOf("SELECT name, refresh, extract(epoch FROM refreshed_at), lag_seconds, duration_ms, rows, node_id, error FROM shoal.refreshed_views ORDER BY error IS NULL, 1");
    const figure = (text) => (text === null ? "" : Number(text));
    byID("refreshed").hidden = !rows.length;
    showTable(byID("views"), ["View", "Every", "As of (UTC)", "Lag s", "Takes ms", "Rows", "Node", "Error"], rows.map(([name, every, at, lag, millis, count, node, error]) =>
      Object.assign([name, every, at === null ? "never" : formatTime(at), figure(lag), figure(millis), figure(count), node ?? "", error ?? ""], { className: error ? "unwell" : "" })));
    viewTrouble = describeFailing(rows.filter((row) => row.at(-1)).map(([name]) => name));
    offer(rows.map(([name]) => name).sort());
  } catch (failure) {
    if (!byID("views")) return;
    showTable(byID("views"), [], [], `These are not known: ${failure.message}`, failure.message);
    viewTrouble = byID("refreshed").hidden ? "" : "It is not known whether the views are being refreshed.";
  }
});

byID("view-name").addEventListener("change", ({ target }) => follow(target.value));

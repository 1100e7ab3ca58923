// The refreshed views, and the rows of one of them as they change.

import { identifier, literal, repeater, resultOf, rowsOf } from "./sql.js";
import { MAX_TABLE_ROWS, byID, formatTime, showTable } from "./widgets.js";

const EVERY_MS = 2000, WAIT = "5s";

// followed stands for the one loop that may show rows.
let followed;

const rest = (millis) => new Promise((resolve) => setTimeout(resolve, millis));

// follow reads the rows again whenever the view's feed has moved. Those that have come since the last time stand out.
async function follow(name) {
  const own = (followed = { name }), table = `public.${identifier(name)}`;
  let position = null, known;
  while (followed === own && byID("view-rows")) {
    const began = performance.now();
    try {
      const [[next, changes]] = await rowsOf(`SELECT max(position), count(*) FILTER (WHERE diff <> 0) FROM shoal.changes(${literal(table)}, after => ${position ? literal(position) : "NULL"}, wait => '${WAIT}')`);
      if (!position || Number(changes) > 0) {
        const { names, rows } = await resultOf(`SELECT *, count(*) OVER () FROM ${table} ORDER BY 1 LIMIT ${MAX_TABLE_ROWS}`);
        if (followed !== own) return;
        const listed = rows.map((row) => row.slice(0, -1)), isNew = (row) => known && !known.has(JSON.stringify(row));
        showTable(byID("view-rows"), names.slice(0, -1), listed.map((row) => Object.assign(row, { className: isNew(row) ? "unwell" : "" })), "It has no rows.", name, Number(rows[0]?.at(-1) ?? 0));
        known = new Set(listed.map((row) => JSON.stringify(row)));
      }
      position = next;
      await rest(Math.min(Math.max(performance.now() - began, 100), 500));
    } catch (failure) {
      if (followed === own && byID("view-rows")) showTable(byID("view-rows"), [], [], `Its rows are not known: ${failure.message}`, failure.message);
      position = null;
      await rest(EVERY_MS);
    }
    while (followed === own && (document.hidden || byID("cluster")?.hidden)) await rest(500);
  }
}

function offer(names) {
  const choice = byID("view-name");
  if (JSON.stringify([...choice.options].map(({ value }) => value)) !== JSON.stringify(names)) {
    choice.replaceChildren(...names.map((name) => new Option(name, name, false, name === followed?.name)));
  }
  if (!names.length) followed = undefined;
  else if (choice.value !== followed?.name) follow(choice.value);
}

let isLimited = false;

const refreshIfDue = repeater(EVERY_MS, async () => {
  try {
    // The state of a view may name any plant.
    const rows = await rowsOf(isLimited
      ? "SELECT name FROM shoal.definitions WHERE kind = 'view' AND statement LIKE 'CREATE MATERIALIZED %' AND has_table_privilege('public.' || quote_ident(name), 'SELECT') ORDER BY 1"
      : "SELECT name, refresh, extract(epoch FROM refreshed_at), lag_seconds, duration_ms, rows, node_id, error FROM shoal.refreshed_views ORDER BY 1");
    const figure = (text) => (text === null ? "" : Number(text));
    byID("refreshed").hidden = !rows.length;
    byID("views").hidden = isLimited;
    if (!isLimited) {
      showTable(byID("views"), ["View", "Every", "As of (UTC)", "Lag s", "Takes ms", "Rows", "Node", "Error"], rows.map(([name, every, at, lag, millis, count, node, error]) =>
        Object.assign([name, every, at === null ? "never" : formatTime(at), figure(lag), figure(millis), figure(count), node ?? "", error ?? ""], { className: error ? "unwell" : "" })));
    }
    offer(rows.map(([name]) => name));
  } catch (failure) {
    if (byID("views")) showTable(byID("views"), [], [], `These are not known: ${failure.message}`, failure.message);
  }
});

export function refreshViewsIfDue({ limited }) {
  isLimited = limited;
  return refreshIfDue();
}

byID("view-name").addEventListener("change", ({ target }) => follow(target.value));

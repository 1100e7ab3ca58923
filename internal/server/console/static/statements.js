// The cluster's slow statements, and its costliest.

import { repeater, resultOf } from "./sql.js";
import { MAX_TABLE_ROWS, byID, formatTime, showTable } from "./widgets.js";

const EVERY_MS = 4000, LISTED = 10;

async function show(id, headings, query, toRow) {
  const { rows, notes, problem } = await resultOf(query).catch((failure) => ({ rows: [], notes: [], problem: failure.message }));
  showTable(byID(id), headings, rows.map(toRow), problem ? `These are not known: ${problem}` : "None.");
  return notes;
}

export const refreshStatementsIfDue = repeater(EVERY_MS, async () => {
  const [notes] = await Promise.all([
    show("slow", ["Time (UTC)", "Node", "ms", "Longest in", "Error", "User", "Where", "Window", "Statement"],
      `SELECT extract(epoch FROM at), node_id, duration_ms, cause, coalesce(sqlstate, ''), usename, concat_ws('/', plant, line, device), coalesce(date_trunc('second', time_window)::text, ''), left(query, 500)
        FROM shoal.slow_statements ORDER BY at DESC LIMIT ${MAX_TABLE_ROWS}`,
      ([at, node, millis, ...rest]) => [formatTime(at), node, Number(millis), ...rest]),
    show("queries", ["Total ms", "Runs", "Mean ms", "Errors", "User", "Statement"],
      `SELECT total_exec_time, calls, mean_exec_time, errors, usename, left(query, 500) FROM pg_stat_statements ORDER BY 1 DESC LIMIT ${LISTED}`,
      (row) => [...row.slice(0, 4).map(Number), ...row.slice(4)]),
  ]);
  byID("slow-note").textContent = notes.join(" ") || "Queries from 25 ms, and writes from 100";
});

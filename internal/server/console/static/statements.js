// The cluster's slow statements, and its costliest.

import { repeater, resultOf, shortened } from "./sql.js";
import { MAX_TABLE_ROWS, byID, formatTime, showTable } from "./widgets.js";

const EVERY_MS = 4000, LISTED = 10;

let seesAll = false;

async function show(id, headings, query, toRow) {
  const { rows, notes, problem } = await resultOf(query).catch((failure) => ({ rows: [], notes: [], problem: failure.message }));
  showTable(byID(id), headings, rows.map(toRow), problem ? `These are not known: ${problem}` : seesAll ? "None." : "None of your own.");
  return { rows, notes };
}

const refreshIfDue = repeater(EVERY_MS, async () => {
  const [{ rows, notes }] = await Promise.all([
    show("slow", ["Time (UTC)", "Node", "ms", "Longest in", "Error", "User", "Where", "Window", "Statement"],
      `SELECT extract(epoch FROM at), node_id, duration_ms, cause, coalesce(sqlstate, ''), usename, concat_ws('/', plant, line, device), coalesce(date_trunc('second', time_window)::text, ''), ${shortened("query", 500)}, total
        FROM (SELECT *, count(*) OVER () AS total, row_number() OVER (ORDER BY duration_ms DESC) AS slowest, row_number() OVER (ORDER BY at DESC) AS newest FROM shoal.slow_statements) AS ranked
        WHERE total <= ${MAX_TABLE_ROWS} OR least(slowest, newest) <= ${MAX_TABLE_ROWS / 2} ORDER BY slowest`,
      ([at, node, millis, ...rest]) => [formatTime(at), node, Number(millis), ...rest.slice(0, -1)]),
    show("queries", ["Total ms", "Runs", "Mean ms", "Errors", "User", "Statement"],
      `SELECT total_exec_time, calls, mean_exec_time, errors, usename, ${shortened("query", 500)} FROM pg_stat_statements ORDER BY 1 DESC LIMIT ${LISTED}`,
      (row) => [...row.slice(0, 4).map(Number), ...row.slice(4)]),
  ]);
  const total = Number(rows[0]?.at(-1));
  if (total > rows.length) notes.push(`There are more: these are the ${MAX_TABLE_ROWS / 2} slowest and the ${MAX_TABLE_ROWS / 2} newest of ${total}.`);
  byID("slow-note").textContent = [notes.join(" ") || "Queries from 25 ms, and writes from 100.", !seesAll && "Only your own: an admin sees other users'."].filter(Boolean).join(" ");
});

export function refreshStatementsIfDue({ admin }) {
  seesAll = admin;
  return refreshIfDue();
}

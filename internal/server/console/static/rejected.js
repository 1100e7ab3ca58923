// Rejected readings: how many there are for each reason, and the newest that hold every word of a filter.

import { contains, identifier, literal, onTyping, repeater, rowsOf, shortened } from "./sql.js";
import { MAX_TABLE_ROWS, formatNumber, showTable, wordsOf } from "./widgets.js";

const EVERY_MS = 15_000;
const TABLES_AT_ONCE = 50, MAX_REASONS = 10;

export class RejectedList {
  refreshIfDue = repeater(EVERY_MS, () => this.refresh());

  constructor({ reasons, filter, table }) {
    Object.assign(this, { reasons, filter, table });
    onTyping(filter, () => this.refresh());
  }

  async refresh() {
    const wanted = this.filter.value;
    const { counts, newest, problem } = await fetchRejected(wanted.trim()).catch((failure) => ({ counts: [], newest: [], problem: failure.message }));
    if (wanted !== this.filter.value) return;
    this.reasons.textContent = problem ?? counts.map(([reason, count]) => `${reason}: ${formatNumber(count)}`).join(", ");
    showTable(this.table, ["received_at", "table", "reason", "plant", "line", "device", "sensor", "ts", "value"], newest, problem ? "These are not known." : "None.");
  }
}

// fetchRejected reads the rejected readings of every table. Their columns have the same order, but not the same names.
async function fetchRejected(filter) {
  const tables = (await rowsOf("SELECT name FROM shoal.definitions WHERE kind = 'rejected'")).flat();
  const matching = (table) => `FROM ${identifier(table)} AS r (plant, line, device, sensor, ts, value, reason, received_at)
    WHERE ${["", ...wordsOf(filter)].map((word) => contains(`concat_ws('/', ${literal(table)}, plant, line, device, sensor, reason)`, word)).join(" AND ")}`;
  const counts = new Map(), newest = [];
  for (let first = 0; first < tables.length; first += TABLES_AT_ONCE) {
    const union = (query) => tables.slice(first, first + TABLES_AT_ONCE).map((table) => `(${query(table)})`).join(" UNION ALL ");
    const latest = `ORDER BY 1 DESC LIMIT ${MAX_TABLE_ROWS}`;
    const [reasons, rows] = await Promise.all([
      union((table) => `SELECT reason, count(*) ${matching(table)} GROUP BY 1 ORDER BY 2 DESC LIMIT ${MAX_REASONS}`),
      `SELECT * FROM (${union((table) => `SELECT received_at, ${literal(table)} AS kept_in, reason, plant, line, device, sensor, ts, ${shortened("value", 1000)}
        ${matching(table)} ${latest}`)}) AS each_table ${latest}`,
    ].map(rowsOf));
    for (const [reason, count] of reasons) counts.set(reason, (counts.get(reason) ?? 0) + Number(count));
    newest.push(...rows);
  }
  return {
    counts: [...counts].sort((a, b) => b[1] - a[1]).slice(0, MAX_REASONS),
    // The session's times are in UTC, and so sort as text.
    newest: newest.sort(([a], [b]) => (a < b) - (a > b)).slice(0, MAX_TABLE_ROWS),
  };
}

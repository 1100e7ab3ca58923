// Rejected readings: how many there are for each reason, and the newest that match a filter.

import { runSQL } from "./api.js";
import { MAX_TABLE_ROWS, formatNumber, showTable } from "./widgets.js";

const EVERY_MS = 15_000;

const literal = (text) => `'${text.replaceAll("'", "''")}'`;

export class RejectedList {
  dueAt = 0;

  constructor({ reasons, filter, table }) {
    Object.assign(this, { reasons, filter, table });
    filter.addEventListener("change", () => this.refresh());
  }

  refreshIfDue() {
    if (performance.now() >= this.dueAt) this.refresh();
  }

  async refresh() {
    this.dueAt = performance.now() + EVERY_MS;
    const wanted = this.filter.value;
    const matching = `FROM rejected_readings ${wanted && `WHERE strpos(concat_ws('/', plant, line, device, sensor, reason), ${literal(wanted)}) > 0`}`;
    const [counts, newest] = await Promise.all([
      `SELECT reason, count(*) ${matching} GROUP BY 1 ORDER BY 2 DESC LIMIT 10`,
      `SELECT received_at, reason, plant, line, device, sensor, ts, value ${matching} ORDER BY received_at DESC LIMIT ${MAX_TABLE_ROWS}`,
    ].map((text) => runSQL(text).catch((failure) => ({ error: failure.message }))));
    if (wanted !== this.filter.value) return;
    this.reasons.textContent = counts.error || (counts.rows ?? []).map(([reason, count]) => `${reason}: ${formatNumber(Number(count))}`).join(", ");
    showTable(this.table, (newest.columns ?? []).map(({ name }) => name), newest.rows ?? [], newest.error || "None.");
  }
}

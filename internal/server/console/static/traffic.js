// The charts of what clients have got. The nodes keep that history, so it is there when the page opens.

import { lineChart } from "./chart.js";
import { formatTime } from "./widgets.js";

const KEPT_SECONDS = 15 * 60;
// A line is broken where steps are further apart than this many of the shortest.
const GAP_STEPS = 3;

// isFlattened reports whether a peak, such as a bulk load's, would press a line's usual values against the axis.
function isFlattened(values) {
  const FLATTENING_RATIO = 50, sorted = values.filter((value) => value > 0).sort((a, b) => a - b);
  return sorted.at(-1) > FLATTENING_RATIO * sorted[sorted.length >> 2];
}

export class TrafficCharts {
  steps = new Map();

  constructor(rates, latency, notes) {
    this.parents = { rates, latency };
    this.notes = notes;
  }

  // update returns the newest queries, errors and readings a second, and p99, or nothing if there are none yet.
  update({ traffic, now, completeFrom }) {
    // The first step of an update may be on only some nodes, and the last not yet on all. What was fetched while every node answered stays.
    (traffic ?? []).slice(0, -1).forEach((step, i) => {
      step.partial = step[0] < completeFrom;
      if (!this.steps.has(step[0]) || (i > 0 && !step.partial)) this.steps.set(step[0], step);
    });
    for (const at of this.steps.keys()) if (at < now - KEPT_SECONDS) this.steps.delete(at);
    const steps = [...this.steps.values()].sort(([a], [b]) => a - b);
    const gaps = steps.slice(1).map(([at], i) => at - steps[i][0]), longest = GAP_STEPS * Math.min(...gaps);
    const points = steps.flatMap((step, i) => (gaps[i] > longest ? [step, [step[0] + 1, null, null, null, null]] : [step]));
    const [times, queries, errors, readings, p99] = [0, 1, 2, 3, 4].map((i) => points.map((point) => point[i]));
    const partial = steps.filter((step) => step.partial), logarithmic = [queries, readings].some(isFlattened);
    for (const note of this.notes) {
      note.textContent = partial.length ? `From ${formatTime(partial[0][0])} to ${formatTime(partial.at(-1)[0])} this may be incomplete: a node does not answer, or has started since.` : "";
    }
    if (logarithmic !== this.logarithmic) {
      this.rates?.destroy();
      this.rates = lineChart(this.parents.rates, ["queries", "readings"].map((name) => (logarithmic ? `${name} (log scale)` : name)), { twoScales: true, logarithmic });
      this.logarithmic = logarithmic;
    }
    this.latency ??= lineChart(this.parents.latency, ["p99 in ms", "errors"], { twoScales: true });
    Object.assign(this.parents.rates.dataset, { points: steps.length, gaps: points.length - steps.length });
    this.rates.setData([times, queries, readings]);
    this.latency.setData([times, p99, errors]);
    return steps.at(-1)?.slice(1) ?? [];
  }
}

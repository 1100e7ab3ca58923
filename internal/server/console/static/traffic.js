// The charts of what clients have got. The nodes keep that history, so it is there when the page opens.

import { lineChart } from "./widgets.js";

const KEPT_SECONDS = 15 * 60;
// A line is broken where steps are further apart than this many of the shortest.
const GAP_STEPS = 3;

export class TrafficCharts {
  steps = new Map();

  constructor(rates, latency) {
    this.parents = { rates, latency };
  }

  // update returns the newest queries, errors and readings a second, and p99.
  update({ traffic, now }) {
    // The first step of an update may be on only some nodes, and the last not yet on all.
    const fresh = (traffic ?? []).slice(0, -1);
    fresh.forEach((step, i) => (i > 0 || !this.steps.has(step[0])) && this.steps.set(step[0], step));
    for (const at of this.steps.keys()) if (at < now - KEPT_SECONDS) this.steps.delete(at);
    const steps = [...this.steps.values()].sort(([a], [b]) => a - b);
    const gaps = steps.slice(1).map(([at], i) => at - steps[i][0]), longest = GAP_STEPS * Math.min(...gaps);
    const points = steps.flatMap((step, i) => (gaps[i] > longest ? [step, [step[0] + 1, null, null, null, null]] : [step]));
    const [times, queries, errors, readings, p99] = [0, 1, 2, 3, 4].map((i) => points.map((point) => point[i]));
    this.rates ??= lineChart(this.parents.rates, ["queries", "readings"], { twoScales: true });
    this.latency ??= lineChart(this.parents.latency, ["p99 in ms", "errors"], { twoScales: true });
    Object.assign(this.parents.rates.dataset, { points: steps.length, gaps: points.length - steps.length });
    this.rates.setData([times, queries, readings]);
    this.latency.setData([times, p99, errors]);
    return steps.at(-1)?.slice(1) ?? [0, 0, 0, 0];
  }
}

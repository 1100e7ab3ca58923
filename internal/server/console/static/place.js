// Where the data page is. The address holds all of it, so that it can be shared, and Back works.

const LEVELS = ["plant", "line", "device"];

export const isDataPage = () => location.hash.startsWith("#data");

// FIRST_LINE stands for the first line that has readings, whatever its name.
export const FIRST_LINE = "#data?first";

export function currentPlace() {
  const query = new URLSearchParams(location.hash.slice("#data?".length));
  const depth = [...LEVELS, ""].findIndex((level) => !level || !query.has(level));
  return { table: query.get("table"), path: LEVELS.slice(0, depth).map((level) => query.get(level)), plotted: query.getAll("plot"), span: query.get("window"), until: query.get("until") };
}

export function addressOf({ table, path, plotted = [], span, until }) {
  const pairs = [["table", table], ...path.map((name, i) => [LEVELS[i], name]), ...plotted.map((sensor) => ["plot", sensor]), ["window", span], ["until", until]];
  return `#data?${new URLSearchParams(pairs.filter(([, value]) => typeof value === "string"))}`;
}

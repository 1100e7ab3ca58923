// The data page's lists of plants, lines and devices. A name is there once it has a reading.

import { hasCredentials } from "./api.js";
import { DeviceView } from "./device.js";
import { FIRST_LINE, addressOf, currentPlace } from "./place.js";
import { contains, identifier, literal, onTyping, repeater, rowsOf } from "./sql.js";
import { byID, element, link } from "./widgets.js";

const LEVELS = ["plant", "line", "device"];
const LISTED = 300, EVERY_MS = 3000, TABLES_AT_ONCE = 25;

const listTables = () => rowsOf("SELECT kind, name FROM shoal.definitions WHERE kind IN ('series', 'text') ORDER BY name");

// firstWithReadings names the table of the first source that has any. Load is measured by device, so its links name no table.
async function firstWithReadings(sources) {
  for (let first = 0; first < sources.length; first += TABLES_AT_ONCE) {
    const some = sources.slice(first, first + TABLES_AT_ONCE);
    const [found] = await rowsOf(`SELECT ${some.map((source) => source.kinds.map((kind) => `EXISTS (SELECT ${source.from(kind)})`).join(" OR "))}`);
    if (found.includes("t")) return some[found.indexOf("t")].tables.number;
  }
  return undefined;
}

async function firstLine(source) {
  const [path] = await rowsOf(`${source.kinds.map((kind) => `SELECT DISTINCT plant, line ${source.from(kind)}`).join(" UNION ")} ORDER BY 1, 2 LIMIT 1`);
  return path;
}

// Source writes the FROM and WHERE for a path, in a table of readings and in its companion for texts.
// Their columns have the same order in every table, but not the same names.
class Source {
  constructor(table, hasTexts, path) {
    this.kinds = hasTexts ? ["number", "text"] : ["number"];
    this.tables = { number: table, text: `text_${table}` };
    this.where = ["true", ...path.map((name, i) => `${LEVELS[i]} = ${literal(name)}`)].join(" AND ");
  }

  from(kind) {
    return `FROM public.${identifier(this.tables[kind])} AS r (plant, line, device, sensor, ts, value) WHERE ${this.where}`;
  }
}

class Level {
  constructor(name) {
    this.name = name;
    this.filter = Object.assign(element("input", ""), { type: "search", autocomplete: "off", placeholder: `Filter ${name}s`, ariaLabel: `Filter ${name}s` });
    this.list = Object.assign(element("div", "", "names"), { id: `${name}-names` });
    byID("levels").appendChild(element("div", "")).append(this.filter, this.list);
    onTyping(this.filter, () => this.load());
    this.list.addEventListener("keydown", (press) => {
      const next = { ArrowDown: press.target.nextElementSibling, ArrowUp: press.target.previousElementSibling }[press.key];
      if (!next) return;
      press.preventDefault();
      next.focus();
    });
  }

  // show lists the names below a source, which is undefined until the level above is chosen.
  show(source, chosen, addressFor) {
    const moved = source?.from("number") !== this.source?.from("number");
    Object.assign(this, { source, chosen, addressFor });
    this.filter.disabled = !source;
    if (!moved && this.names) return this.draw();
    this.filter.value = "";
    this.names = undefined;
    this.list.replaceChildren();
    return this.load();
  }

  async load() {
    if (!this.source) return;
    const { source, name } = this, wanted = this.filter.value.trim();
    const parts = source.kinds.map((kind) => `SELECT DISTINCT ${name} ${source.from(kind)} AND ${contains(name, wanted)}`);
    const asked = this.asked = rowsOf(`${parts.join(" UNION ")} ORDER BY 1 LIMIT ${LISTED + 1}`);
    const rows = await asked.catch((failure) => failure);
    if (asked !== this.asked || !this.source) return;
    const before = JSON.stringify([this.names, this.wanted]);
    Object.assign(this, { names: rows instanceof Error ? undefined : rows.flat(), wanted });
    if (!this.names) this.list.replaceChildren(element("p", rows.message, "problem"));
    else if (JSON.stringify([this.names, wanted]) !== before) this.draw();
  }

  draw() {
    const listed = this.names.slice(0, LISTED);
    if (this.names.length > LISTED && this.chosen !== undefined && !listed.includes(this.chosen)) listed.unshift(this.chosen);
    // Tab enters a list at one name, and the arrow keys move within it.
    const entered = listed.includes(this.chosen) ? this.chosen : listed[0];
    const links = listed.map((name) =>
      Object.assign(link(name || "(no name)", this.addressFor(name)), { ariaCurrent: name === this.chosen ? "true" : null, tabIndex: name === entered ? 0 : -1 }));
    const note = this.names.length > LISTED ? "There are more. Type to narrow them down." : !links.length && `No ${this.name} here ${this.wanted ? "matches" : "has readings"}.`;
    const focused = this.list.contains(document.activeElement) && document.activeElement.textContent;
    this.list.replaceChildren(...links, ...(note ? [element("p", note, "empty")] : []));
    links.find(({ textContent }) => textContent === focused)?.focus();
    this.list.querySelector("[aria-current]")?.scrollIntoView({ block: "nearest" });
  }
}

export class DataPage {
  levels = LEVELS.map((name) => new Level(name));
  device = new DeviceView();
  relistIfDue = repeater(EVERY_MS, async () => {
    const listed = await listTables().catch(() => this.listed); // The lists then show what is wrong.
    await (JSON.stringify(listed) === JSON.stringify(this.listed) ? Promise.all(this.levels.map((level) => level.load())) : this.open());
  });

  constructor() {
    byID("data-table").addEventListener("change", ({ target }) => { location.hash = addressOf({ table: target.value, path: [] }); });
  }

  // open shows the place in the address.
  async open() {
    const address = location.hash, place = currentPlace();
    const named = (wanted) => (listed instanceof Error ? [] : listed).filter(([kind]) => kind === wanted).map(([, name]) => name);
    const sourceOf = (name, path) => new Source(name, named("text").includes(`text_${name}`), path);
    let listed, { table } = place;
    try {
      listed = await listTables();
      const usualFirst = named("series").sort((a, b) => (b === "readings") - (a === "readings"));
      if ((place.path.length || address === FIRST_LINE) && usualFirst.length > 1) table ??= await firstWithReadings(usualFirst.map((name) => sourceOf(name, place.path)));
      table ??= usualFirst[0];
      const path = address === FIRST_LINE && table && await firstLine(sourceOf(table, []));
      if (path && address === location.hash) return location.replace(addressOf({ table, path }));
    } catch (failure) {
      listed = failure;
    }
    if (address !== location.hash || !hasCredentials()) return;
    this.listed = listed;
    const tables = named("series");
    byID("data-table").replaceChildren(...tables.map((name) => new Option(name, name, false, name === table)));
    const exists = tables.includes(table);
    const sourceAt = (depth) => (exists && place.path.length >= depth ? sourceOf(table, place.path.slice(0, depth)) : undefined);
    // The next device keeps the same sensors plotted.
    this.levels.forEach((level, i) => level.show(sourceAt(i), place.path[i], (name) => addressOf({ ...place, table, path: [...place.path.slice(0, i), name] })));
    if (!exists) this.levels[0].list.replaceChildren(element("p", listed.message ?? "There is no such table of readings.", "problem"));
    this.device.show(sourceAt(LEVELS.length), { ...place, table });
  }

  refresh() {
    return this.listed instanceof Error ? this.open() : Promise.all([this.listed && this.relistIfDue(), this.device.refreshIfDue()]);
  }
}

// Tables, and the forms of figures. Everything that they are given goes on the page as text.

export const MAX_TABLE_ROWS = 200;

export function element(tag, text, className = "") {
  return Object.assign(document.createElement(tag), { textContent: text, className });
}

export const byID = (id) => document.getElementById(id);
export const link = (text, href) => Object.assign(element("a", text), { href });
export const wordsOf = (text) => text.split(/\s+/).filter(Boolean);

export const formatDate = (seconds) => new Date(seconds * 1000).toISOString().slice(0, 19).replace("T", " ");
export const formatNumber = (n) => n.toLocaleString("en", Math.abs(n) < 0.1 ? { maximumSignificantDigits: 1 } : { maximumFractionDigits: Math.abs(n) < 10 ? 1 : 0 });
export const formatTime = (seconds) => new Date(seconds * 1000).toLocaleTimeString("en-GB", { timeZone: "UTC" });

const lastGists = new WeakMap();

function cellOf(value) {
  if (value instanceof Element) return element("td", "").appendChild(value).parentElement;
  const cell = element("td", typeof value === "number" ? formatNumber(value) : (value ?? "NULL"), value === null ? "null" : alignment(value));
  cell.title = value === null ? "No value" : cell.textContent;
  return cell;
}

const alignment = (value) => (typeof value === "number" ? "number" : "");

// morph makes a node like another, and keeps each part that is already so. A click or a tooltip there then survives.
function morph(kept, wanted) {
  while (kept.childNodes.length > wanted.childNodes.length) kept.lastChild.remove();
  [...wanted.childNodes].forEach((child, i) => {
    const old = kept.childNodes[i];
    if (!old) kept.append(child);
    else if (old.isEqualNode(child)) return;
    else if (old.cloneNode().isEqualNode(child.cloneNode()) && child.hasChildNodes()) morph(old, child);
    else old.replaceWith(child);
  });
}

// showTable leaves a table alone while text in it is selected, and says so. A new gist redraws it even then.
// A value may be an element, and a row may have a className. With a whenEmpty of null, an empty table shows its headings.
// total counts the rows that were not fetched too.
export function showTable(parent, headings, rows, whenEmpty = "None.", gist = "", total = rows.length) {
  const selection = getSelection();
  if (!selection.isCollapsed && parent.contains(selection.anchorNode) && lastGists.get(parent) === gist) {
    return parent.querySelector(".paused") ?? parent.prepend(element("p", "This is not updated while text in it is selected.", "paused"));
  }
  lastGists.set(parent, gist);
  if (!rows.length && whenEmpty !== null) return parent.replaceChildren(element("p", whenEmpty, "empty"));
  const wanted = element("div", ""), table = wanted.appendChild(element("table", ""));
  table.insertRow().append(...headings.map((heading, i) => element("th", heading, alignment(rows.at(-1)?.[i]))));
  for (const row of rows.slice(0, MAX_TABLE_ROWS)) Object.assign(table.insertRow(), { className: row.className ?? "" }).append(...row.map(cellOf));
  const hidden = total - MAX_TABLE_ROWS;
  if (hidden > 0) wanted.append(element("p", `${formatNumber(hidden)} more rows are not shown.`, "empty"));
  return morph(parent, wanted);
}

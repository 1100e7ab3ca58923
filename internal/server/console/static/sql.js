// What the page's own queries share.

import { runSQL } from "./api.js";

export const literal = (text) => `'${text.replaceAll("'", "''")}'`;
export const identifier = (name) => `"${name.replaceAll('"', '""')}"`;

// shortened is an expression's text, which ends in dots if it is cut.
export const shortened = (expression, length) => `left(${expression}::text, ${length}) || CASE WHEN length(${expression}::text) > ${length} THEN '…' ELSE '' END`;

// contains is a condition that an expression holds a text, in any case. Until an upgrade is finalized ILIKE folds only ASCII, so each letter lists its forms.
export function contains(expression, text) {
  const forms = (letter) => new Set([letter, letter.toLowerCase(), letter.toUpperCase()].map((form) => form.replace(/[\\^$.*+?()[\]{}|]/g, "\\$&")));
  return text ? `${expression} ~ ${literal([...text].map((letter) => `(?:${[...forms(letter)].join("|")})`).join(""))}` : "true";
}

export async function resultOf(text) {
  const { columns, rows, notes, error } = await runSQL(text);
  if (error) throw Object.assign(new Error(error), { isOfSQL: true });
  return { names: (columns ?? []).map(({ name }) => name), rows: rows ?? [], notes: notes ?? [] };
}

export const rowsOf = async (text) => (await resultOf(text)).rows;

// onTyping calls back once the user has paused.
export function onTyping(field, callback) {
  const PAUSE_MS = 200;
  let timer;
  field.addEventListener("input", () => {
    clearTimeout(timer);
    timer = setTimeout(callback, PAUSE_MS);
  });
}

// repeater returns a function that starts some work, unless it is running or last ended less than everyMs ago.
// Work that is slow rests for four times as long as it took.
export function repeater(everyMs, work) {
  let dueAt = 0;
  return async () => {
    const began = performance.now();
    if (began < dueAt) return;
    dueAt = Infinity;
    try {
      await work();
    } finally {
      dueAt = performance.now() + Math.max(everyMs, 4 * (performance.now() - began));
    }
  };
}

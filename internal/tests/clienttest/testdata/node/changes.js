// Follows a feed with the defaults of node-postgres. The argument is the URL.
import assert from "node:assert/strict";
import pg from "pg";

const pool = new pg.Pool({ connectionString: process.argv[2] });
let position = null;
async function changes(wait) {
  const { rows } = await pool.query("SELECT * FROM shoal.changes('followed', after => $1, wait => $2)", [position, wait]);
  position = rows.at(-1).position;
  return rows.map((row) => [row.diff, row.id]);
}

assert.deepEqual(await changes("1 min"), [[1, 1], [0, null]]);
assert.deepEqual(await changes("1 ms"), [[0, null]]);
setTimeout(() => pool.query("INSERT INTO followed VALUES (2)"), 100);
assert.deepEqual(await changes("1 min"), [[1, 2]]);
await pool.end();

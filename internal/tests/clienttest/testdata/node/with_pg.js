// Uses Shoal through node-postgres. The argument is the URL.
import assert from "node:assert/strict";
import pg from "pg";

const pool = new pg.Pool({ connectionString: process.argv[2], max: 4 });
const start = new Date("2024-03-30T10:00:00Z");

const trend = await pool.query(
  `SELECT time_bucket($1::interval, ts) AS time, count(*)::int AS n, avg(value) AS mean
   FROM readings WHERE device = any($2) AND ts >= $3 GROUP BY 1 ORDER BY 1 LIMIT $4`,
  ["5 minutes", ["d1", "d2"], start, 1],
);
assert.deepEqual(trend.rows, [{ time: start, n: 10, mean: 1 }]);

const named = { name: "above", text: "SELECT count(*) FROM readings WHERE value > $1" };
const counts = await Promise.all([0, 1, 2, 3, 4, 5].map((bound) => pool.query({ ...named, values: [bound] })));
assert.deepEqual(counts.map((result) => result.rows[0].count), ["18", "14", "10", "6", "2", "0"]);

const client = await pool.connect();
await client.query("BEGIN");
const part = await client.query(
  `INSERT INTO "Spare parts" (part, price, fits, obsolete, drawing, lead_time) VALUES ($1, $2, $3, $4, $5, $6) RETURNING *`,
  ["belt", 12.5, ['say "hi"', null], true, Buffer.from([0, 255]), "2 days"],
);
const { stock, price, fits, obsolete, drawing, lead_time: lead } = part.rows[0];
assert.deepEqual([stock, price, fits, obsolete, [...drawing], lead.days], [0, "12.50", ['say "hi"', null], true, [0, 255], 2]);
await assert.rejects(client.query("SELECT nothing FROM readings"), { code: "42703", position: "8" });
await assert.rejects(client.query("SELECT 1"), { code: "25P02" });
await client.query("ROLLBACK");

const results = await client.query(`SELECT count(*) FROM "Spare parts"; UPDATE equipment SET vendor = 'x'`);
assert.deepEqual([results[0].rows, results[1].rowCount], [[{ count: "0" }], 2]);
client.release();
await pool.end();

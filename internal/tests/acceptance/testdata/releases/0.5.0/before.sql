\ir ../0.4.0/before.sql

-- What needs cluster version 6. The deleted texts are redacted, and the roll-up has states of new types, and records its cuts.
CREATE TABLE jobs (LIKE readings INCLUDING ALL) WITH (late_readings = 'store');
INSERT INTO jobs SELECT 'p1', 'l1', 'd1', 'parts', start + n * interval '7 minutes', n % 19
FROM (VALUES (timestamptz '1971-01-01 00:00Z'), ('2026-01-01 00:00Z')) s(start), generate_series(1, 900) n ORDER BY 5;
INSERT INTO text_jobs SELECT 'p1', 'l1', 'd1', 'order', timestamptz '2026-01-01 00:00Z' + n * interval '7 minutes', 'order ' || n / 100 FROM generate_series(1, 900) n;
DELETE FROM text_jobs WHERE value = 'order 3';
DELETE FROM jobs WHERE ts >= '2026-01-02 00:00Z' AND ts < '2026-01-02 06:00Z';
CREATE MATERIALIZED VIEW weekly WITH (timescaledb.continuous) AS
SELECT device, time_bucket('7 days', ts) AS week, sum(value::bigint * 5000000000) AS exact, max(value::bigint) AS most, min(value::integer) AS least FROM jobs GROUP BY 1, 2;
ALTER MATERIALIZED VIEW weekly SET (retention = '100 years');
ALTER TABLE jobs SET (retention = '50 years');
SELECT shoal.free_expired('jobs');

CREATE TABLE ovens (LIKE readings INCLUDING ALL);
\set following :dir/following-token
SELECT shoal.create_token('following', 'ingest') \g :following
SELECT shoal.map_tags('following', '{site}', '{area|main}', '{machine}', 'ovens');
ALTER TABLE ovens RENAME TO kilns;

\ir ../8c18952/before.sql

-- What this release can hold and earlier ones cannot. All of these readings are sealed, and their sensors go idle.
CREATE TABLE replayed (LIKE readings INCLUDING ALL) WITH (late_readings = 'store', reorder_window = '20ms');
INSERT INTO replayed SELECT plant, line, device, 'speed', timestamptz '2026-01-02 00:00Z' + n * interval '1 minute', n % 13
FROM equipment, generate_series(1, 1500) n WHERE device IN ('d1', 'd3', 'd5');
INSERT INTO replayed SELECT plant, line, device, sensor, ts - interval '1 day 30 seconds', value + 0.5 FROM replayed;
INSERT INTO replayed VALUES ('p1', 'l1', 'd1', 'speed', '2026-01-02 00:10Z', 1000)
ON CONFLICT (plant, line, device, sensor, ts) DO UPDATE SET value = excluded.value;
DELETE FROM replayed WHERE device = 'd3' AND ts >= '2026-01-02 10:00Z' AND ts < '2026-01-02 12:00Z';
INSERT INTO text_replayed VALUES ('p1', 'l1', 'd1', 'mode', '2026-01-02 00:00Z', 'auto');
INSERT INTO text_replayed VALUES ('p1', 'l1', 'd1', 'mode', '2026-01-01 00:00Z', 'manual');

-- The buckets of 1971 are frozen.
CREATE TABLE rolled (LIKE readings INCLUDING ALL);
INSERT INTO rolled SELECT plant, line, device, 'load', start + n * interval '2 minutes', n % 17
FROM equipment, (VALUES (timestamptz '1971-01-01 00:00Z'), ('2026-01-01 00:00Z')) s(start), generate_series(1, 1500) n
WHERE device IN ('d1', 'd2') ORDER BY 5;
CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS
SELECT device, time_bucket('1 day', ts, 'Europe/Berlin') AS day, count(*), sum(value), min(value), max(value), first(value, ts), last(value, ts),
  stddev(value), bool_or(value > 15), count(*) FILTER (WHERE value > 8) AS high
FROM rolled GROUP BY 1, 2;
CREATE MATERIALIZED VIEW by_model WITH (timescaledb.continuous) AS
SELECT model, time_bucket('12 hours', ts) AS shift, sum(value * 2) FROM rolled JOIN equipment USING (plant, line, device) GROUP BY 1, 2;
ALTER MATERIALIZED VIEW daily SET (retention = '100 years');
ALTER TABLE rolled SET (retention = '50 years', archive_after = '30 days');
SELECT shoal.free_expired('rolled');

CREATE TABLE drafts AS SELECT n AS id, 'note ' || n AS body, n * n AS spare FROM generate_series(1, 3) n;
CREATE VIEW first_notes AS SELECT body FROM drafts WHERE id < 3;
COMMENT ON TABLE drafts IS 'What was said';
COMMENT ON COLUMN drafts.body IS 'Its words';
ALTER TABLE drafts DROP COLUMN spare;
ALTER TABLE drafts RENAME TO notes;

CREATE USER contractor PASSWORD 'a fourth long one' IN ROLE read;
SELECT shoal.limit_to_plants('contractor', ARRAY['p0', 'p1']);
\set mapped :dir/mapped-token
SELECT shoal.create_token('mapped', 'ingest') \g :mapped
SELECT shoal.map_tags('mapped', '{site}', '{area|main}', '{machine}', 'power');
SELECT shoal.limit_to_plants('mapped', ARRAY['berlin']);
ALTER SYSTEM SET shoal.audit_retention = '100 years';

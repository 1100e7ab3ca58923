-- What the cluster holds. The old readings span enough time to be archived on disk.
ALTER SYSTEM SET shoal.retention = '30000 days';
CREATE USER grafana PASSWORD 'a long one' IN ROLE read;
CREATE TABLE power (LIKE readings INCLUDING ALL);
CREATE TABLE shifts (name text PRIMARY KEY, starts integer NOT NULL);
CREATE VIEW presses AS SELECT device FROM equipment WHERE model = 'press';
INSERT INTO shifts VALUES ('early', 6), ('late', 14);
INSERT INTO equipment (plant, line, device, model)
SELECT 'p' || n % 3, 'l1', 'd' || n, CASE WHEN n % 2 = 0 THEN 'press' ELSE 'robot' END FROM generate_series(1, 12) n;
INSERT INTO readings SELECT plant, line, device, sensor, timestamptz '2026-01-01 00:00Z' + n * interval '1 minute', n % 7
FROM equipment, (VALUES ('heat'), ('flow')) s(sensor), generate_series(1, 3000) n;
INSERT INTO power SELECT plant, line, device, 'watts', timestamptz '2026-01-01 00:00Z' + n * interval '1 minute', 0.25 * n
FROM equipment, generate_series(1, 400) n;
SELECT shoal.split('p1', 'l1', 'd1');
INSERT INTO work_orders (plant, line, device, id, status) SELECT plant, line, device, n, 'open' FROM equipment, generate_series(1, 5) n;

CREATE TABLE kinds (plant text, line text, device text, n integer, amount numeric(8,3) DEFAULT 1.5 * (2 + 1), note text DEFAULT 'it''s \ "so"',
  since timestamptz DEFAULT '2026-01-01 00:00Z', ok boolean NOT NULL DEFAULT true, PRIMARY KEY (plant, line, device, n));
INSERT INTO kinds (plant, line, device, n) SELECT plant, line, device, n FROM equipment, generate_series(1, 3) n;
ALTER TABLE kinds ADD COLUMN added bigint DEFAULT 7;
INSERT INTO kinds VALUES ('p1', 'l1', 'dü', 9, NULL, E'two\nlines', NULL, false, NULL);
CREATE VIEW doubled AS SELECT device, (n + 1) * 2 AS m FROM kinds WHERE NOT (n = 1 OR n = 3);
CREATE VIEW totals AS SELECT m, count(*) AS devices FROM doubled GROUP BY m;
CREATE TABLE dropped (LIKE readings INCLUDING ALL);
INSERT INTO dropped SELECT * FROM power;
DROP TABLE dropped;
CREATE USER gateway PASSWORD 'another long one' IN ROLE write;
CREATE USER gone PASSWORD 'a third long one' IN ROLE admin;
SELECT shoal.split('p0', 'l1', 'd9');

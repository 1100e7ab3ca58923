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

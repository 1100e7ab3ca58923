\ir ../0.4.0/last.sql
-- One command corrects a device in two tables.
BEGIN; INSERT INTO jobs VALUES ('p1', 'l1', 'd1', 'parts', '2026-01-01 00:07Z', 500) ON CONFLICT (plant, line, device, sensor, ts) DO UPDATE SET value = excluded.value; INSERT INTO text_jobs VALUES ('p1', 'l1', 'd1', 'order', '2026-01-01 00:07Z', 'rush') ON CONFLICT (plant, line, device, sensor, ts) DO UPDATE SET value = excluded.value; COMMIT;
-- A repeat beside a new reading notes what it relies on.
INSERT INTO jobs VALUES ('p1', 'l1', 'd1', 'parts', '2026-01-01 00:14Z', 2), ('p1', 'l1', 'd1', 'parts', '2026-01-09 00:00Z', 3);
DELETE FROM jobs WHERE ts >= '2026-01-03 00:00Z' AND ts < '2026-01-03 02:00Z';

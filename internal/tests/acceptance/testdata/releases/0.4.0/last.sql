\ir ../8c18952/last.sql
INSERT INTO replayed SELECT 'p2', 'l1', 'd5', 'speed', timestamptz '2025-12-01 00:00Z' + n * interval '1 minute', n FROM generate_series(1, 300) n;
INSERT INTO replayed VALUES ('p1', 'l1', 'd1', 'speed', '2026-01-02 00:20Z', 2000)
ON CONFLICT (plant, line, device, sensor, ts) DO UPDATE SET value = excluded.value;
INSERT INTO replayed SELECT 'p1', 'l2', 'live', 'speed', timestamptz '2026-01-02 00:00Z' + n * interval '1 second', n * 0.1 FROM generate_series(801, 840) n;
ALTER TABLE replayed RENAME TO replays;
INSERT INTO rolled VALUES ('p1', 'l1', 'd1', 'load', '2026-01-03 12:00Z', 99);
ALTER TABLE notes RENAME COLUMN body TO words;
COMMENT ON VIEW first_notes IS 'The first two';
SELECT shoal.limit_to_plants('contractor', ARRAY['p1']);

ALTER TABLE readings SET (late_readings = 'store');
INSERT INTO readings SELECT 'p', 'l', 'd', 's', to_timestamp(n), n FROM generate_series(0, 99) n;
DELETE FROM readings WHERE value BETWEEN 40 AND 59;
INSERT INTO readings VALUES ('p', 'l', 'd', 's', to_timestamp(80), 8) ON CONFLICT (plant, line, device, sensor, ts) DO UPDATE SET value = excluded.value;

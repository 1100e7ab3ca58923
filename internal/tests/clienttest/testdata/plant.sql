INSERT INTO equipment VALUES ('p01', 'l1', 'd1', 'press', 'Åkers', '2020-01-02 03:04:05.678Z'), ('p01', 'l1', 'd2', NULL, NULL, NULL);
INSERT INTO readings
SELECT 'p01', 'l1', device, 'vibration', timestamptz '2024-03-30 10:00Z' + n * interval '1 minute', n / 2.0
FROM generate_series(0, 9) n, unnest(ARRAY['d1', 'd2']) device;
CREATE TABLE "Spare parts" (part text PRIMARY KEY, stock integer NOT NULL DEFAULT 0, price numeric(8, 2), code varchar(4),
  checked date, lead_time interval, fits text[], obsolete boolean, drawing bytea);
CREATE VIEW presses AS SELECT device, installed_at FROM equipment WHERE model = 'press';

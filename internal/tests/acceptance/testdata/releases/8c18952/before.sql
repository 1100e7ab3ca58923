-- What this release can hold and the first cannot.
CREATE TABLE tickets (id bigserial PRIMARY KEY, number integer GENERATED ALWAYS AS IDENTITY (START 100 INCREMENT 10), title text);
INSERT INTO tickets (title) SELECT 'ticket ' || n FROM generate_series(1, 5) n;
CREATE VIEW all_tickets AS SELECT * FROM tickets;
ALTER TABLE tickets ADD COLUMN owner text DEFAULT 'nobody';

CREATE TABLE mended (LIKE readings INCLUDING ALL) WITH (backfill = on);
INSERT INTO mended SELECT plant, line, device, 'level', timestamptz '2026-01-01 00:00Z' + n * interval '1 minute', n % 11
FROM equipment, generate_series(1, 3000) n WHERE device IN ('d1', 'd3', 'd5', 'd9');
INSERT INTO text_mended SELECT plant, line, device, 'state', timestamptz '2026-01-01 00:00Z' + n * interval '1 minute',
  CASE WHEN device = 'd5' THEN 'batch ' || n ELSE 'state ' || n % 5 END
FROM equipment, generate_series(1, 3000) n WHERE device IN ('d1', 'd3', 'd5', 'd9');
DELETE FROM mended WHERE device = 'd1' AND ts >= '2026-01-01 10:00Z' AND ts < '2026-01-02 00:00Z';
DELETE FROM mended WHERE device = 'd3' AND value = 4 AND ts < '2026-01-01 03:00Z';
DELETE FROM mended WHERE device = 'd9';
DELETE FROM text_mended WHERE device = 'd9';
DELETE FROM text_mended WHERE device = 'd5' AND ts < '2026-01-02 00:00Z';
INSERT INTO mended SELECT 'p1', 'l1', 'd1', 'level', timestamptz '2025-12-01 00:00Z' + n * interval '1 minute', n FROM generate_series(1, 1500) n;
SELECT shoal.backfill('rejected_mended', 'true');
INSERT INTO text_mended VALUES ('p1', 'l1', 'd1', 'state', '2025-12-01 00:00Z', 'backfilled');
SELECT shoal.backfill('rejected_text_mended', 'true');

CREATE TABLE emptied (LIKE readings INCLUDING ALL);
INSERT INTO emptied SELECT * FROM power;

-- Each has readings that its retention hides.
CREATE TABLE hidden (LIKE readings INCLUDING ALL);
CREATE TABLE freed (LIKE readings INCLUDING ALL);
INSERT INTO hidden SELECT 'p1', 'l1', 'd1', 'age', start + n * interval '1 minute', n
FROM (VALUES (timestamptz '1971-01-01 00:00Z'), ('2026-01-01 00:00Z')) s(start), generate_series(1, 1500) n ORDER BY 5;
INSERT INTO freed SELECT * FROM hidden ORDER BY ts;
ALTER TABLE hidden SET (retention = '50 years');
ALTER TABLE freed SET (retention = '50 years');
SELECT shoal.free_expired('freed');

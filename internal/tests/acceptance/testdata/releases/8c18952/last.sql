INSERT INTO tickets (title) VALUES ('the last');
INSERT INTO mended VALUES ('p0', 'l1', 'd9', 'level', '2026-01-01 05:00Z', 42); -- Among those that were deleted.
INSERT INTO text_mended VALUES ('p0', 'l1', 'd9', 'state', '2026-01-01 05:00Z', 'back'), ('p0', 'l1', 'd3', 'state', '2026-01-05 00:00Z', 'new');
INSERT INTO text_mended VALUES ('p0', 'l1', 'd3', 'state', '2025-01-01 00:00Z', 'too late');
INSERT INTO mended VALUES ('p2', 'l1', 'd5', 'level', '2025-06-01 00:00Z', 5), ('p2', 'l1', 'd5', 'level', '2025-06-02 00:00Z', 6);
SELECT shoal.backfill('rejected_mended', 'value = 5');
DELETE FROM mended WHERE device = 'd5' AND ts >= '2026-01-03 00:00Z';
DELETE FROM text_mended WHERE device = 'd1' AND value = 'state 2' AND ts < '2026-01-01 02:00Z';
TRUNCATE emptied;
INSERT INTO emptied VALUES ('p1', 'l1', 'd1', 'watts', '2025-01-01 00:00Z', 1);
INSERT INTO freed VALUES ('p1', 'l1', 'd1', 'other', '1971-01-01 00:00Z', 1); -- Expired, and so rejected.

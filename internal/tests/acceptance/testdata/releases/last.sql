-- The last changes, which a killed cluster has only in its Raft logs.
SELECT shoal.split('p2', 'l1', 'd5');
INSERT INTO readings SELECT plant, line, device, 'heat', timestamptz '2026-01-04 00:00Z' + n * interval '1 second', 100
FROM equipment, generate_series(1, 10) n;
UPDATE work_orders SET status = 'closed' WHERE id <= 2;
DELETE FROM work_orders WHERE id = 5;
UPDATE shifts SET starts = 15 WHERE name = 'late';
INSERT INTO readings VALUES ('p0', 'l1', 'd3', 'heat', '2025-01-01 00:00Z', -1); -- Late, and so rejected.
DROP USER gone;
ALTER TABLE kinds ADD COLUMN latest text DEFAULT 'new';
UPDATE kinds SET latest = 'set' WHERE n = 2;

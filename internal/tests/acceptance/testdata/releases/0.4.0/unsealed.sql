-- These stay in a checkpoint, to which last.sql adds an increment.
INSERT INTO replayed SELECT 'p1', 'l2', 'live', 'speed', timestamptz '2026-01-02 00:00Z' + n * interval '1 second', n * 0.1 FROM generate_series(1, 800) n;

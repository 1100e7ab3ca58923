\ir ../0.5.0/last.sql
GRANT SELECT ON recipes TO contractor;
DELETE FROM recipes WHERE name = 'old';
UPDATE lots SET recipe = 'hard' WHERE id < 5;
INSERT INTO flows VALUES ('p1', 'l1', 'd1', 'flow', '2026-01-02 00:00Z', 1000);
REFRESH MATERIALIZED VIEW lot_counts;

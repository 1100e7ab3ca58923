\ir ../0.5.0/before.sql

-- What needs cluster version 7: constraints, indexes, jsonb, grants, feeds and a refreshed view.
CREATE TABLE recipes (name text PRIMARY KEY, code integer UNIQUE CHECK (code > 0), settings jsonb) WITH (changes = '100 years');
INSERT INTO recipes VALUES ('soft', 1, '{"heat": 180}'), ('hard', 2, '{"heat": 220, "steps": [1, 2]}'), ('old', 3, NULL);
CREATE TABLE lots (plant text, line text, device text, id integer, recipe text REFERENCES recipes ON DELETE CASCADE, PRIMARY KEY (plant, line, device, id));
CREATE INDEX lots_by_recipe ON lots (recipe);
INSERT INTO lots SELECT 'p' || n % 3, 'l1', 'd' || n % 12, n, (ARRAY['soft', 'hard', 'old'])[1 + n / 20 % 3] FROM generate_series(0, 59) n;
CREATE TABLE sites (plant text PRIMARY KEY, manager text) WITH (by_plant);
INSERT INTO sites VALUES ('p1', 'first'), ('p2', 'second');
CREATE MATERIALIZED VIEW lot_counts WITH (refresh = '1s') AS SELECT recipe, count(*) AS lots FROM lots GROUP BY 1;
CREATE TABLE flows (LIKE readings INCLUDING ALL) WITH (changes = '100 years');
INSERT INTO flows SELECT 'p1', 'l1', 'd1', 'flow', timestamptz '2026-01-01 00:00Z' + n * interval '1 minute', n FROM generate_series(1, 100) n;

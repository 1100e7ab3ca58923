-- Each of these has one answer, whatever random() returns.

-- A sample is drawn once, however many rows are tested against it.
SELECT count(DISTINCT (plant || line || device)), count(*) FROM equipment, generate_series(1, 50) g
  WHERE (plant, line, device, g * 0) = (SELECT plant, line, device, 0 FROM equipment ORDER BY random() LIMIT 1)
SELECT count(DISTINCT device), count(*) FROM meters WHERE (plant, line, device) = (SELECT plant, line, device FROM meters ORDER BY random() LIMIT 1)
SELECT count(DISTINCT device), count(*) FROM meters WHERE (plant, line, device) IN (SELECT plant, line, device FROM meters ORDER BY random() LIMIT 1)
SELECT count(DISTINCT device), count(*) FROM (SELECT * FROM meters LIMIT 500) m WHERE (line, device) IN (SELECT line, device FROM meters ORDER BY random() LIMIT 1)
SELECT count(DISTINCT device), count(*) FROM (SELECT * FROM meters LIMIT 500) m WHERE (line, device) NOT IN (SELECT line, device FROM meters ORDER BY random() LIMIT 1)
SELECT count(*) = max(g) FROM generate_series(1, 200) g WHERE g <= ANY (SELECT i FROM generate_series(1, 200) i ORDER BY random() LIMIT 1)
SELECT count(DISTINCT device), count(*) FROM meters m WHERE EXISTS (SELECT FROM (SELECT device FROM meters ORDER BY random() LIMIT 1) s WHERE s.device = m.device)
SELECT count(DISTINCT device), count(*) FROM meters m WHERE NOT EXISTS (SELECT 1 FROM (SELECT * FROM meters ORDER BY random() LIMIT 1) s WHERE s.device = m.device)
SELECT count(DISTINCT m.device), count(*) FROM meters m, LATERAL (SELECT * FROM (SELECT * FROM meters ORDER BY random() LIMIT 1) s WHERE s.device = m.device) x
BEGIN; INSERT INTO shifts SELECT g::text, '01:00', time '01:00' + g % 2 * interval '1 hour' FROM generate_series(1, 200) g; DELETE FROM shifts
  WHERE (starts, ends) = (SELECT starts, ends FROM shifts WHERE starts = '01:00' ORDER BY random() LIMIT 1); SELECT count(DISTINCT ends) FROM shifts; ROLLBACK

-- One that refers to the row is drawn for each.
SELECT count(DISTINCT i) FROM generate_series(1, 200) g, LATERAL (SELECT i FROM generate_series(1, 2) i WHERE g > 0 ORDER BY random() LIMIT 1) s
SELECT count(DISTINCT i) FROM generate_series(1, 200) g, LATERAL (SELECT i FROM (SELECT i FROM generate_series(1, 2) i WHERE g > 0 ORDER BY random()) s LIMIT 1) x
SELECT count(DISTINCT (g, 1) = (SELECT g, i FROM generate_series(1, 2) i ORDER BY random() LIMIT 1)) FROM generate_series(1, 200) g

-- So is what a subquery is compared with.
SELECT count(DISTINCT random() < ANY (SELECT 0.5)) FROM generate_series(1, 200)
SELECT count(*) BETWEEN 1 AND 431 FROM meters WHERE random() * 16 > ALL (SELECT rated FROM models WHERE rated > 0)

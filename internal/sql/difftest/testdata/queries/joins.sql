SELECT * FROM equipment JOIN work_orders USING (plant, line, device)
SELECT * FROM equipment LEFT JOIN work_orders USING (plant, line, device)
SELECT * FROM equipment RIGHT JOIN work_orders USING (device, line, plant)
SELECT * FROM equipment FULL JOIN work_orders USING (plant, line, device)
SELECT * FROM equipment NATURAL JOIN models
SELECT e.device, w.id FROM equipment e, work_orders w WHERE e.plant = w.plant AND e.line = w.line AND e.device = w.device AND w.priority > 2
SELECT e.device, w.id FROM equipment e LEFT JOIN work_orders w ON (w.plant, w.line, w.device) = (e.plant, e.line, e.device) AND w.status = 'open'
SELECT e.device, w.id FROM equipment e LEFT JOIN work_orders w ON (w.plant, w.line, w.device) = (e.plant, e.line, e.device) AND e.plant = 'p01'
SELECT e.plant, e.line, e.device FROM equipment e LEFT JOIN work_orders w USING (plant, line, device) WHERE w.id IS NULL
SELECT e.model, count(*), count(w.id), sum(r.value) FROM readings r LEFT JOIN equipment e USING (plant, line, device) LEFT JOIN work_orders w USING (plant, line, device) GROUP BY 1
SELECT w.status, count(*), avg(r.value), stddev(r.value), sum(w.priority), count(DISTINCT r.device) FROM readings r JOIN work_orders w USING (plant, line, device) WHERE r.sensor = 'vibration' GROUP BY 1
SELECT e.device, count(*), count(r.value), max(r.ts) FROM equipment e LEFT JOIN readings r ON (r.plant, r.line, r.device) = (e.plant, e.line, e.device) AND r.sensor = 'parts' AND r.ts > '2024-04-01 20:00Z' GROUP BY 1
SELECT count(*), avg(value) FROM readings JOIN equipment USING (plant, line, device) WHERE model = 'press-a'
SELECT count(*) FROM readings LEFT JOIN equipment USING (plant, line, device) WHERE model IS NULL
SELECT r.device, count(*) FILTER (WHERE r.value > m.rated), max(r.value / m.rated) FROM readings r JOIN equipment e USING (plant, line, device) JOIN models m USING (model) WHERE r.sensor = 'vibration' GROUP BY 1
SELECT m.model, count(e.device) FROM models m LEFT JOIN equipment e ON e.model = m.model GROUP BY 1
SELECT m.model, e.device FROM models m FULL JOIN equipment e ON e.model = m.model
SELECT m.model, count(r.value) FROM models m LEFT JOIN (equipment e JOIN readings r USING (plant, line, device)) ON e.model = m.model GROUP BY 1
SELECT model FROM models m WHERE NOT EXISTS (SELECT FROM equipment e WHERE e.model = m.model)
SELECT s.shift, count(*), avg(value) FROM readings r JOIN shifts s ON CASE WHEN s.starts < s.ends THEN r.ts::time >= s.starts AND r.ts::time < s.ends ELSE r.ts::time >= s.starts OR r.ts::time < s.ends END GROUP BY 1
SELECT a.device, a.ts, a.value, b.value FROM readings a JOIN readings b USING (plant, line, device, ts) WHERE a.sensor = 'vibration' AND b.sensor = 'temperature'
SELECT a.ts, a.value - b.value FROM readings a JOIN readings b ON b.ts = a.ts AND b.sensor = a.sensor WHERE (a.plant, a.line, a.device) = ('p01', 'l1', 'd02') AND (b.plant, b.line, b.device) = ('p02', 'l1', 'D9')
SELECT a.device, b.device FROM equipment a JOIN equipment b ON a.model = b.model AND (a.plant, a.line, a.device) < (b.plant, b.line, b.device)
SELECT a.line, count(*) FROM equipment a JOIN work_orders b ON a.device = b.device AND a.line = b.line GROUP BY 1
SELECT count(*) FROM equipment a JOIN equipment b ON a.plant = b.line AND a.line = b.plant AND a.device = b.device
SELECT count(*) FROM equipment a JOIN equipment b ON a.vendor IS NOT DISTINCT FROM b.vendor
SELECT count(*) FROM work_orders w JOIN models m ON w.priority = m.axes OR w.priority = m.rated
SELECT count(*) FROM equipment CROSS JOIN shifts
SELECT * FROM shifts LEFT JOIN models ON false
SELECT v.name, count(*) FROM readings r JOIN (VALUES ('vibration', 'shake', 9), ('temperature', 'heat', 80)) v (sensor, name, bound) ON r.sensor = v.sensor AND r.value > v.bound GROUP BY 1
SELECT g, count(r.value) FROM generate_series(timestamptz '2024-04-01 20:00Z', '2024-04-02 02:00Z', '1 hour') g LEFT JOIN readings r ON time_bucket('1 hour', r.ts) = g AND r.sensor = 'parts' GROUP BY g ORDER BY g
SELECT * FROM open_orders JOIN equipment USING (plant, line, device) WHERE orders > 1
SELECT device FROM equipment e JOIN work_orders w ON e.device = w.device
SELECT 1 FROM equipment JOIN models USING (device)
SELECT 1 FROM equipment, equipment
SELECT readings.value FROM readings r

-- LATERAL
SELECT e.device, r.* FROM equipment e JOIN LATERAL (SELECT ts, value FROM readings r WHERE (r.plant, r.line, r.device) = (e.plant, e.line, e.device) AND sensor = 'vibration' ORDER BY ts DESC LIMIT 1) r ON true
SELECT e.device, r.* FROM equipment e LEFT JOIN LATERAL (SELECT ts, value FROM readings r WHERE r.plant = e.plant AND r.line = e.line AND r.device = e.device AND sensor = 'parts' AND value > 50 ORDER BY ts LIMIT 2 OFFSET 1) r ON r.value < 70
SELECT w.id, r.* FROM work_orders w, LATERAL (SELECT count(*), avg(value) FROM readings r WHERE (r.plant, r.line, r.device) = (w.plant, w.line, w.device) AND r.ts BETWEEN w.opened_at - interval '6 h' AND w.opened_at) r
SELECT m.model, e.* FROM models m LEFT JOIN LATERAL (SELECT device, installed_at FROM equipment e WHERE e.model = m.model ORDER BY installed_at, plant, line, device LIMIT 1) e ON true
SELECT id, n, doubled FROM work_orders, generate_series(1, priority) n, LATERAL (SELECT n * 2 AS doubled) d WHERE plant = 'p02'
SELECT 1 FROM equipment e, (SELECT e.model) m

-- Subqueries
SELECT (SELECT max(value) FROM readings), (SELECT model FROM models WHERE false), EXISTS (SELECT FROM shifts)
SELECT (SELECT model FROM models)
SELECT (SELECT 1, 2)
SELECT device, (SELECT id FROM work_orders w WHERE (w.plant, w.line, w.device) = (e.plant, e.line, e.device)) FROM equipment e
SELECT device, (SELECT count(*) FROM work_orders w WHERE w.plant = e.plant AND w.line = e.line AND w.device = e.device), (SELECT rated FROM models m WHERE m.model = e.model) FROM equipment e
SELECT device, (SELECT value FROM readings r WHERE (r.plant, r.line, r.device) = (e.plant, e.line, e.device) AND sensor = 'running' ORDER BY ts DESC LIMIT 1) FROM equipment e
SELECT device FROM equipment e WHERE (SELECT count(*) FROM work_orders w WHERE (w.plant, w.line, w.device) = (e.plant, e.line, e.device)) = 0
SELECT count(*) FROM readings WHERE value > (SELECT avg(value) + 2 * stddev(value) FROM readings)
SELECT count(*) FROM readings r WHERE sensor = 'temperature' AND value > (SELECT avg(value) FROM readings x WHERE (x.plant, x.line, x.device, x.sensor) = (r.plant, r.line, r.device, r.sensor))
SELECT sensor, count(*) FROM readings WHERE ts > (SELECT max(ts) FROM readings) - interval '3 hours' GROUP BY 1
SELECT count(*) FROM readings WHERE (plant, line, device) IN (SELECT plant, line, device FROM work_orders WHERE status = 'open')
SELECT count(*) FROM readings WHERE (plant, line, device) NOT IN (SELECT plant, line, device FROM equipment)
SELECT count(*) FROM readings WHERE device IN (SELECT device FROM equipment WHERE model = 'kiln')
SELECT model FROM models WHERE model NOT IN (SELECT model FROM equipment)
SELECT 5 NOT IN (SELECT axes FROM models WHERE model LIKE 'press%'), count(*) FROM readings WHERE value NOT IN (SELECT rated FROM models WHERE model LIKE 'press%')
SELECT model, model IN (SELECT model FROM equipment), axes NOT IN (SELECT priority FROM work_orders WHERE false), rated > ALL (SELECT priority FROM work_orders WHERE priority > 0) FROM models
SELECT device FROM equipment e WHERE EXISTS (SELECT FROM readings r WHERE (r.plant, r.line, r.device) = (e.plant, e.line, e.device) AND value > 88) OR model = 'kiln'
SELECT device FROM equipment e WHERE NOT EXISTS (SELECT FROM work_orders w WHERE w.plant = e.plant AND w.line = e.line AND w.device = e.device AND NOT EXISTS (SELECT FROM models m WHERE m.axes = w.priority AND m.model = e.model))
SELECT line, count(*), (SELECT count(*) FROM work_orders w WHERE w.line = e.line) FROM equipment e GROUP BY line HAVING count(*) > (SELECT count(*) FROM shifts)
SELECT id, CASE WHEN priority > 4 THEN (SELECT 1 / (w.priority - w.priority)) ELSE 0 END, CASE WHEN priority <> 2 THEN 10 / (priority - 2) END FROM work_orders w

-- Common table expressions and set operations
WITH means AS (SELECT plant, line, device, avg(value) AS mean FROM readings WHERE sensor = 'vibration' GROUP BY 1, 2, 3) SELECT device, mean FROM means WHERE mean > (SELECT avg(mean) FROM means)
WITH a (n) AS (VALUES (1), (2)), b AS MATERIALIZED (SELECT n * 10 AS n FROM a) SELECT * FROM a, b
WITH readings AS (SELECT * FROM readings WHERE sensor = 'parts') SELECT count(*) FROM readings
WITH top AS (SELECT * FROM readings ORDER BY value DESC, ts, plant, line, device LIMIT 5) SELECT device, value FROM top WHERE plant = 'p01'
SELECT model FROM equipment UNION SELECT model FROM models ORDER BY 1
SELECT plant, count(*) FROM equipment GROUP BY 1 UNION ALL SELECT 'all', count(*) FROM equipment
SELECT 1 UNION SELECT 1.5 UNION SELECT NULL UNION SELECT '2'
SELECT model FROM equipment INTERSECT SELECT model FROM models
SELECT model FROM equipment EXCEPT SELECT model FROM models
SELECT line FROM equipment EXCEPT ALL SELECT line FROM calibrations
SELECT line FROM equipment INTERSECT ALL SELECT line FROM calibrations
(SELECT id FROM work_orders ORDER BY id LIMIT 2) UNION ALL (SELECT id FROM work_orders ORDER BY id DESC LIMIT 2) ORDER BY id DESC
SELECT sensor, max(value) FROM (SELECT * FROM readings UNION ALL SELECT * FROM meters) everything WHERE device = 'd01' GROUP BY 1
SELECT 1, 2 UNION SELECT 1
SELECT 1 UNION SELECT model FROM models
VALUES (1, 'a', NULL), (2.5, NULL, NULL) ORDER BY 1 DESC
WITH RECURSIVE d(name) AS (SELECT min(device) FROM readings UNION ALL SELECT (SELECT min(device) FROM readings WHERE device > name) FROM d WHERE name IS NOT NULL) SELECT * FROM d
WITH RECURSIVE t(at) AS (SELECT timestamptz '2024-03-30Z' UNION
  SELECT ts FROM t JOIN readings ON ts > at AND ts < at + interval '3 hours' WHERE (plant, line, device, sensor) = ('p01', 'l1', 'd01', 'running')) SELECT count(*), max(at) FROM t
SELECT plant, line, device, (WITH RECURSIVE n(i) AS (SELECT 0::int8 UNION SELECT priority FROM n JOIN work_orders w ON priority = i + 1
  WHERE (w.plant, w.line, w.device) = (e.plant, e.line, e.device)) SELECT max(i) FROM n) FROM equipment e
WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 4) SELECT i, count(*) FROM n JOIN readings ON value > i * 20 GROUP BY 1

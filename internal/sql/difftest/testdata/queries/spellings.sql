-- Other ways to ask what dashboards ask. Each of these meets a rule of the optimizer.
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device)
  WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND timestamptz '2024-04-01Z' - ts < interval '30 hours' GROUP BY 1
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device)
  WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts + interval '30 hours' > timestamptz '2024-04-01Z' GROUP BY 1
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device)
  WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND extract(epoch FROM ts) >= extract(epoch FROM timestamptz '2024-04-01Z') - 108000 GROUP BY 1
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device)
  WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND extract(epoch FROM timestamptz '2024-04-01Z' - ts) < 108000 GROUP BY 1
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device)
  WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND date_part('epoch', ts) * 1000 >= date_part('epoch', timestamptz '2024-04-01Z') * 1000 - 108000000 GROUP BY 1
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device)
  WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts::date = date '2024-03-31' GROUP BY 1
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device)
  WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND date_trunc('minute', ts) >= timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device)
  WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND date_trunc('minute', ts) = date_trunc('minute', timestamptz '2024-04-01Z' - interval '1 hour') GROUP BY 1
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device)
  WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND time_bucket('2 hours', ts) BETWEEN timestamptz '2024-04-01Z' - interval '31 hours' AND timestamptz '2024-04-01Z' - interval '2 hours' GROUP BY 1
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device)
  WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts AT TIME ZONE 'Europe/Berlin' > (timestamptz '2024-04-01Z' AT TIME ZONE 'Europe/Berlin') - interval '30 hours' GROUP BY 1
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device)
  WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts::timestamp > timestamp '2024-04-01' - interval '30 hours' GROUP BY 1
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device)
  WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > (SELECT max(ts) FROM readings WHERE plant = 'p01' AND line = 'l1') - interval '30 hours' GROUP BY 1
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device)
  WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND (NULL::timestamptz IS NOT NULL OR ts > timestamptz '2024-04-01Z' - interval '30 hours') GROUP BY 1
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device)
  WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ('a' = 'all' OR ts > timestamptz '2024-04-01Z' - interval '30 hours') GROUP BY 1
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device)
  WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' AND extract(hour FROM ts) BETWEEN 0 AND 23 GROUP BY 1
WITH p AS (SELECT 'p01'::text AS plant, 'l1'::text AS line, timestamptz '2024-04-01Z' - interval '30 hours' AS since)
  SELECT model, avg(value) FROM p, readings r JOIN equipment e USING (plant, line, device) WHERE r.plant = p.plant AND r.line = p.line AND sensor = 'vibration' AND ts > p.since GROUP BY 1
WITH b AS (SELECT timestamptz '2024-04-01Z' - interval '30 hours' AS since)
  SELECT model, avg(value) FROM readings r JOIN equipment e USING (plant, line, device) CROSS JOIN b WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > since GROUP BY 1
WITH b AS (SELECT max(ts) AS newest FROM readings WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration')
  SELECT model, avg(value) FROM readings r JOIN equipment e USING (plant, line, device) CROSS JOIN b WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > newest - interval '30 hours' GROUP BY 1
SELECT model, avg(value) FROM equipment e LEFT JOIN readings r ON e.plant = r.plant AND e.line = r.line AND e.device = r.device AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' WHERE e.plant = 'p01' AND e.line = 'l1' GROUP BY 1
SELECT model, avg(value) FROM readings r RIGHT JOIN equipment e USING (plant, line, device) WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
WITH v AS (SELECT plant, line, device, avg(value) AS mean FROM readings WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1, 2, 3), o AS (SELECT plant, line, device, count(*) n FROM work_orders WHERE plant = 'p01' AND line = 'l1' AND status = 'open' GROUP BY 1, 2, 3)
  SELECT avg(mean), sum(n) FROM v FULL JOIN o USING (plant, line, device)
SELECT model, avg(value) FROM readings r JOIN equipment e ON r.device = e.device WHERE r.plant = 'p01' AND r.line = 'l1' AND e.plant = 'p01' AND e.line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
WITH v AS (SELECT device, sum(value) t, count(*) n FROM readings WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1), o AS (SELECT device, count(*) n FROM work_orders WHERE plant = 'p01' AND line = 'l1' AND status = 'open' GROUP BY 1)
  SELECT model, sum(t) / sum(v.n), sum(o.n) FROM equipment JOIN v USING (device) LEFT JOIN o USING (device) WHERE plant = 'p01' AND line = 'l1' GROUP BY 1
WITH v AS (SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1), o AS (SELECT model, count(*) FROM work_orders JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l1' AND status = 'open' GROUP BY 1)
  SELECT * FROM v LEFT JOIN o USING (model)
SELECT e.model, avg(value), (SELECT count(*) FROM work_orders w JOIN equipment x USING (plant, line, device) WHERE plant = 'p01' AND line = 'l1' AND status = 'open' AND x.model = e.model)
  FROM readings JOIN equipment e USING (plant, line, device) WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
SELECT e.plant, e.line, e.model, avg(value), (SELECT count(*) FROM work_orders w JOIN equipment x USING (plant, line, device) WHERE x.plant = e.plant AND x.line = e.line AND status = 'open' AND x.model = e.model)
  FROM readings JOIN equipment e USING (plant, line, device) WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1, 2, 3
SELECT * FROM (SELECT DISTINCT model FROM equipment WHERE plant = 'p01' AND line = 'l1') m, LATERAL (SELECT avg(value) FROM readings JOIN equipment e USING (plant, line, device) WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' AND e.model = m.model) v
SELECT model, sum(t) / sum(n), sum(o) FROM equipment e, LATERAL (SELECT sum(value) t, count(*) n FROM readings r WHERE r.plant = e.plant AND r.line = e.line AND r.device = e.device AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours') v,
  LATERAL (SELECT count(*) o FROM work_orders w WHERE w.plant = e.plant AND w.line = e.line AND w.device = e.device AND status = 'open') w WHERE plant = 'p01' AND line = 'l1' GROUP BY 1
SELECT device, (SELECT avg(value) FROM readings r WHERE r.plant = e.plant AND r.line = e.line AND r.device = e.device AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours'), (SELECT count(*) FROM work_orders w WHERE w.plant = e.plant AND w.line = e.line AND w.device = e.device AND status = 'open')
  FROM equipment e WHERE plant = 'p01' AND line = 'l1'
SELECT model, sum((SELECT count(*) FROM work_orders w WHERE w.plant = e.plant AND w.line = e.line AND w.device = e.device AND status = 'open')) FROM equipment e WHERE plant = 'p01' AND line = 'l1' GROUP BY 1
SELECT (SELECT model FROM equipment e WHERE r.plant = e.plant AND r.line = e.line AND r.device = e.device), avg(value) FROM readings r WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
WITH r AS MATERIALIZED (SELECT * FROM readings WHERE ts > timestamptz '2024-04-01Z' - interval '30 hours') SELECT model, avg(value) FROM r JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' GROUP BY 1
WITH v AS (SELECT device, avg(value) AS mean FROM readings WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1)
  SELECT device, mean FROM v WHERE mean > (SELECT avg(mean) + 2 * stddev(mean) FROM v)
SELECT model, avg(value) FROM (SELECT * FROM readings WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' ORDER BY ts) r JOIN equipment USING (plant, line, device) GROUP BY 1
SELECT avg(value) FROM (SELECT * FROM readings WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' ORDER BY ts) r
SELECT model, avg(value), count(DISTINCT r.device), count(DISTINCT w.id) FROM readings r JOIN equipment e USING (plant, line, device) LEFT JOIN work_orders w ON w.plant = r.plant AND w.line = r.line AND w.device = r.device AND status = 'open'
  WHERE r.plant = 'p01' AND r.line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
SELECT count(DISTINCT device), count(DISTINCT device) FILTER (WHERE value > 7) FROM readings WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours'
SELECT model, avg(value), rank() OVER (ORDER BY avg(value)), count(*) / sum(count(*)) OVER () FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
SELECT DISTINCT device, avg(value) OVER (PARTITION BY device) FROM readings WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours'
SELECT model, avg(value * 2.5) FROM readings JOIN equipment USING (plant, line, device)
  WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
SELECT model, avg(value * 1.5 + 32), max(value * 1.5 + 32) FROM readings JOIN equipment USING (plant, line, device)
  WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
SELECT model, sum(value / 8) FROM readings JOIN equipment USING (plant, line, device)
  WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
SELECT model, round(avg(value::numeric), 2) FROM readings JOIN equipment USING (plant, line, device)
  WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
SELECT model, sqrt(avg(value * value)) FROM readings JOIN equipment USING (plant, line, device)
  WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
SELECT model, sqrt(avg(power(value, 2))) FROM readings JOIN equipment USING (plant, line, device)
  WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
SELECT model, max(abs(value)) FROM readings JOIN equipment USING (plant, line, device)
  WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
SELECT model, avg(coalesce(value, 0)) FROM readings JOIN equipment USING (plant, line, device)
  WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
SELECT model, avg(nullif(value, 0)) FROM readings JOIN equipment USING (plant, line, device)
  WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
SELECT model, count(*) FILTER (WHERE value > 6) FROM readings JOIN equipment USING (plant, line, device)
  WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
SELECT model, count(*), count(*) FILTER (WHERE value > 200) FROM readings JOIN equipment USING (plant, line, device)
  WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
SELECT model, avg(value), sum(CASE WHEN value > 200 THEN 1 ELSE 0 END) FROM readings JOIN equipment USING (plant, line, device)
  WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
SELECT model, sum(CASE WHEN value > 6 THEN 1 ELSE 0 END) FROM readings JOIN equipment USING (plant, line, device)
  WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
SELECT model, avg((value > 6)::int) FROM readings JOIN equipment USING (plant, line, device)
  WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
SELECT model, avg(CASE WHEN value > 6 THEN 1.0 ELSE 0.0 END) FROM readings JOIN equipment USING (plant, line, device)
  WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
SELECT model, bool_or(value > 200) FROM readings JOIN equipment USING (plant, line, device)
  WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
SELECT model, avg(value), avg(value) FILTER (WHERE ts > timestamptz '2024-04-01Z' - interval '2 hours') FROM readings JOIN equipment USING (plant, line, device)
  WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
SELECT model, stddev(value) FROM readings JOIN equipment USING (plant, line, device)
  WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' AND value BETWEEN -100 AND 100 GROUP BY 1
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' AND value <> 'NaN' GROUP BY 1
SELECT model, sensor, avg(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l1' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1, 2
SELECT model, sum(CASE WHEN sensor = 'vibration' THEN value ELSE 0 END), sum(CASE WHEN sensor = 'vibration' THEN 1 ELSE 0 END) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l1' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
SELECT model, avg(value) FILTER (WHERE sensor = 'vibration'), avg(CASE sensor WHEN 'temperature' THEN value END) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l1' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
SELECT 'temperature', avg(value) FROM readings WHERE plant = 'p01' AND line = 'l1' AND sensor = 'temperature' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' UNION ALL
  SELECT 'parts', avg(value) FROM readings WHERE plant = 'p01' AND line = 'l1' AND sensor = 'parts' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' UNION ALL
  SELECT 'vibration', avg(value) FROM readings WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours'
SELECT (SELECT avg(value) FROM readings WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours'), (SELECT count(*) FROM work_orders WHERE plant = 'p01' AND line = 'l1' AND status = 'open'), (SELECT count(*) FROM equipment WHERE plant = 'p01' AND line = 'l1')
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l1' AND sensor ILIKE 'vib%' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant ~ '^(p01)$' AND line ~ '^(l1)$' AND sensor ~ '^vib' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant LIKE 'p01' AND line LIKE 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND upper(line) = 'L1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND ('l1'::text IS NULL OR line = 'l1') AND ('vibration' = '' OR sensor = 'vibration') AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = coalesce('p01', plant) AND line = coalesce('l1', line) AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
SELECT model, avg(value) FROM readings r JOIN equipment e ON r.plant IS NOT DISTINCT FROM e.plant AND r.line = e.line AND r.device = e.device WHERE r.plant = 'p01' AND r.line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
SELECT model, avg(value) FROM readings r JOIN equipment e USING (plant, line, device) WHERE r.plant = 'p01' AND r.line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' AND (plant, line, device) IN (SELECT plant, line, device FROM work_orders WHERE status = 'open') GROUP BY 1
SELECT model, avg(value) FROM readings r JOIN equipment e USING (plant, line, device) JOIN (SELECT DISTINCT plant, line, device FROM work_orders WHERE status = 'open') w USING (plant, line, device) WHERE r.plant = 'p01' AND r.line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
SELECT model, avg(value) FROM readings r JOIN equipment e USING (plant, line, device) WHERE r.plant = 'p01' AND r.line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' AND (SELECT count(*) FROM work_orders w WHERE w.plant = r.plant AND w.line = r.line AND w.device = r.device AND status = 'open') > 0 GROUP BY 1
SELECT model, avg(value) FROM readings r JOIN equipment e USING (plant, line, device) WHERE r.plant = 'p01' AND r.line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' AND device IN (SELECT device FROM work_orders WHERE plant = 'p01' AND line = 'l1' GROUP BY device HAVING bool_or(status = 'open')) GROUP BY 1
SELECT model, avg(value) FROM readings r JOIN equipment e USING (plant, line, device) WHERE r.plant = 'p01' AND r.line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' AND NOT EXISTS (SELECT 1 FROM work_orders w WHERE w.plant = r.plant AND w.line = r.line AND w.device = r.device AND status = 'open') GROUP BY 1
SELECT model, avg(value) FROM readings r JOIN equipment e USING (plant, line, device) WHERE r.plant = 'p01' AND r.line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' AND device NOT IN (SELECT device FROM work_orders WHERE plant = 'p01' AND line = 'l1' AND status = 'open') GROUP BY 1
SELECT model, avg(value) FROM readings r JOIN equipment e USING (plant, line, device) WHERE r.plant = 'p01' AND r.line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' AND (plant, line, device) NOT IN (SELECT plant, line, device FROM work_orders WHERE status = 'open') GROUP BY 1
SELECT model, avg(value) FROM readings r JOIN equipment e USING (plant, line, device) LEFT JOIN work_orders w ON w.plant = r.plant AND w.line = r.line AND w.device = r.device AND status = 'open' WHERE r.plant = 'p01' AND r.line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' AND w.id IS NULL GROUP BY 1
SELECT model, EXISTS (SELECT 1 FROM work_orders w WHERE w.plant = r.plant AND w.line = r.line AND w.device = r.device AND status = 'open'), avg(value) FROM readings r JOIN equipment e USING (plant, line, device) WHERE r.plant = 'p01' AND r.line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1, 2
SELECT model, avg(value), avg(value) FILTER (WHERE EXISTS (SELECT 1 FROM work_orders w WHERE w.plant = r.plant AND w.line = r.line AND w.device = r.device AND status = 'open')) FROM readings r JOIN equipment e USING (plant, line, device) WHERE r.plant = 'p01' AND r.line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
SELECT model, avg(value) FROM readings r JOIN equipment e USING (plant, line, device) WHERE r.plant = 'p01' AND r.line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' AND device = ANY (ARRAY(SELECT device FROM work_orders WHERE plant = 'p01' AND line = 'l1' AND status = 'open')) GROUP BY 1
SELECT model, avg(value) FROM readings r JOIN equipment e USING (plant, line, device) JOIN LATERAL (SELECT 1 FROM work_orders w WHERE w.plant = r.plant AND w.line = r.line AND w.device = r.device AND status = 'open' LIMIT 1) w ON true WHERE r.plant = 'p01' AND r.line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
SELECT model, avg(value) FROM readings r JOIN equipment e USING (plant, line, device) WHERE r.plant = 'p01' AND r.line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' AND r.device IN (SELECT device FROM work_orders w WHERE w.plant = r.plant AND w.line = r.line AND status = 'open') GROUP BY 1
SELECT model, avg(value) FROM readings r JOIN equipment e USING (plant, line, device) WHERE r.plant = 'p01' AND r.line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' AND r.device IN (SELECT device FROM work_orders w WHERE status = 'open' AND priority > 1) GROUP BY 1
SELECT model, avg(value) FROM readings r JOIN equipment e USING (plant, line, device) WHERE r.plant = 'p01' AND r.line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' AND EXISTS (SELECT 1 FROM work_orders w WHERE w.plant = r.plant AND w.line = r.line AND w.device = r.device AND status = 'open') = true GROUP BY 1
SELECT device, model, avg(value) m, stddev(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' AND device LIKE 'd0%' GROUP BY 1, 2 ORDER BY m DESC, 1 LIMIT 10
SELECT device, model, avg(value) m, stddev(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' AND starts_with(device, 'd0') GROUP BY 1, 2 ORDER BY m DESC, 1 LIMIT 10
SELECT device, model, avg(value) m, stddev(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' AND device ~ '^d0' GROUP BY 1, 2 ORDER BY m DESC, 1 LIMIT 10
SELECT device, model, avg(value) m, stddev(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' AND (device = 'd01' OR device = 'd01' OR device = 'd02' OR device = 'd03' OR device = 'd04' OR device = 'd05' OR device = 'd06' OR device = 'd07' OR device = 'd08' OR device = 'd09') GROUP BY 1, 2 ORDER BY m DESC, 1 LIMIT 10
SELECT device, model, avg(value) m, stddev(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' AND (plant, line, device) IN (('p01', 'l1', 'd01'), ('p01', 'l1', 'd02')) GROUP BY 1, 2 ORDER BY m DESC, 1 LIMIT 10
SELECT device, model, avg(value) m, stddev(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' AND device IN (SELECT unnest(ARRAY['d01', 'd01'])) GROUP BY 1, 2 ORDER BY m DESC, 1 LIMIT 10
SELECT device, avg(value) FROM readings JOIN (VALUES ('p01', 'l1', 'd01'), ('p01', 'l1', 'd01')) v (plant, line, device) USING (plant, line, device) WHERE sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
SELECT * FROM equipment WHERE (plant, line, device) > ('p01', 'l1', 'd01') ORDER BY plant, line, device LIMIT 50
SELECT device, (SELECT avg(value) FROM readings r WHERE r.plant = e.plant AND r.line = e.line AND r.device = e.device AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours') FROM equipment e WHERE plant = 'p01' AND line = 'l1' ORDER BY device LIMIT 20
SELECT device, avg(value) FROM (SELECT * FROM equipment WHERE plant = 'p01' AND line = 'l1' ORDER BY device LIMIT 20) e JOIN readings USING (plant, line, device) WHERE sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
SELECT sensor, ts, value FROM (SELECT *, row_number() OVER (PARTITION BY sensor ORDER BY ts DESC) n FROM readings WHERE plant = 'p01' AND line = 'l1' AND device = 'd01') t WHERE n = 1
SELECT sensor, ts, value FROM (SELECT *, dense_rank() OVER (PARTITION BY sensor ORDER BY ts DESC) n FROM readings WHERE plant = 'p01' AND line = 'l1' AND device = 'd01') t WHERE n = 1
SELECT r.sensor, r.ts, value FROM readings r JOIN (SELECT sensor, max(ts) ts FROM readings WHERE plant = 'p01' AND line = 'l1' AND device = 'd01' GROUP BY 1) m USING (sensor, ts) WHERE plant = 'p01' AND line = 'l1' AND device = 'd01'
SELECT sensor, ts, value FROM readings WHERE plant = 'p01' AND line = 'l1' AND device = 'd01' AND (sensor, ts) IN (SELECT sensor, max(ts) FROM readings WHERE plant = 'p01' AND line = 'l1' AND device = 'd01' GROUP BY 1)
SELECT sensor, ts, value FROM readings r WHERE plant = 'p01' AND line = 'l1' AND device = 'd01' AND ts = (SELECT max(ts) FROM readings n WHERE n.plant = r.plant AND n.line = r.line AND n.device = r.device AND n.sensor = r.sensor)
SELECT sensor, ts, value FROM readings r WHERE plant = 'p01' AND line = 'l1' AND device = 'd01' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' AND NOT EXISTS (SELECT FROM readings n WHERE n.plant = r.plant AND n.line = r.line AND n.device = r.device AND n.sensor = r.sensor AND n.ts > r.ts)
SELECT sensor, max(ts), (array_agg(value ORDER BY ts DESC))[1] FROM readings WHERE plant = 'p01' AND line = 'l1' AND device = 'd01' GROUP BY 1
SELECT DISTINCT sensor, first_value(value) OVER (PARTITION BY sensor ORDER BY ts DESC) FROM readings WHERE plant = 'p01' AND line = 'l1' AND device = 'd01'
SELECT ts, value FROM readings WHERE plant = 'p01' AND line = 'l1' AND device = 'd01' AND sensor = 'vibration' ORDER BY ts DESC LIMIT 1
SELECT * FROM (SELECT ts, value FROM readings WHERE plant = 'p01' AND line = 'l1' AND device = 'd01' AND sensor = 'vibration' ORDER BY ts DESC LIMIT 100) t ORDER BY ts
SELECT extract(epoch FROM ts) AS time, value FROM readings WHERE plant = 'p01' AND line = 'l1' AND device = 'd01' AND sensor = 'vibration' ORDER BY 1 DESC LIMIT 1
SELECT s, r.* FROM unnest(ARRAY['temperature', 'vibration']) s, LATERAL (SELECT ts, value FROM readings WHERE plant = 'p01' AND line = 'l1' AND device = 'd01' AND sensor = s ORDER BY ts DESC LIMIT 1) r
SELECT ts, value - lag(value) OVER (ORDER BY ts) FROM readings WHERE plant = 'p01' AND line = 'l1' AND device = 'd01' AND sensor = 'vibration' ORDER BY ts DESC LIMIT 1
SELECT r.sensor, e.model, count(*), avg(value), (SELECT count(*) FROM work_orders w WHERE w.plant = r.plant AND w.line = r.line AND w.device = r.device AND status = 'open') FROM readings r JOIN equipment e USING (plant, line, device) WHERE r.plant = 'p01' AND r.line = 'l1' AND r.device = 'd01' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY r.plant, r.line, r.device, 1, 2
SELECT sensor, model, avg(value), count(DISTINCT w.id) FROM readings r JOIN equipment e USING (plant, line, device) LEFT JOIN work_orders w ON w.plant = r.plant AND w.line = r.line AND w.device = r.device AND status = 'open' WHERE r.plant = 'p01' AND r.line = 'l1' AND r.device = 'd01' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1, 2
SELECT sensor, avg(value) FROM readings WHERE plant = 'p01' AND device = 'd01' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
SELECT date_bin('90 minutes', ts, '2000-01-01'), avg(value), max(value) FROM readings WHERE plant = 'p01' AND line = 'l1' AND device = 'd01' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1 ORDER BY 1
SELECT date_trunc('minute', ts), avg(value), max(value) FROM readings WHERE plant = 'p01' AND line = 'l1' AND device = 'd01' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1 ORDER BY 1
SELECT floor(extract(epoch FROM ts) / 15) * 15, avg(value), max(value) FROM readings WHERE plant = 'p01' AND line = 'l1' AND device = 'd01' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1 ORDER BY 1
SELECT to_timestamp(floor(extract(epoch FROM ts) / 60) * 60), avg(value), max(value) FROM readings WHERE plant = 'p01' AND line = 'l1' AND device = 'd01' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1 ORDER BY 1
SELECT extract(epoch FROM ts)::bigint / 60 * 60, avg(value), max(value) FROM readings WHERE plant = 'p01' AND line = 'l1' AND device = 'd01' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1 ORDER BY 1
SELECT date_trunc('hour', ts) + floor(extract(minute FROM ts) / 5) * interval '5 minutes', avg(value), max(value) FROM readings WHERE plant = 'p01' AND line = 'l1' AND device = 'd01' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1 ORDER BY 1
SELECT to_char(ts, 'YYYY-MM-DD HH24:MI'), avg(value), max(value) FROM readings WHERE plant = 'p01' AND line = 'l1' AND device = 'd01' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1 ORDER BY 1
SELECT extract(hour FROM ts), avg(value), max(value) FROM readings WHERE plant = 'p01' AND line = 'l1' AND device = 'd01' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1 ORDER BY 1
SELECT ts::date, avg(value), max(value) FROM readings WHERE plant = 'p01' AND line = 'l1' AND device = 'd01' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1 ORDER BY 1
SELECT date_trunc('hour', ts AT TIME ZONE 'Europe/Berlin'), avg(value), max(value) FROM readings WHERE plant = 'p01' AND line = 'l1' AND device = 'd01' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1 ORDER BY 1
SELECT date_trunc('hour', ts), avg(value), max(value) FROM readings WHERE plant = 'p01' AND line = 'l1' AND device = 'd01' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1 ORDER BY 1
SELECT CASE WHEN extract(hour FROM ts) BETWEEN 6 AND 13 THEN 'early' ELSE 'late' END, avg(value), max(value) FROM readings WHERE plant = 'p01' AND line = 'l1' AND device = 'd01' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1 ORDER BY 1
SELECT t, avg(value) FROM generate_series(timestamptz '2024-04-01Z' - interval '30 hours', timestamptz '2024-04-01Z', '90 minutes') t LEFT JOIN readings ON plant = 'p01' AND line = 'l1' AND device = 'd01' AND sensor = 'vibration' AND ts >= t AND ts < t + interval '90 minutes' GROUP BY 1 ORDER BY 1
SELECT t, avg(value) FROM generate_series(date_trunc('minute', timestamptz '2024-04-01Z') - interval '30 hours', timestamptz '2024-04-01Z', '2 hours') t LEFT JOIN readings ON plant = 'p01' AND line = 'l1' AND device = 'd01' AND sensor = 'vibration' AND date_trunc('minute', ts) = t GROUP BY 1 ORDER BY 1
SELECT time_bucket('2 hours', ts), model, avg(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1, 2 ORDER BY 1, 2
SELECT time_bucket('90 minutes', ts), avg(value) FILTER (WHERE sensor = 'vibration'), avg(value) FILTER (WHERE sensor = 'temperature') FROM readings WHERE plant = 'p01' AND line = 'l1' AND device = 'd01' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1 ORDER BY 1
SELECT device, value FROM (SELECT *, row_number() OVER (PARTITION BY device ORDER BY ts DESC) n FROM readings WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration') t WHERE n = 1
SELECT DISTINCT ON (device) device, model, value FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' ORDER BY device, ts DESC
SELECT device, value FROM readings WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND (device, ts) IN (SELECT device, max(ts) FROM readings WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' GROUP BY 1)
SELECT device, value FROM (SELECT *, max(ts) OVER (PARTITION BY device) m FROM readings WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours') t WHERE ts = m
SELECT device, (array_agg(value ORDER BY ts DESC))[1] FROM readings WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
SELECT r.device, r.value FROM readings r LEFT JOIN readings n ON n.plant = r.plant AND n.line = r.line AND n.device = r.device AND n.sensor = r.sensor AND n.ts > r.ts WHERE r.plant = 'p01' AND r.line = 'l1' AND r.sensor = 'vibration' AND r.ts > timestamptz '2024-04-01Z' - interval '2 hours' AND n.ts IS NULL
SELECT device, ts, value FROM readings WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' AND value = (SELECT max(value) FROM readings WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours')
SELECT device FROM equipment e WHERE plant = 'p01' AND line = 'l1' AND NOT EXISTS (SELECT FROM readings r WHERE r.plant = e.plant AND r.line = e.line AND r.device = e.device AND ts > timestamptz '2024-04-01Z' - interval '30 hours')
SELECT e.device FROM equipment e LEFT JOIN readings r ON r.plant = e.plant AND r.line = e.line AND r.device = e.device AND ts > timestamptz '2024-04-01Z' - interval '30 hours' WHERE e.plant = 'p01' AND e.line = 'l1' AND r.ts IS NULL
SELECT device FROM equipment WHERE plant = 'p01' AND line = 'l1' AND device NOT IN (SELECT device FROM readings WHERE plant = 'p01' AND line = 'l1' AND ts > timestamptz '2024-04-01Z' - interval '30 hours')
SELECT device FROM equipment WHERE plant = 'p01' AND line = 'l1' EXCEPT SELECT device FROM readings WHERE plant = 'p01' AND line = 'l1' AND ts > timestamptz '2024-04-01Z' - interval '30 hours'
SELECT DISTINCT device FROM readings WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' AND value > 6
SELECT a.device, avg(a.value), max(b.m) FROM readings a JOIN (SELECT plant, line, device, avg(value) m FROM readings WHERE sensor = 'vibration' AND ts BETWEEN timestamptz '2024-04-01Z' - interval '40 hours' AND timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1, 2, 3) b USING (plant, line, device) WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
SELECT line, avg(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND model IN ('kiln', 'press-a') AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
SELECT line, avg(value), (SELECT count(*) FROM work_orders w WHERE w.plant = 'p01' AND w.line = r.line AND status = 'open') FROM readings r WHERE plant = 'p01' AND sensor = 'vibration' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1
SELECT line, count(DISTINCT device), count(DISTINCT sensor) FROM readings WHERE plant = 'p01' AND ts > timestamptz '2024-04-01Z' - interval '30 hours' GROUP BY 1

-- NULLs, missing rows and empty groups.
SELECT device, (SELECT count(*) + count(priority) FROM work_orders w WHERE w.priority = length(e.vendor) - 3) FROM equipment e
SELECT device, (SELECT coalesce(max(priority), -1) FROM work_orders w WHERE (w.plant, w.line, w.device) = (e.plant, e.line, e.device)) FROM equipment e
SELECT device, (SELECT count(*) FROM equipment x WHERE x.model = e.model HAVING count(*) > 2) FROM equipment e
SELECT device, (SELECT count(*) FROM equipment x WHERE x.model = e.model AND x.vendor > e.vendor) FROM equipment e
SELECT device, (SELECT sum(4 / (priority - 1)) FROM work_orders w WHERE w.priority = length(e.device) + 1) FROM equipment e
SELECT e.device, w.* FROM equipment e LEFT JOIN LATERAL (SELECT count(*) AS n, min(id) FROM work_orders w WHERE w.device = e.device AND status = 'none') w ON w.n > 0
SELECT e.device, w.* FROM equipment e LEFT JOIN LATERAL (SELECT count(*) AS n, min(id) FROM work_orders w WHERE w.device = e.device AND w.line = e.line AND priority = 2) w ON true
SELECT e.device, w.status, w.id FROM equipment e LEFT JOIN work_orders w USING (plant, line, device) WHERE w.status IS NULL
SELECT e.device, w.status, m.model FROM equipment e LEFT JOIN work_orders w USING (plant, line, device) LEFT JOIN models m USING (model) WHERE m.model IS NULL AND w.id IS NULL
SELECT w.id, x.* FROM work_orders w LEFT JOIN (SELECT e.device, r.ts FROM equipment e LEFT JOIN readings r USING (plant, line, device) WHERE r.ts IS NULL) x USING (device)
SELECT w.id FROM equipment e LEFT JOIN work_orders w USING (plant, line, device) WHERE w.id NOT IN (SELECT id FROM work_orders WHERE priority = 1)
SELECT device FROM equipment WHERE device NOT IN (SELECT w.device FROM equipment LEFT JOIN work_orders w USING (plant, line, device) WHERE line = 'l2')
SELECT model FROM equipment WHERE model = coalesce(NULL, model) AND vendor >= coalesce('B', vendor)
SELECT sum(CASE WHEN value > 5 THEN 1 ELSE 0 END), sum(CASE WHEN value > 5 THEN value ELSE 0 END), avg(value * value), max(abs(value)) FROM readings WHERE plant = 'none'
SELECT device, sum(CASE WHEN value > -100 THEN nullif(value, value) ELSE 0 END), sum(CASE WHEN value > 5 THEN nullif(value, value) ELSE 0 END) FROM readings GROUP BY 1
SELECT e.device, avg(coalesce(value, 3)), (array_agg(value ORDER BY ts))[1] FROM equipment e LEFT JOIN readings r ON (r.plant, r.line, r.device) = ('p01', 'l1', e.device) AND sensor = 'parts' GROUP BY 1
SELECT device, count(*) FROM (SELECT device, rank() OVER (PARTITION BY plant, line, device ORDER BY sensor) AS n FROM readings) t WHERE n = 1 GROUP BY 1
SELECT device FROM equipment WHERE plant LIKE 'p0\1' AND line LIKE 'l1%' AND device LIKE 'd02_b'
SELECT count(*) FROM readings WHERE date_part('hour', ts) >= 6 AND extract(epoch FROM ts) * 0 < 1 AND extract(year FROM ts) = 2024

-- Aggregates that one row decides, and shares.
SELECT device, bool_or(value > 5), bool_and(value > 5), bool_or(value <= 5), bool_and(5 >= value), every(value < 'NaN'), bool_or(value > NULL) FROM readings GROUP BY 1
SELECT e.device, bool_or(value > 5), bool_and(ts < '2024-03-31') FILTER (WHERE value < 9), sum((value > 5)::int), avg((3 > value)::int), avg(CASE WHEN value > 5 THEN 1 ELSE 0 END) FROM equipment e LEFT JOIN readings r ON (r.plant, r.line, r.device) = ('p01', 'l1', e.device) AND sensor = 'parts' GROUP BY 1
SELECT bool_or(value > 5), sum((value > 5)::int), avg((value > 5)::int), avg(CASE WHEN value > 5 THEN 1 ELSE 0 END), max(extract(epoch FROM ts)) FROM readings WHERE plant = 'none'
SELECT sensor, sum((value > nullif(1, 1))::int), avg((value >= 2)::int) FILTER (WHERE line = 'l1'), sum((ts > '2024-03-31')::int) FROM readings GROUP BY 1
SELECT device, min(timestamptz '2025-01-01' - ts), max(timestamptz '2024-03-31' - ts), min(ts - '2024-03-31'), max(date_part('epoch', ts)), min(extract(epoch FROM timestamptz '2025-01-01' - ts)) FROM readings GROUP BY 1
SELECT e.device, (SELECT bool_or(value > length(e.device)) FROM readings r WHERE r.device = e.device), (SELECT max(e.installed_at - ts) FROM readings r WHERE r.device = e.device) FROM equipment e
SELECT to_char(ts, 'YYYY-MM-DD HH24'), sensor, extract(dow FROM ts), count(*), min(value), max(ts) FROM readings WHERE plant = 'p01' GROUP BY 1, 2, 3
SELECT date_trunc('day', ts) + floor(extract(hour FROM ts) / 6) * interval '6 hours', model, count(*), count(ts), max(value), min(ts) FROM equipment LEFT JOIN readings USING (plant, line, device) GROUP BY 1, 2

-- Buckets as BI tools spell them.
SELECT date_trunc('minute', ts) + interval '30 seconds' * floor(extract(second FROM ts) / 30), count(*), max(value) FROM readings WHERE plant = 'p01' GROUP BY 1
SELECT floor(date_part('second', ts) / 7), extract(minute FROM ts)::int / 25, trunc(extract(hour FROM ts) / 5), count(*) FROM readings GROUP BY 1, 2, 3
SELECT ts::date, floor(extract(hour FROM ts AT TIME ZONE 'Europe/Berlin') / 6), count(*) FROM meters GROUP BY 1, 2
SELECT (ts AT TIME ZONE 'Europe/Berlin')::date, extract(hour FROM ts AT TIME ZONE 'Europe/Berlin')::int / 2, count(*) FROM readings GROUP BY 1, 2
SELECT to_char(ts, 'HH24:MI:SS'), date_trunc('second', ts), count(*) FROM readings WHERE line = 'l1' GROUP BY 1, 2
SELECT (extract(epoch FROM ts) * 1000)::bigint / 60000 * 60000, count(*) FROM readings GROUP BY 1
SELECT extract(epoch FROM ts)::int - extract(epoch FROM ts)::int % 900, count(*) FROM readings GROUP BY 1
SELECT to_timestamp(floor(extract(epoch FROM ts) / 7200) * 7200), floor(extract(epoch FROM ts) / 1800.0) * 1800.0, count(*) FROM readings GROUP BY 1, 2
SELECT extract(epoch FROM t)::bigint / 2 * 2, count(*), min(t) FROM generate_series(timestamptz '1969-12-31 23:59:53Z', '1970-01-01 00:00:07Z', '250 ms') t GROUP BY 1
SELECT round(extract(epoch FROM t) / 3), count(*), min(t) FROM generate_series(timestamptz '1969-12-31 23:59:53Z', '1970-01-01 00:00:07Z', '250 ms') t GROUP BY 1
SELECT floor(trunc(extract(epoch FROM t)) / 3), count(*), min(t) FROM generate_series(timestamptz '1969-12-31 23:59:53Z', '1970-01-01 00:00:07Z', '250 ms') t GROUP BY 1
SELECT extract(epoch FROM t) - extract(epoch FROM t) % 1.5, count(*) FROM generate_series(timestamptz '1969-12-31 23:59:53Z', '1970-01-01 00:00:07Z', '250 ms') t GROUP BY 1
SELECT floor(extract(epoch FROM t) / 0.50) * 0.500, count(*) FROM generate_series(timestamptz '1969-12-31 23:59:53Z', '1970-01-01 00:00:07Z', '100 ms') t GROUP BY 1
SELECT floor(extract(epoch FROM t) / 5) * 5, min(to_timestamp(floor(extract(epoch FROM t) / 5) * 5)) FROM (VALUES (timestamptz 'infinity'), ('-infinity'), (NULL)) v (t) GROUP BY 1

-- Joins on buckets, on names that may be NULL, and to limits.
SELECT g, count(*), count(value), max(value), round(stddev(value)::numeric, 6) FROM generate_series(timestamptz '2024-03-28Z', '2024-04-02Z', '1 hour') g LEFT JOIN readings r ON date_trunc('hour', ts) = g AND plant = 'p01' AND sensor = 'vibration' GROUP BY 1
SELECT g, sensor, count(*), min(value) FROM generate_series(timestamptz '2024-03-28Z', '2024-04-02Z', '12 hours') g LEFT JOIN readings r ON ts >= g AND ts < g + interval '12 hours' AND plant = 'p01' GROUP BY 1, 2
SELECT e.model, count(*) FROM readings r LEFT JOIN equipment e ON (r.plant = e.plant OR r.plant IS NULL AND e.plant IS NULL) AND r.line IS NOT DISTINCT FROM e.line AND (r.device = e.device OR r.device IS NULL AND e.device IS NULL) WHERE r.ts IS NOT NULL GROUP BY 1
SELECT a.device, b.device FROM equipment a JOIN equipment b ON a.model = b.model OR a.model IS NULL AND b.model IS NULL WHERE a.line = 'l1'
SELECT device, sensor, count(*) FROM readings JOIN (VALUES ('vibration', 1, 7), ('temperature', NULL, 80)) l (sensor, low, high) USING (sensor) WHERE value < low OR value > high GROUP BY 1, 2
SELECT device, sensor, count(*) FROM readings WHERE sensor = 'vibration' AND abs(value - 4) > 3 OR value * 1.8 + 32 > 190 OR value * 'Infinity' < 0 GROUP BY 1, 2
SELECT device, (SELECT value FROM readings r WHERE (r.plant, r.line, r.device) = (e.plant, e.line, e.device) AND sensor = 'parts' ORDER BY ts DESC LIMIT 1), (SELECT 1 FROM readings r WHERE (r.plant, r.line, r.device) = (e.plant, e.line, e.device) AND sensor = 'parts' ORDER BY ts LIMIT 1) FROM equipment e
SELECT time_bucket('2 hours', ts + interval '24 hours'), count(*), min(ts), max(value) FROM readings GROUP BY 1
SELECT time_bucket('5 hours', ts - interval '90 minutes'), device, count(*), last(value, ts) FROM readings WHERE plant = 'p01' AND line = 'l1' AND sensor = 'vibration' GROUP BY 1, 2
SELECT time_bucket('2 hours', ts + interval '1 hour'), date_trunc('day', ts), count(*) FROM readings GROUP BY 1, 2
SET TIME ZONE 'Europe/Berlin'; SELECT time_bucket('2 hours', ts + interval '1 day'), count(*) FROM readings GROUP BY 1

-- Summaries under rounding, units, lists of marker values, and the two sides of a time.
SELECT device, sensor, max(round(value)), min(floor(value)), max(ceil(value * 2)), min(trunc(value)), max(value::numeric), min(round(value::numeric, 1)), max(trunc(value::numeric, -1)), max(round(value::numeric, NULL)) FROM readings GROUP BY 1, 2
SELECT max(value::numeric(4, 3)) FROM readings
SELECT max(round(value)), stddev(value * 2) FROM readings WHERE sensor = 'none'
SELECT device, sensor, stddev(value * 1.8 + 32), stddev_pop(10 + value / 4), stddev(5 - value), stddev(value * -2), variance(value * 2) FROM readings GROUP BY 1, 2
SELECT device, sensor, count(*), max(value), count(*) FILTER (WHERE value NOT IN (2, 3)) FROM readings WHERE value NOT IN (0, -999, 'NaN', 'Infinity') GROUP BY 1, 2
SELECT count(*) FROM readings WHERE value NOT IN (1, NULL)
SELECT device, ts, value FROM readings WHERE sensor = 'running' AND value NOT IN (1, 7)
SELECT ts > '2024-03-31 01:00Z', ts >= '2024-03-31 01:00Z', sensor, count(*), max(value), min(ts) FROM readings GROUP BY 1, 2, 3
SELECT CASE WHEN '2024-03-30 12:00Z' > ts THEN 'before' WHEN ts <= '2024-03-31Z' THEN 'during' ELSE 'after' END, model, count(*) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l1' GROUP BY 1, 2
SELECT ts < '2024-03-30 12:34:56Z', date_trunc('hour', ts), count(*), max(ts) FROM readings WHERE sensor = 'vibration' GROUP BY 1, 2
SELECT ts < 'infinity', ts > '-infinity', ts > NULL, ts > '1024-03-31Z', ts <= '200000-01-01Z', count(*) FROM readings GROUP BY 1, 2, 3, 4, 5
SELECT ts > '1924-03-31Z', count(*) FROM readings GROUP BY 1
SELECT device, count(*), min(value) FROM readings WHERE ts BETWEEN '2024-03-29 06:00Z' AND '2024-03-29 14:00Z' OR ts BETWEEN '2024-03-31 06:00Z' AND '2024-03-31 14:00Z' GROUP BY 1

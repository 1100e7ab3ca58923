-- device
SELECT r.sensor, e.model, count(*) AS n, avg(r.value) AS mean, max(r.value) AS peak,
       (SELECT count(*) FROM work_orders w
        WHERE w.plant = 'p01' AND w.line = 'l3' AND w.device = 'd0700' AND w.status = 'open') AS open_orders
FROM readings r JOIN equipment e USING (plant, line, device)
WHERE r.plant = 'p01' AND r.line = 'l3' AND r.device = 'd0700' AND r.ts > now() - interval '10 minutes'
GROUP BY r.sensor, e.model ORDER BY r.sensor

-- latest
SELECT DISTINCT ON (sensor) sensor, ts, value
FROM readings
WHERE plant = 'p01' AND line = 'l3' AND device = 'd0700' AND ts > now() - interval '10 minutes'
ORDER BY sensor, ts DESC

-- trend
SELECT time_bucket('15 seconds', ts) AS "time", count(*) AS n, avg(value), min(value), max(value)
FROM readings
WHERE plant = 'p01' AND line = 'l3' AND device = 'd0700' AND sensor = 'vibration' AND ts > now() - interval '10 minutes'
GROUP BY 1 ORDER BY 1

-- cell
SELECT r.device, e.model, count(*) AS n, avg(r.value) AS mean, stddev_samp(r.value) AS spread
FROM readings r JOIN equipment e USING (plant, line, device)
WHERE r.plant = 'p01' AND r.line = 'l3' AND r.device BETWEEN 'd0700' AND 'd0749'
  AND r.sensor = 'vibration' AND r.ts > now() - interval '10 minutes'
GROUP BY r.device, e.model ORDER BY mean DESC, r.device LIMIT 10

-- line
WITH vibration AS (
  SELECT plant, line, device, sum(value) AS total, count(*) AS n
  FROM readings
  WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes'
  GROUP BY plant, line, device
), orders AS (
  SELECT plant, line, device, count(*) AS n
  FROM work_orders
  WHERE plant = 'p01' AND line = 'l3' AND status = 'open'
  GROUP BY plant, line, device
)
SELECT line, e.model, sum(v.n) AS n, sum(v.total) / sum(v.n) AS avg_vibration,
       coalesce(sum(o.n), 0) AS open_orders
FROM vibration v
JOIN equipment e USING (plant, line, device)
LEFT JOIN orders o USING (plant, line, device)
GROUP BY line, e.model ORDER BY line, e.model

-- plant
WITH vibration AS (
  SELECT plant, line, device, sum(value) AS total, count(*) AS n
  FROM readings
  WHERE plant = 'p01' AND sensor = 'vibration' AND ts > now() - interval '10 minutes'
  GROUP BY plant, line, device
), orders AS (
  SELECT plant, line, device, count(*) AS n
  FROM work_orders
  WHERE plant = 'p01' AND status = 'open'
  GROUP BY plant, line, device
)
SELECT line, e.model, sum(v.n) AS n, sum(v.total) / sum(v.n) AS avg_vibration,
       coalesce(sum(o.n), 0) AS open_orders
FROM vibration v
JOIN equipment e USING (plant, line, device)
LEFT JOIN orders o USING (plant, line, device)
GROUP BY line, e.model ORDER BY line, e.model

-- at_risk
SELECT r.line, e.model, count(*) AS n, avg(r.value) AS avg_vibration
FROM readings r
JOIN equipment e ON e.plant = r.plant AND e.line = r.line AND e.device = r.device
WHERE r.plant = 'p01' AND r.line = 'l3' AND r.sensor = 'vibration' AND r.ts > now() - interval '10 minutes'
  AND EXISTS (SELECT 1 FROM work_orders w
              WHERE w.plant = r.plant AND w.line = r.line AND w.device = r.device AND w.status = 'open')
GROUP BY r.line, e.model ORDER BY r.line, e.model

-- line_trend
SELECT time_bucket('1 minute', ts), avg(value), max(value) FROM readings
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 1

-- line_trend_grafana
SELECT floor(extract(epoch from ts)/60)*60, avg(value), max(value) FROM readings
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 1

-- line_trend_zoned
SELECT time_bucket('1 minute', ts, 'Europe/Berlin'), avg(value), max(value) FROM readings
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 1

-- trend_grafana
SELECT floor(extract(epoch from ts)/15)*15, count(*), avg(value), min(value), max(value) FROM readings
WHERE plant = 'p01' AND line = 'l3' AND device = 'd0700' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 1

-- line_latest
SELECT DISTINCT ON (device, sensor) device, sensor, ts, value FROM readings
WHERE plant = 'p01' AND line = 'l3' ORDER BY device, sensor, ts DESC

-- line_latest_lateral
SELECT e.device, r.ts, r.value FROM equipment e,
LATERAL (SELECT ts, value FROM readings r WHERE (r.plant, r.line, r.device) = (e.plant, e.line, e.device) AND sensor = 'vibration' ORDER BY ts DESC LIMIT 1) r
WHERE plant = 'p01' AND line = 'l3'

-- line_orders_subquery
SELECT device, (SELECT count(*) FROM work_orders r WHERE (r.plant, r.line, r.device) = (e.plant, e.line, e.device) AND status = 'open')
FROM equipment e WHERE plant = 'p01' AND line = 'l3'

-- line_orders_joined
SELECT e.model, avg(value), count(DISTINCT w.id) FROM readings JOIN equipment e USING (plant, line, device)
LEFT JOIN (SELECT * FROM work_orders WHERE status = 'open') w USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- at_risk_in
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes'
AND device IN (SELECT device FROM work_orders WHERE plant = 'p01' AND line = 'l3' AND status = 'open') GROUP BY 1

-- cell_listed
SELECT device, avg(value) FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes'
AND device IN ('d0700', 'd0703', 'd0706', 'd0709', 'd0712', 'd0715', 'd0718', 'd0721', 'd0724', 'd0727', 'd0730', 'd0733') GROUP BY 1 ORDER BY 2

-- line_pivot
SELECT device, avg(value) FILTER (WHERE sensor = 'vibration'), max(CASE WHEN sensor = 'flow' THEN value END) FROM readings
WHERE plant = 'p01' AND line = 'l3' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line_breaches
SELECT device, count(*) FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' AND value > 0.99
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10

-- line_rare_breaches
SELECT device, ts, value FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' AND value > 2

-- line_over_limit
SELECT model, count(*) FROM readings JOIN equipment USING (plant, line, device) JOIN models USING (model)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' AND value > limit_value GROUP BY 1

-- line_converted
SELECT model, avg(value * 1.8 + 32) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line_top_readings
SELECT device, ts, value FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' ORDER BY value DESC LIMIT 10

-- line_percentile
SELECT percentile_cont(0.95) WITHIN GROUP (ORDER BY value) FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes'

-- line_percentiles
SELECT device, percentile_cont(0.95) WITHIN GROUP (ORDER BY value) FROM readings
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line_increase
SELECT device, sum(greatest(step, 0)) FROM (SELECT device, value - lag(value) OVER (PARTITION BY device ORDER BY ts) AS step
FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes') steps GROUP BY 1

-- line_time_weighted
SELECT device, sum(value * seconds) / sum(seconds) FROM (
SELECT device, value, extract(epoch FROM lead(ts) OVER (PARTITION BY device ORDER BY ts) - ts) AS seconds
FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes') spans GROUP BY 1

-- moving_average
SELECT ts, avg(value) OVER (ORDER BY ts ROWS 9 PRECEDING) FROM readings
WHERE plant = 'p01' AND line = 'l3' AND device = 'd0700' AND sensor = 'vibration' AND ts > now() - interval '10 minutes'

-- line_stale
SELECT device, max(ts) FROM equipment LEFT JOIN readings USING (plant, line, device) WHERE plant = 'p01' AND line = 'l3'
GROUP BY 1 HAVING max(ts) IS NULL OR max(ts) < now() - interval '1 hour'

-- line_per_order
SELECT device, id, avg(value) FROM work_orders JOIN readings USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND status = 'open' AND ts >= opened_at GROUP BY 1, 2

-- line_per_shift
SELECT name, avg(value) FROM shifts JOIN readings ON ts >= starts AND ts < ends WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' GROUP BY 1

-- line_two_sensors
SELECT avg(a.value - b.value) FROM readings a JOIN readings b USING (plant, line, device, ts)
WHERE plant = 'p01' AND line = 'l3' AND a.sensor = 'vibration' AND b.sensor = 'flow' AND ts > now() - interval '10 minutes'

-- gap_fill
SELECT time_bucket_gapfill('15 seconds', ts) AS t, locf(avg(value)) FROM readings
WHERE plant = 'p01' AND line = 'l3' AND device = 'd0700' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' AND ts < now() GROUP BY t ORDER BY t

-- raw_zoom
SELECT ts, value FROM readings WHERE plant = 'p01' AND line = 'l3' AND device = 'd0700' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' ORDER BY ts LIMIT 1000

-- line_export
SELECT * FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' ORDER BY device, ts

-- one_model
SELECT line, avg(value) FROM readings JOIN equipment USING (plant, line, device)
WHERE model = 'model-3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- list_lines
SELECT DISTINCT line FROM readings WHERE plant = 'p01' ORDER BY 1

-- list_sensors
SELECT DISTINCT sensor FROM readings ORDER BY 1

-- list_models
SELECT DISTINCT model FROM equipment ORDER BY 1

-- peers_subquery
SELECT device, (SELECT count(*) FROM equipment peer WHERE peer.model = e.model) FROM equipment e WHERE plant = 'p01' AND line = 'l3'

-- models_in_use
SELECT model FROM models m WHERE EXISTS (SELECT FROM equipment e WHERE e.model = m.model)

-- line_latest_subquery
SELECT device, ts, value FROM readings r WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration'
AND ts = (SELECT max(ts) FROM readings n WHERE (n.plant, n.line, n.device, n.sensor) = (r.plant, r.line, r.device, r.sensor))

-- line_latest_joined
SELECT device, ts, value FROM readings
JOIN (SELECT plant, line, device, sensor, max(ts) AS ts FROM readings GROUP BY 1, 2, 3, 4) newest USING (plant, line, device, sensor, ts)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration'

-- line_weighted
SELECT model, avg(value), sum(CASE WHEN installed_at < now() THEN 1 ELSE 0 END) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- oee/line
WITH d AS (SELECT device, avg((value > 12)::int) FILTER (WHERE sensor = 'current') AS availability, avg(value) FILTER (WHERE sensor = 'pressure') / 9 AS performance,
avg(CASE WHEN value < 4.2 THEN 1.0 ELSE 0.0 END) FILTER (WHERE sensor = 'vibration') AS quality FROM readings
WHERE plant = 'p01' AND line = 'l3' AND ts > now() - interval '15 minutes' GROUP BY 1)
SELECT avg(availability)::float8, avg(performance), avg(quality)::float8, avg(availability * performance * quality) FROM d

-- oee/by_bucket
SELECT time_bucket('5m', ts) AS time, sum(CASE WHEN sensor = 'current' AND value > 12 THEN 1 ELSE 0 END)::float8 / nullif(sum(CASE WHEN sensor = 'current' THEN 1 ELSE 0 END), 0),
sum(CASE WHEN sensor = 'pressure' THEN value ELSE 0 END) FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor IN ('current', 'pressure') AND ts > now() - interval '15 minutes' GROUP BY 1 ORDER BY 1

-- oee/plant_ranking
SELECT line, round(100.0 * count(*) FILTER (WHERE value > 12) / count(*), 1) AS running FROM readings
WHERE plant = 'p01' AND sensor = 'current' AND ts > now() - interval '15 minutes' GROUP BY 1 ORDER BY 2 DESC

-- oee/run_time
SELECT device, sum(gap) FILTER (WHERE value > 12) AS running FROM (SELECT device, value, lead(ts) OVER (PARTITION BY device ORDER BY ts) - ts AS gap FROM readings
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'current' AND ts > now() - interval '10 minutes') s GROUP BY 1 ORDER BY 2, 1 LIMIT 10

-- oee/run_seconds
SELECT sum(extract(epoch FROM coalesce(next, now()) - ts)) FILTER (WHERE value > 12) / 3600 FROM (SELECT ts, value, lead(ts) OVER (PARTITION BY device ORDER BY ts) AS next FROM readings
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'current' AND ts > now() - interval '10 minutes') s

-- oee/running_minutes
SELECT minute, count(*) FILTER (WHERE mean > 12) FROM (SELECT date_trunc('minute', ts) AS minute, device, avg(value) AS mean FROM readings
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'current' AND ts > now() - interval '15 minutes' GROUP BY 1, 2) m GROUP BY 1 ORDER BY 1

-- oee/counter
SELECT line, sum(made) FROM (SELECT line, device, max(value) - min(value) AS made FROM readings
WHERE plant = 'p01' AND sensor = 'pressure' AND ts > now() - interval '15 minutes' GROUP BY 1, 2) d GROUP BY 1

-- oee/pareto
SELECT reason, count(*), sum(extract(epoch FROM coalesce(ended, now()) - started)) / 60 AS minutes FROM stops
WHERE plant = 'p01' AND line = 'l3' AND started > now() - interval '8 hours' GROUP BY 1 ORDER BY 3 DESC

-- oee/mtbf
SELECT model, avg(started - before), avg(ended - started) FROM (SELECT plant, line, device, started, ended, lag(ended) OVER (PARTITION BY plant, line, device ORDER BY started) AS before FROM stops
WHERE plant = 'p01' AND line = 'l3') s JOIN equipment USING (plant, line, device) GROUP BY 1

-- oee/while_not_stopped
SELECT avg(value) FROM readings r WHERE plant = 'p01' AND line = 'l3' AND sensor = 'current' AND ts > now() - interval '10 minutes'
AND NOT EXISTS (SELECT FROM stops s WHERE (s.plant, s.line, s.device) = (r.plant, r.line, r.device) AND r.ts BETWEEN s.started AND s.ended)

-- energy/trapezoid
SELECT sum((value + before) / 2 * extract(epoch FROM ts - since)) / 3600 FROM (SELECT ts, value, lag(value) OVER w AS before, lag(ts) OVER w AS since FROM readings
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'current' AND ts > now() - interval '10 minutes' WINDOW w AS (PARTITION BY device ORDER BY ts)) s

-- energy/calibrated
SELECT time_bucket('1m', ts) AS time, sum(r.value * a.rated) / 1000 FROM readings r JOIN assets a USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'current' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 1

-- energy/most_loaded
SELECT device, max(100 * r.value / a.rated) AS load FROM readings r JOIN assets a USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'current' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 2 DESC LIMIT 10

-- energy/off_target
SELECT device, avg(r.value - s.high) AS excess FROM readings r JOIN setpoints s USING (plant, line, device, sensor)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'temperature' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 2 DESC LIMIT 10

-- batch/means
SELECT b.id, b.product, avg(r.value), stddev(r.value) FROM lots b JOIN readings r ON r.plant = b.site AND r.line = b.cell AND r.ts >= b.starts AND r.ts < b.ends
WHERE b.site = 'p01' AND b.cell = 'l3' AND b.ends > now() - interval '10 minutes' AND r.sensor = 'temperature' GROUP BY 1, 2 ORDER BY 1

-- batch/one
SELECT r.sensor, min(r.value), max(r.value) FROM lots b JOIN readings r ON r.plant = b.site AND r.line = b.cell AND r.ts BETWEEN b.starts AND b.ends WHERE b.id = 1 GROUP BY 1

-- batch/cpk
SELECT r.sensor, least(l.high - avg(r.value), avg(r.value) - l.low) / (3 * stddev(r.value)) FROM readings r JOIN limits l USING (sensor)
WHERE plant = 'p01' AND line = 'l3' AND ts >= (SELECT max(starts) FROM lots WHERE cell = 'l3') GROUP BY r.sensor, l.low, l.high

-- alarm/active
SELECT n.device, n.sensor, n.value, s.high FROM (SELECT DISTINCT ON (plant, line, device, sensor) * FROM readings WHERE plant = 'p01' AND line = 'l3' AND ts > now() - interval '2 minutes'
ORDER BY plant, line, device, sensor, ts DESC) n JOIN setpoints s USING (plant, line, device, sensor) WHERE n.value > s.high ORDER BY n.value - s.high DESC LIMIT 50

-- alarm/plant_active
SELECT line, count(*) FROM (SELECT line, device, sensor, last(value, ts) AS value FROM readings WHERE plant = 'p01' AND ts > now() - interval '2 minutes' GROUP BY 1, 2, 3) n
JOIN limits USING (sensor) WHERE value NOT BETWEEN low AND high GROUP BY 1

-- alarm/sustained
SELECT line, device, min(value) FROM readings r WHERE plant = 'p01' AND sensor = 'temperature' AND ts > now() - interval '3 minutes'
AND NOT EXISTS (SELECT FROM work_orders w WHERE (w.plant, w.line, w.device) = (r.plant, r.line, r.device) AND status = 'open') GROUP BY 1, 2 HAVING min(value) > 73 ORDER BY 3 DESC LIMIT 30

-- alarm/since
SELECT device, min(ts) AS since, max(value), count(*) FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND value > 4.2 AND ts > now() - interval '15 minutes' GROUP BY 1 ORDER BY 2 DESC LIMIT 20

-- alarm/rising_edges
SELECT device, count(*) FROM (SELECT device, value, lag(value) OVER (PARTITION BY device ORDER BY ts) AS before FROM readings
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes') s WHERE value > 4.2 AND before <= 4.2 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10

-- alarm/episodes
WITH marked AS (SELECT device, ts, value, row_number() OVER (PARTITION BY device ORDER BY ts) - row_number() OVER (PARTITION BY device, value > 4.2 ORDER BY ts) AS episode FROM readings
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes')
SELECT device, min(ts), max(ts) - min(ts) AS length FROM marked WHERE value > 4.2 GROUP BY device, episode ORDER BY 3 DESC, 1 LIMIT 10

-- alarm/anomalies
WITH base AS (SELECT device, avg(value) AS mu, stddev(value) AS sigma FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'pressure' AND ts > now() - interval '15 minutes' GROUP BY 1)
SELECT r.device, r.ts, r.value FROM readings r JOIN base USING (device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'pressure' AND ts > now() - interval '1 minute' AND abs(r.value - mu) > 1.7 * sigma ORDER BY ts DESC LIMIT 20

-- alarm/flatline
SELECT device, sensor FROM readings WHERE plant = 'p01' AND line = 'l3' AND ts > now() - interval '2 minutes' GROUP BY 1, 2 ORDER BY count(DISTINCT value), 1, 2 LIMIT 20

-- alarm/gaps
SELECT device, max(gap) FROM (SELECT device, ts - lag(ts) OVER (PARTITION BY device ORDER BY ts) AS gap FROM readings
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'current' AND ts > now() - interval '10 minutes') s WHERE gap > interval '29 seconds' GROUP BY 1

-- alarm/silent
SELECT e.line, e.device, max(r.ts) FROM equipment e LEFT JOIN readings r USING (plant, line, device) WHERE e.plant = 'p01'
GROUP BY 1, 2 HAVING coalesce(max(r.ts), '-infinity') < now() - interval '5 minutes'

-- asof/stops
SELECT s.device, s.started, r.value FROM stops s LEFT JOIN LATERAL (SELECT value FROM readings r WHERE (r.plant, r.line, r.device) = (s.plant, s.line, s.device)
AND sensor = 'temperature' AND ts <= s.started ORDER BY ts DESC LIMIT 1) r ON true WHERE s.plant = 'p01' AND s.line = 'l3' ORDER BY s.started DESC, 1 LIMIT 25

-- asof/before_stops
SELECT s.reason, avg(r.value), max(r.value) FROM stops s JOIN readings r ON (r.plant, r.line, r.device) = (s.plant, s.line, s.device) AND r.ts BETWEEN s.started - interval '2 minutes' AND s.started
WHERE s.plant = 'p01' AND s.line = 'l3' AND s.started > now() - interval '10 minutes' AND r.sensor = 'vibration' GROUP BY 1

-- asof/two_sensors
SELECT a.ts, a.value * b.value FROM readings a CROSS JOIN LATERAL (SELECT value FROM readings b WHERE (b.plant, b.line, b.device) = (a.plant, a.line, a.device) AND b.sensor = 'pressure' AND b.ts <= a.ts
ORDER BY b.ts DESC LIMIT 1) b WHERE a.plant = 'p01' AND a.line = 'l3' AND a.device = 'd0100' AND a.sensor = 'current' AND a.ts > now() - interval '15 minutes' ORDER BY 1

-- asof/snapshot
SELECT sum(value) FROM (SELECT DISTINCT ON (device) value FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'current' AND ts <= now() - interval '9 minutes' ORDER BY device, ts DESC) s

-- asof/change
SELECT e.device, (SELECT value FROM readings r WHERE (r.plant, r.line, r.device) = (e.plant, e.line, e.device) AND sensor = 'temperature' ORDER BY ts DESC LIMIT 1)
- (SELECT value FROM readings r WHERE (r.plant, r.line, r.device) = (e.plant, e.line, e.device) AND sensor = 'temperature' AND ts <= now() - interval '5 minutes' ORDER BY ts DESC LIMIT 1) AS rise
FROM equipment e WHERE plant = 'p01' AND line = 'l3' ORDER BY 2 DESC NULLS LAST LIMIT 10

-- asof/last_stop
SELECT reason, count(*) FROM (SELECT DISTINCT ON (device) reason FROM stops WHERE plant = 'p01' AND line = 'l3' ORDER BY device, started DESC) s GROUP BY 1

-- latest/page
SELECT e.device, e.model, max(n.value) FILTER (WHERE n.sensor = 'current'), max(n.value) FILTER (WHERE n.sensor = 'temperature'), max(n.ts) FROM equipment e
LEFT JOIN LATERAL (SELECT DISTINCT ON (sensor) sensor, ts, value FROM readings r WHERE (r.plant, r.line, r.device) = (e.plant, e.line, e.device) ORDER BY sensor, ts DESC) n ON true
WHERE e.plant = 'p01' AND e.line = 'l3' GROUP BY 1, 2 ORDER BY 1 LIMIT 25

-- latest/first_page
SELECT DISTINCT ON (device, sensor) device, sensor, ts, value FROM readings WHERE plant = 'p01' AND line = 'l3' ORDER BY device, sensor, ts DESC LIMIT 100

-- latest/plant_totals
SELECT line, sum(value), max(ts) FROM (SELECT DISTINCT ON (line, device) line, ts, value FROM readings WHERE plant = 'p01' AND sensor = 'current' ORDER BY line, device, ts DESC) n GROUP BY 1

-- latest/heartbeat
SELECT line, max(ts) FROM readings WHERE plant = 'p01' GROUP BY 1

-- top/fleet
SELECT plant, line, device, model, avg(value) AS mean FROM readings JOIN equipment USING (plant, line, device)
WHERE sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1, 2, 3, 4 ORDER BY mean DESC LIMIT 20

-- top/each_line
SELECT * FROM (SELECT line, device, max(value) AS peak, row_number() OVER (PARTITION BY line ORDER BY max(value) DESC) AS n FROM readings
WHERE plant = 'p01' AND sensor = 'temperature' AND ts > now() - interval '10 minutes' GROUP BY 1, 2) t WHERE n <= 3

-- top/with_orders
SELECT r.line, r.device, stddev(value) / nullif(avg(value), 0) AS variation, (SELECT count(*) FROM work_orders w WHERE (w.plant, w.line, w.device) = (r.plant, r.line, r.device) AND status = 'open')
FROM readings r WHERE plant = 'p01' AND sensor = 'pressure' AND ts > now() - interval '10 minutes' GROUP BY r.plant, r.line, r.device ORDER BY 3 DESC NULLS LAST LIMIT 10

-- top/labelled
SELECT line || '/' || device AS machine, max(value) FROM readings WHERE plant = 'p01' AND sensor = 'temperature' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 2 DESC LIMIT 10

-- top/against_model
SELECT device, mean - avg(mean) OVER (PARTITION BY model) AS excess FROM (SELECT device, model, avg(value) AS mean FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1, 2) d ORDER BY 2 DESC LIMIT 10

-- variable/all_lines
SELECT time_bucket('30s', ts) AS time, line AS metric, avg(value) FROM readings WHERE plant IN ('p01', 'p02') AND line IN ('l0', 'l1', 'l2', 'l3', 'l4', 'l5', 'l6', 'l7')
AND device LIKE '%' AND sensor = 'current' AND ts BETWEEN now() - interval '10 minutes' AND now() GROUP BY 1, 2 ORDER BY 1

-- variable/all_devices
SELECT time_bucket('30s', ts) AS time, avg(value) FROM readings WHERE plant = 'p01' AND line = 'l3' AND ('All' = 'All' OR device = 'All')
AND sensor = 'current' AND ts BETWEEN now() - interval '10 minutes' AND now() GROUP BY 1 ORDER BY 1

-- variable/device_regex
SELECT time_bucket('30s', ts) AS time, avg(value) FROM readings WHERE plant = 'p01' AND line = 'l3' AND device ~ '^d.*[05]$'
AND sensor = 'current' AND ts BETWEEN now() - interval '10 minutes' AND now() GROUP BY 1 ORDER BY 1

-- variable/models
SELECT time_bucket('30s', ts) AS time, e.model AS metric, avg(value) FROM readings r JOIN equipment e USING (plant, line, device) WHERE plant = 'p01'
AND e.model IN ('model-1', 'model-2') AND device <> 'd0003' AND sensor = 'current' AND ts BETWEEN now() - interval '10 minutes' AND now() GROUP BY 1, 2 ORDER BY 1

-- variable/cells
SELECT left(device, 3) AS cell, avg(value), max(value) FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'temperature' AND ts > now() - interval '10 minutes' GROUP BY 1

-- variable/cell_chart
SELECT time_bucket('30s', ts) AS time, left(device, 3) AS metric, avg(value) FROM readings
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'temperature' AND ts > now() - interval '10 minutes' GROUP BY 1, 2 ORDER BY 1

-- gaps/grid
SELECT g.t, m.model, b.mean FROM generate_series(date_trunc('minute', now()) - interval '20 minutes', now(), interval '1 minute') g (t) CROSS JOIN (SELECT DISTINCT model FROM equipment WHERE plant = 'p01' AND line = 'l3') m
LEFT JOIN (SELECT date_trunc('minute', ts) AS t, model, avg(value) AS mean FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'current' AND ts > now() - interval '15 minutes' GROUP BY 1, 2) b USING (t, model) ORDER BY 1, 2

-- gaps/carried
SELECT g, (SELECT value FROM readings WHERE plant = 'p01' AND line = 'l3' AND device = 'd0100' AND sensor = 'current' AND ts <= g ORDER BY ts DESC LIMIT 1)
FROM generate_series(now() - interval '15 minutes', now(), interval '5 seconds') g

-- orders/backlog
SELECT line, priority, count(*), min(opened_at) FROM work_orders WHERE plant = 'p01' AND status = 'open' GROUP BY 1, 2

-- orders/by_model
SELECT e.model, count(w.id), count(DISTINCT e.device) FROM equipment e LEFT JOIN work_orders w ON (w.plant, w.line, w.device) = (e.plant, e.line, e.device) AND w.status = 'open'
WHERE e.plant = 'p01' AND e.line = 'l3' GROUP BY 1

-- shift/hourly
SELECT date_trunc('hour', ts) AS hour, model, avg(value), max(value) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'temperature' AND ts > now() - interval '8 hours' GROUP BY 1, 2 ORDER BY 1

-- shift/named
SELECT CASE WHEN ts::time < '06:00' OR ts::time >= '22:00' THEN 'night' WHEN ts::time < '14:00' THEN 'early' ELSE 'late' END AS shift, avg(value) FROM readings
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'current' AND ts > now() - interval '1 day' GROUP BY 1

-- shift/working_hours
SELECT avg(value), count(*) FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'current' AND ts > now() - interval '1 day'
AND extract(isodow FROM ts) <= 7 AND extract(hour FROM ts AT TIME ZONE 'Europe/Berlin') <> 3

-- shift/production_day
SELECT (ts - interval '6 hours')::date AS day, 1 + extract(hour FROM ts - interval '6 hours')::int / 8 AS shift, avg(value) FROM readings
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'current' AND ts > now() - interval '1 day' GROUP BY 1, 2

-- shift/yesterday
SELECT time_bucket('10m', ts + interval '1 day') AS time, avg(value) FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'current' AND ts > now() - interval '1 day' GROUP BY 1 ORDER BY 1

-- state/now
SELECT value, count(*) FROM (SELECT DISTINCT ON (device) value FROM text_readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'state' ORDER BY device, ts DESC) n GROUP BY 1

-- state/shares
SELECT value, count(*) FROM text_readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'state' AND ts > now() - interval '10 minutes' GROUP BY 1

-- state/availability
SELECT model, count(*) FILTER (WHERE value = 'RUN'), count(*) FROM text_readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'state' AND ts > now() - interval '10 minutes' GROUP BY 1

-- state/chart
SELECT time_bucket('1m', ts) AS time, value AS metric, count(*) FROM text_readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'state' AND ts > now() - interval '10 minutes' GROUP BY 1, 2 ORDER BY 1

-- state/faults
SELECT device, min(ts), max(ts) FROM text_readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'state' AND value = 'FAULT' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 3 DESC LIMIT 20

-- state/changes
SELECT device, ts, value FROM (SELECT device, ts, value, lag(value) OVER (PARTITION BY device ORDER BY ts) AS before FROM text_readings
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'state' AND ts > now() - interval '10 minutes') s WHERE value <> before ORDER BY ts DESC LIMIT 50

-- state/while_running
SELECT avg(r.value) FROM readings r JOIN text_readings s USING (plant, line, device, ts)
WHERE plant = 'p01' AND line = 'l3' AND r.sensor = 'current' AND s.sensor = 'state' AND s.value = 'RUN' AND ts > now() - interval '10 minutes'

-- state/board
SELECT e.device, s.value, r.value FROM equipment e
LEFT JOIN LATERAL (SELECT value FROM text_readings s WHERE (s.plant, s.line, s.device) = (e.plant, e.line, e.device) AND sensor = 'state' ORDER BY ts DESC LIMIT 1) s ON true
LEFT JOIN LATERAL (SELECT value FROM readings r WHERE (r.plant, r.line, r.device) = (e.plant, e.line, e.device) AND sensor = 'current' ORDER BY ts DESC LIMIT 1) r ON true
WHERE e.plant = 'p01' AND e.line = 'l3' AND s.value = 'FAULT' ORDER BY 1 LIMIT 30

-- variable/any_device
SELECT time_bucket('30s', ts) AS time, avg(value) FROM readings WHERE plant = 'p01' AND line = 'l3' AND device LIKE '%' AND device NOT IN ('d0001', 'd0140') AND line <> 'l9'
AND sensor = 'current' AND ts BETWEEN now() - interval '10 minutes' AND now() GROUP BY 1 ORDER BY 1

-- variable/other_devices
SELECT time_bucket('30s', ts) AS time, avg(value) FROM readings WHERE plant = 'p01' AND line = 'l3' AND device LIKE '%d02%' AND device NOT IN ('d0201', 'd0140') AND line <> 'l9'
AND sensor = 'current' AND ts BETWEEN now() - interval '10 minutes' AND now() GROUP BY 1 ORDER BY 1

-- The shapes of the IoT queries of the Time Series Benchmark Suite, asked of a plant.

-- single-last-loc
SELECT e.device AS name, e.vendor, r.* FROM equipment e
  INNER JOIN LATERAL (SELECT ts, value FROM readings r WHERE (r.plant, r.line, r.device) = (e.plant, e.line, e.device) AND r.sensor = 'temperature' ORDER BY ts DESC LIMIT 1) r ON true
  WHERE e.plant = 'p01' AND e.line = 'l1' AND e.device IN ('d01', 'd02')
-- last-loc
SELECT e.device AS name, e.vendor, r.* FROM equipment e
  INNER JOIN LATERAL (SELECT ts, value FROM readings r WHERE (r.plant, r.line, r.device) = (e.plant, e.line, e.device) AND r.sensor = 'temperature' ORDER BY ts DESC LIMIT 1) r ON true
  WHERE e.plant = 'p01' AND e.model IS NOT NULL
-- low-fuel
SELECT e.device AS name, r.value FROM equipment e
  INNER JOIN LATERAL (SELECT value FROM readings r WHERE (r.plant, r.line, r.device) = (e.plant, e.line, e.device) AND r.sensor = 'temperature' ORDER BY ts DESC LIMIT 1) r ON true
  WHERE e.plant = 'p01' AND r.value < 20
-- high-load
SELECT e.device AS name, r.value, m.rated FROM equipment e JOIN models m USING (model)
  INNER JOIN LATERAL (SELECT value FROM readings r WHERE (r.plant, r.line, r.device) = (e.plant, e.line, e.device) AND r.sensor = 'vibration' ORDER BY ts DESC LIMIT 1) r ON true
  WHERE e.plant = 'p01' AND r.value / m.rated > 0.4
-- stationary-trucks
SELECT e.device AS name, e.line FROM equipment e INNER JOIN readings r USING (plant, line, device)
  WHERE e.plant = 'p01' AND r.sensor = 'vibration' AND ts >= '2024-04-01 12:00:00.5 +0000' AND ts < '2024-04-01 16:00:00.5 +0000'
  GROUP BY 1, 2 HAVING avg(r.value) < 4
-- long-driving-sessions
SELECT e.line, e.device AS name FROM equipment e INNER JOIN LATERAL (
    SELECT time_bucket('10 minutes', ts) AS ten_minutes, plant, line, device FROM readings
    WHERE sensor = 'vibration' AND ts >= '2024-04-01 12:00:00 +0000' AND ts < '2024-04-01 16:00:00 +0000'
    GROUP BY ten_minutes, plant, line, device HAVING avg(value) > 1) r ON (r.plant, r.line, r.device) = (e.plant, e.line, e.device)
  WHERE e.plant = 'p01' GROUP BY e.line, name HAVING count(r.ten_minutes) > 15
-- long-daily-sessions
SELECT e.line, e.device AS name FROM equipment e INNER JOIN LATERAL (
    SELECT time_bucket('10 minutes', ts) AS ten_minutes, plant, line, device FROM readings
    WHERE sensor = 'vibration' AND ts >= '2024-04-01 00:00:00 +0000' AND ts < '2024-04-02 00:00:00 +0000'
    GROUP BY ten_minutes, plant, line, device HAVING avg(value) > 1) r ON (r.plant, r.line, r.device) = (e.plant, e.line, e.device)
  WHERE e.plant = 'p01' GROUP BY e.line, name HAVING count(r.ten_minutes) > 60
-- avg-vs-projected-fuel-consumption
SELECT e.plant, avg(r.value) AS measured, avg(m.rated) AS rated FROM equipment e JOIN models m USING (model)
  INNER JOIN LATERAL (SELECT value FROM readings r WHERE (r.plant, r.line, r.device) = (e.plant, e.line, e.device) AND sensor = 'vibration' AND value > 1) r ON true
  WHERE m.rated IS NOT NULL GROUP BY e.plant
-- avg-daily-driving-duration
WITH moving AS (
    SELECT time_bucket('10 minutes', ts) AS ten_minutes, plant, line, device FROM readings WHERE sensor = 'vibration'
    GROUP BY plant, line, device, ten_minutes HAVING avg(value) > 1
  ), daily AS (
    SELECT time_bucket('24 hours', ten_minutes) AS day, plant, line, device, count(*) / 6 AS hours FROM moving GROUP BY day, plant, line, device)
  SELECT plant, line, device AS name, e.vendor, avg(d.hours) FROM daily d INNER JOIN equipment e USING (plant, line, device) GROUP BY plant, line, name, e.vendor
-- avg-daily-driving-session
WITH status AS (
    SELECT plant, line, device, time_bucket('10 mins', ts) AS ten_minutes, avg(value) > 5 AS moving FROM readings WHERE sensor = 'vibration' GROUP BY 1, 2, 3, 4
  ), changes AS (
    SELECT plant, line, device, ten_minutes AS start, lead(ten_minutes) OVER (PARTITION BY plant, line, device ORDER BY ten_minutes) AS stop, moving
    FROM (SELECT *, lag(moving) OVER (PARTITION BY plant, line, device ORDER BY ten_minutes) AS was_moving FROM status) x WHERE x.moving <> x.was_moving)
  SELECT plant, line, device AS name, time_bucket('24 hours', start) AS day, avg(age(stop, start)) AS duration
  FROM equipment INNER JOIN changes USING (plant, line, device) WHERE moving = true GROUP BY plant, line, name, day ORDER BY plant, line, name, day
-- avg-load
SELECT e.plant, model, m.rated, avg(d.mean / m.rated) AS share FROM equipment e JOIN models m USING (model)
  INNER JOIN (SELECT plant, line, device, avg(value) AS mean FROM readings WHERE sensor = 'vibration' GROUP BY 1, 2, 3) d USING (plant, line, device)
  GROUP BY e.plant, model, m.rated
-- daily-activity
SELECT plant, e.model, y.day, sum(y.readings) / 144 AS activity FROM equipment e INNER JOIN (
    SELECT time_bucket('24 hours', ts) AS day, time_bucket('10 minutes', ts) AS ten_minutes, plant, line, device, count(*) AS readings FROM readings
    WHERE sensor = 'running' GROUP BY day, ten_minutes, plant, line, device HAVING avg(value) < 1) y USING (plant, line, device)
  GROUP BY plant, e.model, y.day ORDER BY y.day, plant, e.model
-- breakdown-frequency
WITH periods AS (
    SELECT time_bucket('10 minutes', ts) AS ten_minutes, plant, line, device, count(*) FILTER (WHERE value = 0) * 2 / count(value = 0) >= 1 AS broken
    FROM readings WHERE sensor = 'running' GROUP BY ten_minutes, plant, line, device
  ), steps AS (
    SELECT plant, line, device, broken, lead(broken) OVER (PARTITION BY plant, line, device ORDER BY ten_minutes) AS next_broken FROM periods)
  SELECT e.model, count(*) FROM equipment e INNER JOIN steps USING (plant, line, device) WHERE broken = false AND next_broken = true GROUP BY e.model

SELECT time_bucket_gapfill('1 hour', ts) AS hour, avg(value), count(*) FROM readings
  WHERE (plant, line, device, sensor) = ('p01', 'l1', 'd01', 'temperature') AND ts >= '2024-03-30 05:10Z' AND ts < '2024-03-31Z' GROUP BY 1 ORDER BY 1
  -- in PostgreSQL:
  SELECT hour, avg, count FROM generate_series(timestamptz '2024-03-30 05:00Z', '2024-03-30 23:00Z', '1 hour') hour LEFT JOIN (
    SELECT time_bucket('1 hour', ts) AS hour, avg(value), count(*) FROM readings
    WHERE (plant, line, device, sensor) = ('p01', 'l1', 'd01', 'temperature') AND ts >= '2024-03-30 05:10Z' AND ts < '2024-03-31Z' GROUP BY 1) known USING (hour) ORDER BY 1
SELECT device, time_bucket_gapfill('2 hours', ts) AS hour, locf(max(value)) FROM readings
  WHERE plant = 'p01' AND line = 'l1' AND sensor = 'parts' AND ts BETWEEN '2024-03-31Z' AND '2024-04-01Z' GROUP BY 1, 2 ORDER BY 1, 2
  -- in PostgreSQL:
  WITH known AS (SELECT device, time_bucket('2 hours', ts) AS hour, max(value) FROM readings
    WHERE plant = 'p01' AND line = 'l1' AND sensor = 'parts' AND ts BETWEEN '2024-03-31Z' AND '2024-04-01Z' GROUP BY 1, 2)
  SELECT device, hour, (SELECT max FROM known k WHERE k.device = d.device AND k.hour <= g.hour ORDER BY k.hour DESC LIMIT 1) AS locf
  FROM (SELECT DISTINCT device FROM known) d, generate_series(timestamptz '2024-03-31Z', '2024-04-01Z', '2 hours') g (hour) ORDER BY 1, 2
SELECT time_bucket_gapfill('1 day', ts, '2024-03-28Z', '2024-04-04Z') AS day, coalesce(sum(value), 0) AS total FROM readings WHERE sensor = 'running' GROUP BY 1 ORDER BY 1
  -- in PostgreSQL:
  SELECT day, coalesce(sum(value), 0) AS total FROM generate_series(timestamptz '2024-03-28Z', '2024-04-03Z', '1 day') day
  LEFT JOIN readings ON sensor = 'running' AND time_bucket('1 day', ts) = day GROUP BY 1 ORDER BY 1
SELECT time_bucket_gapfill('1 day', ts, 'Europe/Berlin') AS day, max(value) FROM meters WHERE ts >= '2024-10-24 00:00+02' AND ts < '2024-11-01 00:00+01' GROUP BY 1 ORDER BY 1
  -- in PostgreSQL:
  SELECT local AT TIME ZONE 'Europe/Berlin' AS day, max(value) FROM generate_series(timestamp '2024-10-24', '2024-10-31', '1 day') local
  LEFT JOIN meters ON date_trunc('day', ts AT TIME ZONE 'Europe/Berlin') = local GROUP BY 1 ORDER BY 1
SELECT time_bucket_gapfill('1 hour', ts) AS hour, max(value) FROM readings WHERE plant = 'none' AND ts >= '2024-03-30Z' AND ts < '2024-03-30 03:00Z' GROUP BY 1 ORDER BY 1
  -- in PostgreSQL:
  SELECT hour, NULL::float8 AS max FROM generate_series(timestamptz '2024-03-30Z', '2024-03-30 02:00Z', '1 hour') hour ORDER BY 1

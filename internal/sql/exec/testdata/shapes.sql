-- device/sensors
SELECT sensor, model, avg(value), (SELECT count(*) FROM work_orders WHERE plant = 'p0' AND line = 'l0' AND device = 'd00005' AND status = 'open')
FROM readings r JOIN equipment USING (plant, line, device) WHERE plant = 'p0' AND line = 'l0' AND device = 'd00005' AND ts > now() - interval '10 minutes' GROUP BY 1, 2 ORDER BY 1

-- device/latest
SELECT DISTINCT ON (sensor) sensor, ts, value FROM readings WHERE plant = 'p0' AND line = 'l0' AND device = 'd00005' ORDER BY sensor, ts DESC

-- device/trend
SELECT time_bucket('15s', ts), avg(value) FROM readings WHERE plant = 'p0' AND line = 'l0' AND device = 'd00005' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 1

-- device/any_line
SELECT avg(value) FROM readings WHERE plant = 'p0' AND device = 'd00019' AND sensor = 'vibration' AND ts > now() - interval '10 minutes'

-- line/by_model
SELECT model, avg(value) FROM readings r JOIN equipment USING (plant, line, device) WHERE plant = 'p0' AND line = 'l0' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/at_risk
SELECT model, avg(value) FROM readings r JOIN equipment USING (plant, line, device) WHERE plant = 'p0' AND line = 'l0' AND sensor = 'vibration' AND ts > now() - interval '10 minutes'
AND EXISTS (SELECT FROM work_orders w WHERE (w.plant, w.line, w.device) = (r.plant, r.line, r.device) AND status = 'open') GROUP BY 1

-- line/chart
SELECT time_bucket('1m', ts), avg(value) FROM readings WHERE plant = 'p0' AND line = 'l0' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 1

-- line/top
SELECT plant, line, device, max(value) FROM readings WHERE plant = 'p0' AND line = 'l0' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1, 2, 3 ORDER BY 4 DESC LIMIT 10

-- line/by_sensor
SELECT sensor, avg(value) FROM readings WHERE plant = 'p0' AND line = 'l0' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 2 DESC LIMIT 10

-- line/count
SELECT count(*) FROM readings WHERE plant = 'p0' AND line = 'l0' AND ts > now() - interval '10 minutes'

-- line/like
SELECT avg(value) FROM readings WHERE plant = 'p0' AND line = 'l0' AND sensor LIKE '%s3' AND ts > now() - interval '10 minutes'

-- line/tag
SELECT avg(value) FROM readings WHERE plant = 'p0' AND line = 'l0' AND sensor = 'tag7.s3' AND ts > now() - interval '10 minutes'

-- line/latest
SELECT * FROM (SELECT DISTINCT ON (plant, line, device, sensor) * FROM readings WHERE plant = 'p0' AND line = 'l0' AND ts > now() - interval '10 minutes'
ORDER BY plant, line, device, sensor, ts DESC) n WHERE value > 24.8

-- line/orders
SELECT device, id, model FROM work_orders JOIN equipment USING (plant, line, device) WHERE plant = 'p0' AND line = 'l0' AND status = 'open' ORDER BY opened_at DESC LIMIT 20

-- fleet/by_model
SELECT model, avg(value) FROM readings r JOIN equipment USING (plant, line, device) WHERE sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- fleet/at_risk
SELECT model, avg(value) FROM readings r JOIN equipment USING (plant, line, device) WHERE sensor = 'vibration' AND ts > now() - interval '10 minutes'
AND EXISTS (SELECT FROM work_orders w WHERE (w.plant, w.line, w.device) = (r.plant, r.line, r.device) AND status = 'open') GROUP BY 1

-- fleet/chart
SELECT time_bucket('1m', ts), avg(value) FROM readings WHERE sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 1

-- fleet/top
SELECT plant, line, device, max(value) FROM readings WHERE sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1, 2, 3 ORDER BY 4 DESC LIMIT 10

-- fleet/by_sensor
SELECT sensor, avg(value) FROM readings WHERE ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 2 DESC LIMIT 10

-- fleet/count
SELECT count(*) FROM readings WHERE ts > now() - interval '10 minutes'

-- fleet/like
SELECT avg(value) FROM readings WHERE sensor LIKE '%s3' AND ts > now() - interval '10 minutes'

-- fleet/tag
SELECT avg(value) FROM readings WHERE sensor = 'tag7.s3' AND ts > now() - interval '10 minutes'

-- fleet/latest
SELECT * FROM (SELECT DISTINCT ON (plant, line, device, sensor) * FROM readings WHERE ts > now() - interval '10 minutes'
ORDER BY plant, line, device, sensor, ts DESC) n WHERE value > 24.8

-- fleet/orders
SELECT device, id, model FROM work_orders JOIN equipment USING (plant, line, device) WHERE status = 'open' ORDER BY opened_at DESC LIMIT 20

-- device/grafana
SELECT floor(extract(epoch FROM ts) / 5) * 5 AS time, avg(value) FROM readings WHERE plant = 'p0' AND line = 'l0' AND device = 'd00005' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 1

-- device/grafana_sensors
SELECT floor(extract(epoch FROM ts) / 5) * 5 AS time, sensor, avg(value) FROM readings WHERE plant = 'p0' AND line = 'l0' AND device = 'd00005' AND ts > now() - interval '10 minutes' GROUP BY 1, 2 ORDER BY 1, 2

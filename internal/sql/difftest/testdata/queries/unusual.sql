-- Less usual ways to ask, and cases in which a shortcut in the planner could go wrong.

SELECT count(*) FROM readings GROUP BY (plant, line)
SELECT count(DISTINCT (plant, line, device)) FROM readings
SELECT device FROM equipment WHERE (model, vendor) IS NOT NULL
SELECT device FROM equipment WHERE (model, vendor) IS DISTINCT FROM ('kiln', NULL)
SELECT * FROM readings WHERE (plant, line, device, sensor, ts) IN (SELECT plant, line, device, sensor, max(ts) FROM readings GROUP BY 1, 2, 3, 4)
SELECT * FROM readings r WHERE ts = (SELECT max(ts) FROM readings x WHERE x.plant = r.plant AND x.line = r.line AND x.device = r.device AND x.sensor = r.sensor)
SELECT count(*) FROM readings r WHERE NOT EXISTS (SELECT FROM readings x WHERE (x.plant, x.line, x.device, x.sensor) = (r.plant, r.line, r.device, r.sensor) AND x.ts > r.ts)
SELECT id, sum(priority) OVER (ORDER BY priority GROUPS 1 PRECEDING) FROM work_orders
SELECT id, string_agg(status, ',') OVER (ORDER BY id ROWS 2 PRECEDING), array_agg(priority) OVER (PARTITION BY line ORDER BY id), bool_or(priority > 3) OVER (ORDER BY id) FROM work_orders
SELECT ts, last(value, ts) OVER (ORDER BY ts ROWS 2 PRECEDING) FROM meters WHERE device = 'd01'
SELECT ts, avg(value) OVER (ORDER BY value RANGE BETWEEN 64.5 PRECEDING AND CURRENT ROW) FROM meters
SELECT DISTINCT line, count(*) OVER (PARTITION BY line) FROM equipment
SELECT id FROM work_orders ORDER BY row_number() OVER (ORDER BY id DESC)
SELECT DISTINCT ON (date_trunc('day', ts)) date_trunc('day', ts), value FROM readings ORDER BY date_trunc('day', ts), value DESC
SELECT DISTINCT ON (1) line, count(*) FROM equipment GROUP BY line, plant ORDER BY 1, 2 DESC
SELECT (array_agg(value ORDER BY ts DESC))[1], (array_agg(ts ORDER BY value DESC, ts))[1:2] FROM readings WHERE (plant, line, device, sensor) = ('p01', 'l1', 'd01', 'parts')
SELECT device FROM equipment ORDER BY device COLLATE "C", plant USING >, line
SELECT * FROM equipment e (a, b) WHERE a = 'p02'
SELECT j.* FROM (equipment JOIN models USING (model)) j
SELECT u.model FROM equipment JOIN models USING (model) AS u
SELECT public.equipment.model FROM public.equipment
SELECT * FROM ONLY shifts
SELECT * FROM unnest(ARRAY[1, 2], ARRAY['a']) u (n, t)
SELECT * FROM upper('a'), coalesce(1, 2)
SELECT * FROM current_date WHERE false
SELECT generate_series(1, count(*)) FROM shifts
SELECT (SELECT max(e.model)) FROM equipment e
SELECT (SELECT count(*) FROM models m WHERE m.axes < max(w.priority)) FROM work_orders w GROUP BY line
SELECT line, sum((SELECT count(*) FROM work_orders w WHERE (w.plant, w.line, w.device) = (e.plant, e.line, e.device))) FROM equipment e GROUP BY 1
SELECT (SELECT rated FROM models m WHERE m.model = e.model) AS r, count(*) FROM equipment e GROUP BY 1
SELECT e.device FROM equipment e ORDER BY (SELECT count(*) FROM work_orders w WHERE w.device = e.device), 1
SELECT e.device, m.model FROM equipment e LEFT JOIN models m ON m.model = e.model AND EXISTS (SELECT FROM work_orders w WHERE w.device = e.device AND w.priority = m.axes)
SELECT e.device, m.model FROM equipment e FULL JOIN models m ON m.model = e.model AND m.axes IN (SELECT priority FROM work_orders)
SELECT e.device, x.* FROM equipment e, LATERAL (SELECT 'm', e.model UNION ALL SELECT 'v', e.vendor) x
SELECT e.device, x.* FROM equipment e, LATERAL (VALUES (e.model), (e.vendor)) x
SELECT e.device, x.* FROM equipment e LEFT JOIN LATERAL (SELECT DISTINCT ON (sensor) sensor, value FROM readings r WHERE (r.plant, r.line, r.device) = (e.plant, e.line, e.device) ORDER BY sensor, ts DESC) x ON true
SELECT e.device, x.* FROM equipment e JOIN LATERAL (SELECT time_bucket('1 day', ts), avg(value), rank() OVER (ORDER BY count(*)) FROM readings r WHERE (r.plant, r.line, r.device) = (e.plant, e.line, e.device) GROUP BY 1 HAVING count(*) > length(e.model)) x ON true
SELECT w.id, x.* FROM work_orders w JOIN LATERAL (SELECT ts FROM readings r WHERE (r.plant, r.line, r.device) = (w.plant, w.line, w.device) ORDER BY abs(extract(epoch FROM ts - w.opened_at)), ts LIMIT w.priority) x ON w.priority > 0
SELECT e.device, (WITH o AS (SELECT * FROM work_orders w WHERE w.device = e.device) SELECT count(*) FROM o a, o b WHERE a.id < b.id) FROM equipment e
SELECT e.device, ARRAY(SELECT id FROM work_orders w WHERE (w.plant, w.line, w.device) = (e.plant, e.line, e.device) ORDER BY id DESC) FROM equipment e
SELECT g, (SELECT value FROM readings WHERE (plant, line, device, sensor) = ('p01', 'l1', 'd01', 'vibration') AND ts <= g ORDER BY ts DESC LIMIT 1) FROM generate_series(timestamptz '2024-03-29 22:00Z', '2024-04-02', '1 hour') g
SELECT device FROM equipment WHERE device = ANY(ARRAY(SELECT device FROM calibrations WHERE correction > 0.5))
SELECT device FROM equipment WHERE model = ANY((SELECT tags || ARRAY['kiln'] FROM models WHERE model = 'unused')::text[])
SELECT count(*) FROM readings WHERE (plant, line) IN (VALUES ('p01', 'l1'), ('p02', 'l2'))
SELECT count(*) FROM readings WHERE plant = (SELECT min(plant) FROM equipment) AND line = (SELECT max(line) FROM equipment)
SELECT count(*) FROM readings WHERE ts::date = '2024-03-31' OR date(ts) = date '2024-04-01' + 0
SELECT count(*) FROM readings WHERE ts >= date '2024-03-31' AND ts < timestamp '2024-03-31 12:00' AND ts <> '2024-03-31 01:00Z'
SELECT count(*) FROM readings WHERE ts IN ('2024-03-30 00:00Z', '2024-03-31 01:00Z') AND NOT (plant <> 'p01' OR line >= 'l2')
SELECT count(*) FROM readings WHERE ts + interval '1 day' > '2024-04-02' AND plant || '/' || line = 'p01/l1' AND plant::varchar = 'p01'::name
SELECT count(*) FROM readings WHERE plant = 'p01' AND line = 'l1' AND device = 'd02 '::char(4)
SELECT count(*) FROM readings WHERE plant > '' AND plant <= 'p01' AND line NOT BETWEEN 'l1' AND 'l10' AND device >= ''
SELECT count(*) FROM readings WHERE plant = 'p01' AND line LIKE 'l\1%' AND device LIKE 'd02_%' AND sensor LIKE '%'
SELECT count(*) FROM readings WHERE plant = line OR device IS NULL OR ts IS NULL OR value = 'NaN'
SELECT min(plant), max(line), min(sensor), count(DISTINCT sensor), count(DISTINCT device), count(1), count(NULL), sum(1), max(5), avg(2) FROM readings
SELECT sum(value * value), sum(- value), max(- value), min(value + 1), avg(value * 1.8 + 32), stddev(value * -2), sum(value::real), sum(value)::int FROM readings
SELECT sum(CASE WHEN sensor = 'parts' THEN value END), avg(CASE WHEN value > 5 THEN 1 ELSE 0 END), max(CASE sensor WHEN 'running' THEN ts END) FROM readings GROUP BY device
SELECT time_bucket('1 hour', ts) + interval '30 min', time_bucket('1 day', ts), extract(epoch FROM time_bucket('1 hour', ts)) * 1000, count(*) FROM readings GROUP BY time_bucket('1 hour', ts), 2
SELECT time_bucket('1 day', ts), time_bucket('7 hours', ts), count(*), sum(value) FROM readings GROUP BY 1, 2
SELECT extract(hour FROM ts), extract(dow FROM ts), count(*), max(value) FROM readings GROUP BY 1, 2
SELECT floor(extract(epoch FROM ts) / 3600)::bigint, ceil(extract(epoch FROM ts) / 3600), round(date_part('epoch', ts) / 3600), extract(epoch FROM ts)::bigint / 3600, count(*) FROM readings GROUP BY 1, 2, 3, 4
SELECT floor(date_part('epoch', ts) / 0.1) * 0.1, count(*) FROM readings WHERE ts < '2024-03-30 01:00Z' GROUP BY 1
SELECT floor(extract(epoch FROM ts) / 0.0000005) AS t, count(*) FROM readings WHERE ts < '2024-03-30 01:00Z' GROUP BY 1
SELECT time_bucket('1 day', ts, 'Europe/Berlin'), min(value), count(*) FROM readings WHERE ts > '1900-01-01' AND ts < '9999-01-01' GROUP BY 1
SELECT time_bucket('1 hour', ts AT TIME ZONE 'Europe/Berlin'), count(*) FROM meters GROUP BY 1
SELECT time_bucket('1 hour', ts), count(*) FROM readings WHERE time_bucket('1 hour', ts) >= '2024-04-01 10:30Z' GROUP BY 1 HAVING time_bucket('1 hour', ts) < '2024-04-01 20:30Z'
SELECT sum(1 / (value - 1000)) > 0 FROM readings
SELECT sum(1 / value) FROM readings
SELECT sum(1 / value) FROM readings WHERE value <> 0
SELECT sum(1 / r.value) > 0 FROM readings r JOIN equipment e USING (plant, line, device) WHERE e.model = 'none'
SELECT sum(1 / r.value) FILTER (WHERE r.value > 0), sum(CASE WHEN r.value > 0 THEN ln(r.value) END) FROM readings r
SELECT count(*) FROM readings WHERE value > 0 AND 10 / value > 2
SELECT coalesce(model, (1 / (length(plant) - 3))::text) FROM equipment WHERE model IS NOT NULL
SELECT 1 / (priority - 1) FROM work_orders WHERE id IN (SELECT id FROM work_orders WHERE priority > 1)
SELECT CASE WHEN false THEN 1 / 0 ELSE 1 END, coalesce(1, 1 / 0), true OR 1 / 0 = 1
SELECT sum(value * 1e300 * 1e300) FROM readings
SELECT sum(1e308::float8) FROM readings
SELECT count(*) FROM (SELECT random() AS r FROM readings) x WHERE r <> r
SELECT count(DISTINCT random()) > 4000 FROM readings
WITH x AS (SELECT random() AS r) SELECT a.r = b.r FROM x a, x b
SELECT 1 AS a, 2 AS a ORDER BY a
SELECT - 1::text
SELECT 'a' AS "Mixed Case", 1 AS select, count(*)::text, (SELECT 1 AS inner_name), 1::float, ARRAY[1], CASE WHEN true THEN 1 END, (1), EXISTS (SELECT), interval '1 day', nullif(1, 2)
SELECT CAST(1 AS double precision), 1::float(10), '1'::dec(3, 1), 'a'::character varying(2), '2024-01-01'::timestamp with time zone, bigint '5', float8(1), text(1 > 0)
SELECT corr(value, extract(epoch FROM ts)), regr_slope(value, extract(epoch FROM ts) / 3600), covar_pop(value, value) FROM readings WHERE sensor = 'parts'
SELECT min(starts), max(ends), avg(ends - starts), sum(starts::interval) FROM shifts
SELECT min(code), max(code::char(5)), string_agg(code, NULL ORDER BY code), array_agg(tags[1] ORDER BY model) FROM models
BEGIN; WITH src AS (SELECT 'x' AS s) INSERT INTO shifts SELECT s FROM src RETURNING shift
BEGIN; UPDATE shifts SET (starts, ends) = (ends, starts) RETURNING *
BEGIN; UPDATE models SET axes = DEFAULT, tags = tags || 'x'::text RETURNING axes, tags
BEGIN; INSERT INTO shifts VALUES ('early') ON CONFLICT ON CONSTRAINT shifts_pkey DO UPDATE SET ends = NULL RETURNING *
BEGIN; SAVEPOINT a; DELETE FROM shifts; ROLLBACK TO a; SELECT count(*) FROM shifts
BEGIN; DECLARE c CURSOR FOR SELECT id FROM work_orders ORDER BY id; FETCH 2 FROM c; FETCH 2 FROM c; CLOSE c
PREPARE zzq (text) AS SELECT count(*) FROM equipment WHERE plant = $1; EXECUTE zzq ('p01'); DEALLOCATE zzq
BEGIN; INSERT INTO readings VALUES ('p09', 'l1', 'a', 's', '2024-01-01', 1); SELECT count(*) FROM readings WHERE plant = 'p09'
BEGIN; TRUNCATE shifts; SELECT count(*) FROM shifts

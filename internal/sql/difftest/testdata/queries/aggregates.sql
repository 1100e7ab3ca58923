SELECT count(*), count(value), sum(value), avg(value), min(value), max(value), min(ts), max(ts), min(sensor), max(device) FROM readings
SELECT count(*), sum(value), avg(value), min(ts), stddev(value), first(value, ts), bool_and(value > 0), percentile_cont(0.5) WITHIN GROUP (ORDER BY value) FROM readings WHERE ts > '2030-01-01'
SELECT sensor, count(*) FROM readings WHERE plant = 'none' GROUP BY sensor
SELECT count(*) FROM readings WHERE false
SELECT count(*) FROM readings WHERE plant = NULL
SELECT count(*) FROM readings WHERE plant = 'p01' AND plant = 'p02'
SELECT count(*) FROM readings WHERE ts > 'infinity' OR ts < '-infinity'
SELECT count(*) FROM readings WHERE ts < 'infinity' AND ts > '-infinity'
SELECT count(*) FROM readings WHERE ts = '2024-03-30 00:00Z'
SELECT count(*) FROM readings WHERE ts > '2024-03-30 00:00Z' AND ts <= '2024-03-30 00:00:00.000001Z'
SELECT count(*) FROM readings WHERE '2024-03-31' <= ts AND 'p01' = plant AND 'l1' < line
SELECT count(*) FROM readings WHERE (plant, line, device) = ('p01', 'l1', 'd01')
SELECT count(*) FROM readings WHERE (plant, line, device) > ('p01', 'l10', 'd01')
SELECT count(*) FROM readings WHERE (plant, line) IN (('p01', 'l2'), ('p02', 'l1'))
SELECT count(*) FROM readings WHERE plant = 'p01' AND line = 'l1' AND device = 'd01' OR plant = 'p02' AND sensor = 'parts'
SELECT count(*), count(model), count(DISTINCT model), count(DISTINCT vendor), min(installed_at) FROM equipment
SELECT sum(priority), avg(priority), sum(priority::int), avg(priority::int), sum(priority::int2), avg(priority::real), sum(priority::real), sum(priority * 1.50), avg(priority * 1.50) FROM work_orders
SELECT stddev(priority), stddev_pop(priority), variance(priority), var_pop(priority), stddev_samp(priority / 4.0), var_samp(priority::float8) FROM work_orders
SELECT stddev(value), var_pop(value), stddev_pop(value) FROM readings WHERE plant = 'p01' AND line = 'l1' AND device = 'd01' AND sensor = 'vibration' AND ts < '2024-03-30 00:00:30Z'
SELECT device, round(stddev(value)::numeric, 3), round(var_pop(value)::numeric, 1), avg(value) FROM meters GROUP BY device
SELECT round(stddev(value)::numeric, 3) FROM meters
SELECT sum(n), avg(n) FROM (VALUES (9223372036854775807), (9223372036854775807), (1)) v (n)
SELECT sum(x), avg(x), min(x), max(x), stddev(x) FROM (VALUES (1::float8), ('NaN'), ('-Infinity')) v (x)
SELECT sum(service), avg(service), min(service), max(released), sum(price), avg(price), max(tags), bool_and(certified), bool_or(certified), every(axes > -1) FROM models
SELECT sensor, count(*) FILTER (WHERE value > 5), avg(value) FILTER (WHERE value > 1000), sum(value) FILTER (WHERE ts < '2024-03-31') FROM readings GROUP BY sensor
SELECT line, count(DISTINCT device), count(DISTINCT value), sum(DISTINCT value), count(DISTINCT date_trunc('day', ts)) FROM readings GROUP BY line
SELECT sensor, percentile_cont(0.95) WITHIN GROUP (ORDER BY value), percentile_disc(0.5) WITHIN GROUP (ORDER BY value DESC), mode() WITHIN GROUP (ORDER BY value) FROM readings GROUP BY 1
SELECT percentile_cont(ARRAY[0.25, 0.5, 0.75]) WITHIN GROUP (ORDER BY value) FROM readings WHERE sensor = 'temperature'
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY priority), percentile_cont(0.5) WITHIN GROUP (ORDER BY opened_at - '2024-03-01'), percentile_disc(0.5) WITHIN GROUP (ORDER BY status) FROM work_orders
SELECT percentile_cont(1.5) WITHIN GROUP (ORDER BY value) FROM readings
SELECT plant, line, device, sensor, first(value, ts), last(value, ts), last(value * 2, ts), last(value, ts) FILTER (WHERE value < 3) FROM readings GROUP BY 1, 2, 3, 4
SELECT time_bucket('5 hours', ts), first(value, ts), last(value, ts), max(value) - min(value) FROM readings WHERE (plant, line, device, sensor) = ('p01', 'l1', 'd01', 'vibration') GROUP BY 1
SELECT line, string_agg(DISTINCT model, ', ' ORDER BY model), array_agg(device ORDER BY plant DESC, device), array_agg(DISTINCT vendor ORDER BY vendor) FROM equipment GROUP BY line
SELECT model, vendor, count(*) FROM equipment GROUP BY model, vendor
SELECT upper(model) AS m, count(*) FROM equipment GROUP BY m ORDER BY m DESC NULLS LAST
SELECT value > 5 AS high, value::int % 2, count(*) FROM readings GROUP BY value > 5, value::int % 2
SELECT floor(value / 10) * 10 + 1, count(*) FROM readings GROUP BY floor(value / 10)
SELECT line AS plant, count(*) FROM equipment GROUP BY plant, line
SELECT count(*) FROM readings GROUP BY sensor
SELECT plant, line, device, model FROM equipment GROUP BY plant, line, device
SELECT sensor FROM readings GROUP BY sensor HAVING count(*) > 700 AND sensor <> 'parts' ORDER BY max(value), 1
SELECT 1 FROM readings HAVING count(*) > 0
SELECT count(*) FROM readings HAVING false
SELECT x, count(*) FROM (VALUES (0::float8), ('-0'), ('NaN'), ('NaN'), (NULL), (NULL)) v (x) GROUP BY x
SELECT count(DISTINCT i), count(DISTINCT n) FROM (VALUES (interval '1 day', 1.0), ('24 hours', 1.00)) v (i, n)
SELECT avg(n), max(peak) FROM (SELECT count(*) AS n, max(value) AS peak FROM readings GROUP BY plant, line, device) per_device
SELECT sensor, value FROM readings GROUP BY sensor
SELECT sum(count(*)) FROM readings
SELECT 1 FROM readings WHERE count(*) > 0
SELECT sensor FROM readings GROUP BY 2
SELECT sum(sensor) FROM readings
SELECT avg(ts) FROM readings

-- Listing and ordering
SELECT DISTINCT plant FROM readings ORDER BY 1
SELECT DISTINCT plant, line FROM readings ORDER BY 2 DESC, 1
SELECT DISTINCT sensor FROM readings WHERE plant = 'p02' AND ts > '2024-04-01 23:00Z'
SELECT DISTINCT device, sensor FROM readings WHERE value > 85
SELECT DISTINCT model FROM equipment ORDER BY model NULLS FIRST
SELECT DISTINCT ON (model) model, device, installed_at FROM equipment ORDER BY model, installed_at DESC NULLS LAST, plant, line, device
SELECT DISTINCT ON (plant, line, device, sensor) * FROM readings ORDER BY plant, line, device, sensor, ts DESC
SELECT DISTINCT ON (plant, line, device, sensor) * FROM readings WHERE value < 2 ORDER BY plant, line, device, sensor, ts
SELECT DISTINCT ON (sensor) sensor, ts FROM readings ORDER BY sensor, ts DESC
SELECT DISTINCT ON (sensor) sensor, ts FROM readings ORDER BY ts
SELECT DISTINCT sensor FROM readings ORDER BY ts
SELECT * FROM readings ORDER BY plant, line, device, sensor, ts
SELECT * FROM readings ORDER BY ts DESC, plant, line, device, sensor LIMIT 20 OFFSET 5
SELECT ts, value FROM readings WHERE plant = 'p01' AND line = 'l1' AND device = 'd01' AND sensor = 'vibration' ORDER BY ts DESC LIMIT 700
SELECT device FROM equipment ORDER BY length(device) DESC, lower(device), plant, line FETCH FIRST 4 ROWS ONLY
SELECT id FROM work_orders ORDER BY priority DESC, id LIMIT ALL OFFSET 30
SELECT id FROM work_orders ORDER BY id LIMIT NULL OFFSET 1000
SELECT id FROM work_orders ORDER BY id LIMIT 0
SELECT id FROM work_orders ORDER BY id LIMIT (SELECT count(*) FROM shifts)
SELECT id FROM work_orders LIMIT -1
SELECT id FROM work_orders OFFSET -1
SELECT nothing FROM readings
SELECT * FROM nowhere
SELECT FROM shifts
TABLE models

-- Window functions
SELECT id, row_number() OVER w, rank() OVER p, dense_rank() OVER p, percent_rank() OVER p, cume_dist() OVER p, ntile(4) OVER w FROM work_orders WINDOW w AS (ORDER BY id), p AS (PARTITION BY plant ORDER BY priority)
SELECT device, ts, value - lag(value) OVER w, lead(ts, 2) OVER w - ts, lag(value, 1, -1) OVER w, lag(value, -1) OVER w FROM readings WHERE plant = 'p02' AND sensor = 'parts' WINDOW w AS (PARTITION BY plant, line, device ORDER BY ts)
SELECT id, sum(priority) OVER (ORDER BY status), avg(priority) OVER (PARTITION BY status), count(*) OVER (), max(priority) OVER (ORDER BY id ROWS BETWEEN 2 FOLLOWING AND 3 FOLLOWING) FROM work_orders
SELECT id, first_value(priority) OVER w, last_value(priority) OVER w, nth_value(priority, 2) OVER w, count(*) FILTER (WHERE status = 'open') OVER w FROM work_orders WINDOW w AS (PARTITION BY line ORDER BY id)
SELECT ts, avg(value) OVER (ORDER BY ts RANGE BETWEEN interval '1 hour' PRECEDING AND CURRENT ROW), stddev(value) OVER (ORDER BY ts ROWS 9 PRECEDING) FROM readings WHERE (plant, line, device, sensor) = ('p01', 'l1', 'd01', 'vibration')
SELECT id, count(*) OVER (ORDER BY priority DESC RANGE BETWEEN 1 PRECEDING AND 1 FOLLOWING) FROM work_orders
SELECT line, sum(value), sum(value) / sum(sum(value)) OVER (), rank() OVER (ORDER BY count(*) DESC) FROM readings GROUP BY line
SELECT * FROM (SELECT plant, line, device, value, row_number() OVER (PARTITION BY plant, line, device ORDER BY value DESC, ts) AS place FROM readings WHERE sensor = 'temperature') ranked WHERE place <= 2 AND value > 70
SELECT * FROM (SELECT device, ts, lag(ts) OVER (PARTITION BY plant, line, device ORDER BY ts) AS previous FROM readings WHERE sensor = 'running') steps WHERE ts > '2024-04-01 20:00Z'
SELECT row_number() FROM readings
SELECT 1 FROM readings WHERE rank() OVER () = 1
SELECT plant, bit_or(value::int), bit_and(value::int), bit_xor(value::int), bit_xor(DISTINCT value::int) FROM readings WHERE sensor = 'parts' GROUP BY 1
SELECT model, bit_xor(value::int8) FROM readings JOIN equipment USING (plant, line, device) JOIN work_orders USING (plant, line, device) WHERE sensor = 'parts' GROUP BY 1
SELECT device, ts, count(*) OVER (PARTITION BY plant, line, device ORDER BY value RANGE BETWEEN 2 PRECEDING AND 'inf' FOLLOWING) FROM readings WHERE sensor = 'running'

-- A partition with a value that is not finite, before others.
SELECT p, n, avg(v) OVER (PARTITION BY p), max(v * 2) OVER w, stddev(v) OVER w FROM (VALUES (1, 1, 'NaN'::float8), (1, 2, 1), (2, 1, 2), (2, 2, 3), (3, 1, NULL), (3, 2, 'Infinity'), (3, 3, 4), (4, 1, 5)) t (p, n, v) WINDOW w AS (PARTITION BY p ORDER BY n ROWS 1 PRECEDING)
SELECT regr_slope(1, NULL), corr(NULL, NULL), covar_pop('2', value), regr_r2(value, NULL) FROM readings WHERE sensor = 'running'
SELECT CASE n WHEN 1 THEN 'a' ELSE 'b' END, CASE WHEN n = 1 THEN 'a' ELSE 'b' END, grouping(CASE n WHEN 1 THEN 'a' ELSE 'b' END, CASE WHEN n = 1 THEN 'a' ELSE 'b' END), count(*)
  FROM (VALUES (1), (2), (3)) t (n) GROUP BY GROUPING SETS ((CASE n WHEN 1 THEN 'a' ELSE 'b' END), (CASE WHEN n = 1 THEN 'a' ELSE 'b' END)) ORDER BY 1, 2
SELECT nullif(n, 1), CASE n WHEN 1 THEN NULL ELSE n END, CASE WHEN n = 1 THEN NULL ELSE n END, count(*) FROM (VALUES (1), (2), (3)) t (n)
  GROUP BY CUBE (nullif(n, 1), CASE n WHEN 1 THEN NULL ELSE n END, CASE WHEN n = 1 THEN NULL ELSE n END) ORDER BY 1, 2, 3, 4
SELECT b IS NOT NULL, b IS NOT UNKNOWN, b IS TRUE, b IS NOT DISTINCT FROM true, count(*) FROM (VALUES (true), (false), (NULL)) t (b)
  GROUP BY GROUPING SETS (b IS NOT NULL, b IS NOT UNKNOWN, b IS TRUE, b IS NOT DISTINCT FROM true) HAVING count(*) IS NOT NULL ORDER BY 1, 2, 3, 4
SELECT n NOT IN (1, 2), n NOT BETWEEN 1 AND 2, n BETWEEN 1 AND 2, n >= 1 AND n <= 2, count(*) FROM (VALUES (1), (2), (3)) t (n)
  GROUP BY GROUPING SETS (n NOT IN (1, 2), n NOT BETWEEN 1 AND 2, n BETWEEN 1 AND 2, n >= 1 AND n <= 2) ORDER BY 1, 2, 3, 4, 5

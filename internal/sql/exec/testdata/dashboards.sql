-- grafana/metric_by_device
SELECT floor(extract(epoch from ts)/30)*30 AS "time", device AS metric, avg(value) AS "value" FROM readings
WHERE ts BETWEEN now() - interval '15 minutes' AND now() AND plant IN ('p01') AND line IN ('l3') AND device IN ('d0010','d0200','d0411','d0777','d1020','d1311') AND sensor = 'temperature'
GROUP BY 1, 2 ORDER BY 1, 2

-- grafana/label
SELECT time_bucket('20s', ts) AS "time", device || ' ' || sensor AS metric, avg(value) FROM readings
WHERE ts BETWEEN now() - interval '15 minutes' AND now() AND plant = 'p01' AND line = 'l3' AND device IN ('d0010','d0200','d0411') AND sensor IN ('temperature','current')
GROUP BY 1, 2 ORDER BY 1

-- grafana/lines
SELECT time_bucket('1m', ts) AS "time", line AS metric, avg(value) FROM readings
WHERE ts BETWEEN now() - interval '15 minutes' AND now() AND plant = 'p01' AND line IN ('l1','l3','l5') AND sensor = 'current' GROUP BY 1, 2 ORDER BY 1

-- grafana/concat_label
SELECT time_bucket('1m', ts) AS "time", concat(line, '/', sensor) AS metric, max(value) FROM readings
WHERE ts BETWEEN now() - interval '15 minutes' AND now() AND plant = 'p01' AND line = 'l3' AND sensor IN ('current', 'pressure') GROUP BY 1, 2 ORDER BY 1

-- grafana/regex
SELECT time_bucket('1m', ts) AS "time", avg(value) FROM readings
WHERE ts > now() - interval '15 minutes' AND plant ~ '^p01$' AND line ~ '^(l3)$' AND sensor ~ '^(current)$' GROUP BY 1 ORDER BY 1

-- grafana/fine
SELECT floor(extract(epoch from ts)/1)*1 AS "time", avg(value) FROM readings
WHERE ts BETWEEN now() - interval '15 minutes' AND now() AND plant = 'p01' AND line = 'l3' AND sensor = 'current' GROUP BY 1 ORDER BY 1

-- grafana/five_seconds_hour
SELECT time_bucket('5s', ts) AS "time", avg(value), max(value) FROM readings
WHERE ts BETWEEN now() - interval '1 hour' AND now() AND plant = 'p01' AND line = 'l3' AND sensor = 'current' GROUP BY 1 ORDER BY 1

-- grafana/models_fine
SELECT time_bucket('10s', ts) AS "time", model AS metric, avg(value) FROM readings JOIN equipment USING (plant, line, device)
WHERE ts BETWEEN now() - interval '30 minutes' AND now() AND plant = 'p01' AND line = 'l3' AND sensor = 'current' GROUP BY 1, 2 ORDER BY 1

-- grafana/raw
SELECT ts AS "time", sensor AS metric, value FROM readings
WHERE ts BETWEEN now() - interval '30 minutes' AND now() AND plant = 'p01' AND line = 'l3' AND device = 'd0100' ORDER BY 1

-- grafana/raw_pivot
SELECT ts AS "time", max(CASE WHEN sensor = 'current' THEN value END) AS current, max(CASE WHEN sensor = 'pressure' THEN value END) AS pressure FROM readings
WHERE ts > now() - interval '15 minutes' AND plant = 'p01' AND line = 'l3' AND device = 'd0100' GROUP BY ts ORDER BY 1

-- grafana/rate
SELECT time_bucket('1m', ts) AS "time", (max(value) - lag(max(value)) OVER (ORDER BY time_bucket('1m', ts))) / extract(epoch from min(ts) - lag(min(ts)) OVER (ORDER BY time_bucket('1m', ts)))
FROM readings WHERE ts > now() - interval '1 hour' AND plant = 'p01' AND line = 'l3' AND device = 'd0100' AND sensor = 'current' GROUP BY 1 ORDER BY 1

-- grafana/sum_of_means
SELECT time, sum(mean) FROM (SELECT time_bucket('1m', ts) AS time, device, avg(value) AS mean FROM readings
WHERE ts > now() - interval '15 minutes' AND plant = 'p01' AND line = 'l3' AND sensor = 'current' GROUP BY 1, 2) d GROUP BY 1 ORDER BY 1

-- grafana/sum_of_increases
SELECT time, sum(increase) FROM (SELECT time_bucket('5m', ts) AS time, device, last(value, ts) - first(value, ts) AS increase FROM readings
WHERE ts > now() - interval '1 hour' AND plant = 'p01' AND line = 'l3' AND sensor = 'current' GROUP BY 1, 2) d GROUP BY 1 ORDER BY 1

-- grafana/reporting
SELECT time_bucket('1m', ts) AS time, count(DISTINCT device) FROM readings
WHERE ts > now() - interval '15 minutes' AND plant = 'p01' AND line = 'l3' AND sensor = 'current' GROUP BY 1 ORDER BY 1

-- grafana/bands
SELECT time_bucket('30s', ts) AS time, avg(value), avg(value) + 3 * stddev(value) AS ucl, avg(value) - 3 * stddev(value) AS lcl FROM readings
WHERE ts > now() - interval '15 minutes' AND plant = 'p01' AND line = 'l3' AND sensor = 'pressure' GROUP BY 1 ORDER BY 1

-- grafana/p95_chart
SELECT time_bucket('1m', ts) AS time, percentile_cont(0.95) WITHIN GROUP (ORDER BY value) FROM readings
WHERE ts > now() - interval '10 minutes' AND plant = 'p01' AND line = 'l3' AND sensor = 'vibration' GROUP BY 1 ORDER BY 1

-- grafana/heatmap
SELECT time_bucket('1m', ts) AS time, width_bucket(value, 0, 5, 20) AS bin, count(*) FROM readings
WHERE ts > now() - interval '10 minutes' AND plant = 'p01' AND line = 'l3' AND sensor = 'vibration' GROUP BY 1, 2 ORDER BY 1, 2

-- grafana/histogram_round
SELECT round(value::numeric, 1) AS bin, count(*) FROM readings
WHERE ts > now() - interval '10 minutes' AND plant = 'p01' AND line = 'l3' AND sensor = 'vibration' GROUP BY 1 ORDER BY 1

-- grafana/alarm_chart
SELECT time_bucket('1m', ts) AS time, count(*) FILTER (WHERE value > 3.5) AS alarms, count(*) AS total FROM readings
WHERE ts > now() - interval '15 minutes' AND plant = 'p01' AND line = 'l3' AND sensor = 'vibration' GROUP BY 1 ORDER BY 1

-- grafana/sane_chart
SELECT time_bucket('30s', ts) AS time, avg(value) FROM readings
WHERE ts > now() - interval '15 minutes' AND plant = 'p01' AND line = 'l3' AND sensor = 'temperature' AND value > -40 AND value < 500 GROUP BY 1 ORDER BY 1

-- grafana/pivot_chart
SELECT date_trunc('minute', ts) AS time, avg(value) FILTER (WHERE sensor = 'current') AS current, avg(CASE WHEN sensor = 'pressure' THEN value END) AS pressure FROM readings
WHERE ts > now() - interval '15 minutes' AND plant = 'p01' AND line = 'l3' GROUP BY 1 ORDER BY 1

-- grafana/gapfill_devices
SELECT time_bucket_gapfill('10s', ts) AS time, device, locf(avg(value)) FROM readings
WHERE ts BETWEEN now() - interval '15 minutes' AND now() AND plant = 'p01' AND line = 'l3' AND device IN ('d0010','d0200','d0411','d0777') AND sensor = 'current' GROUP BY 1, 2 ORDER BY 1

-- grafana/series_range_join
SELECT g AS time, avg(r.value) FROM generate_series(date_trunc('minute', now()) - interval '14 minutes', now(), interval '1 minute') g
LEFT JOIN readings r ON r.ts >= g AND r.ts < g + interval '1 minute' AND r.plant = 'p01' AND r.line = 'l3' AND r.sensor = 'current' GROUP BY 1 ORDER BY 1

-- grafana/series_trunc_join
SELECT g AS time, coalesce(count(r.value), 0) FROM generate_series(date_trunc('minute', now()) - interval '14 minutes', now(), interval '1 minute') g
LEFT JOIN readings r ON date_trunc('minute', r.ts) = g AND r.ts > now() - interval '15 minutes' AND r.plant = 'p01' AND r.line = 'l3' AND r.sensor = 'current' GROUP BY 1 ORDER BY 1

-- grafana/shifted
SELECT time_bucket('1m', ts) AS time, 'now' AS metric, avg(value) FROM readings WHERE ts > now() - interval '10 minutes' AND plant = 'p01' AND line = 'l3' AND sensor = 'current' GROUP BY 1
UNION ALL SELECT time_bucket('1m', ts + interval '30 minutes'), 'before', avg(value) FROM readings
WHERE ts BETWEEN now() - interval '40 minutes' AND now() - interval '30 minutes' AND plant = 'p01' AND line = 'l3' AND sensor = 'current' GROUP BY 1 ORDER BY 1

-- grafana/state_timeline
SELECT ts AS time, device, state FROM (SELECT ts, device, value > 3 AS state, lag(value > 3) OVER (PARTITION BY device ORDER BY ts) AS before FROM readings
WHERE ts > now() - interval '15 minutes' AND plant = 'p01' AND line = 'l3' AND device BETWEEN 'd0100' AND 'd0119' AND sensor = 'vibration') s WHERE state IS DISTINCT FROM before ORDER BY 1

-- grafana/variable_devices
SELECT DISTINCT device FROM readings WHERE plant = 'p01' AND line = 'l3' AND ts > now() - interval '1 hour' ORDER BY 1

-- grafana/annotations
SELECT opened_at AS time, summary AS text, device AS tags FROM work_orders WHERE plant = 'p01' AND line = 'l3' AND status = 'open' ORDER BY opened_at DESC LIMIT 100

-- tile/online
SELECT count(DISTINCT device) FROM readings WHERE plant = 'p01' AND line = 'l3' AND ts > now() - interval '1 minute'

-- tile/current_total
SELECT sum(value) FROM (SELECT DISTINCT ON (device) value FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'current' AND ts > now() - interval '5 minutes' ORDER BY device, ts DESC) newest

-- tile/status_counts
WITH newest AS (SELECT device, last(value, ts) AS value FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'temperature' AND ts > now() - interval '5 minutes' GROUP BY 1)
SELECT CASE WHEN value > 70 THEN 'alarm' WHEN value > 65 THEN 'warning' ELSE 'ok' END AS status, count(*) FROM newest GROUP BY 1

-- tile/hot_devices
SELECT count(DISTINCT device) FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'temperature' AND value > 72 AND ts > now() - interval '5 minutes'

-- tile/uptime
SELECT 100.0 * sum(CASE WHEN value > 12 THEN 1 ELSE 0 END) / count(*) FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'current' AND ts > now() - interval '15 minutes'

-- tile/out_of_band
SELECT count(*) FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'pressure' AND ts > now() - interval '10 minutes' AND (value < 3.8 OR value > 8.2)

-- tile/not_between
SELECT model, count(*) FILTER (WHERE value NOT BETWEEN 3.8 AND 8.2), count(*) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'pressure' AND ts > now() - interval '10 minutes' GROUP BY 1

-- tile/deviation
SELECT count(*) FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'pressure' AND ts > now() - interval '10 minutes' AND abs(value - 6) > 2.2

-- tile/rules
SELECT device, sensor, max(value), count(*) FROM readings WHERE plant = 'p01' AND line = 'l3' AND ts > now() - interval '5 minutes'
AND ((sensor = 'temperature' AND value > 77) OR (sensor = 'vibration' AND value > 4.4) OR (sensor = 'pressure' AND value < 3.8)) GROUP BY 1, 2 ORDER BY 1, 2

-- tile/severity
SELECT CASE WHEN value > 4.2 THEN 'high' WHEN value > 3 THEN 'medium' ELSE 'low' END AS severity, count(*) FROM readings
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- tile/overview
SELECT count(*), count(DISTINCT device), count(DISTINCT sensor), min(ts), max(ts) FROM readings WHERE plant = 'p01' AND line = 'l3' AND ts > now() - interval '10 minutes'

-- tile/model_devices
SELECT model, count(DISTINCT device) AS devices, round(avg(value)::numeric, 2), max(value) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 3 DESC

-- tile/fan_out
SELECT e.model, avg(r.value), count(DISTINCT r.device) AS devices, count(DISTINCT w.id) AS orders FROM readings r JOIN equipment e USING (plant, line, device)
LEFT JOIN work_orders w ON (w.plant, w.line, w.device) = (r.plant, r.line, r.device) AND w.status = 'open'
WHERE r.plant = 'p01' AND r.line = 'l3' AND r.sensor = 'vibration' AND r.ts > now() - interval '10 minutes' GROUP BY 1

-- tile/plant_lines
SELECT line, count(DISTINCT device), avg(value), max(ts) FROM readings WHERE plant = 'p01' AND sensor = 'temperature' AND ts > now() - interval '5 minutes' GROUP BY 1 ORDER BY 1

-- tile/median
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY value) FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'temperature' AND ts > now() - interval '5 minutes'

-- tile/model_p95
SELECT model, avg(value), percentile_disc(0.95) WITHIN GROUP (ORDER BY value) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- table/latest_pivot
SELECT device, last(value, ts) FILTER (WHERE sensor = 'temperature') AS t, last(value, ts) FILTER (WHERE sensor = 'current') AS c, max(ts) FROM readings
WHERE plant = 'p01' AND line = 'l3' AND ts > now() - interval '5 minutes' GROUP BY 1 ORDER BY t DESC LIMIT 20

-- table/latest_then_pivot
WITH newest AS (SELECT DISTINCT ON (device, sensor) device, sensor, value FROM readings WHERE plant = 'p01' AND line = 'l3' AND ts > now() - interval '5 minutes' ORDER BY device, sensor, ts DESC)
SELECT device, max(CASE WHEN sensor = 'temperature' THEN value END) AS t, max(CASE WHEN sensor = 'current' THEN value END) AS c FROM newest GROUP BY 1 ORDER BY 1 LIMIT 50

-- table/movers
SELECT device, avg(value) FILTER (WHERE ts > now() - interval '5 minutes') - avg(value) FILTER (WHERE ts <= now() - interval '5 minutes') AS change FROM readings
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'temperature' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 2 DESC NULLS LAST LIMIT 10

-- table/ranked
SELECT * FROM (SELECT model, device, avg(value) AS mean, rank() OVER (PARTITION BY model ORDER BY avg(value) DESC) AS place FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1, 2) r WHERE place <= 3

-- table/outliers
WITH d AS (SELECT device, avg(value) AS mean FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1),
s AS (SELECT avg(mean) AS mu, stddev(mean) AS sigma FROM d) SELECT device, (mean - mu) / sigma AS z FROM d, s WHERE abs(mean - mu) > 1.7 * sigma ORDER BY z DESC LIMIT 20

-- table/last_five
SELECT device, avg(value) FROM (SELECT device, value, row_number() OVER (PARTITION BY device ORDER BY ts DESC) AS n FROM readings
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes') r WHERE n <= 5 GROUP BY 1 HAVING min(value) > 4 ORDER BY 2 DESC

-- table/peak_time
SELECT DISTINCT ON (device) device, ts, value FROM readings WHERE plant = 'p01' AND line = 'l3' AND device BETWEEN 'd0100' AND 'd0149' AND sensor = 'vibration' AND ts > now() - interval '15 minutes' ORDER BY device, value DESC

-- table/alarm_log
SELECT r.ts, r.device, e.model, r.value FROM readings r JOIN equipment e USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'temperature' AND value > 75 AND ts > now() - interval '15 minutes' ORDER BY ts DESC LIMIT 50

-- table/over_limits
SELECT r.device, r.sensor, count(*), max(r.value) FROM readings r JOIN limits l ON l.sensor = r.sensor
WHERE plant = 'p01' AND line = 'l3' AND ts > now() - interval '5 minutes' AND (r.value > l.high OR r.value < l.low) GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 20

-- table/over_own_limit
SELECT r.device, count(*) FROM readings r JOIN setpoints s USING (plant, line, device, sensor)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'temperature' AND ts > now() - interval '10 minutes' AND r.value > s.high GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20

-- table/by_unit
SELECT s.unit, avg(r.value) FROM readings r JOIN setpoints s USING (plant, line, device, sensor)
WHERE plant = 'p01' AND line = 'l3' AND ts > now() - interval '10 minutes' GROUP BY 1

-- table/by_age
SELECT extract(year FROM e.installed_at) AS year, e.vendor, avg(r.value) FROM readings r JOIN equipment e USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1, 2

-- table/load_factor
SELECT a.zone, avg(r.value / a.rated) FROM readings r JOIN assets a USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'current' AND ts > now() - interval '10 minutes' GROUP BY 1

-- table/zone_chart
SELECT time_bucket('1m', ts), z.name, sum(value) FROM readings r JOIN assets a USING (plant, line, device) JOIN zones z ON z.id = a.zone
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'current' AND ts > now() - interval '15 minutes' GROUP BY 1, 2 ORDER BY 1

-- table/slopes
SELECT device, regr_slope(value, extract(epoch FROM ts)) * 3600 AS slope FROM readings
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'temperature' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 2 DESC LIMIT 10

-- table/correlation
WITH b AS (SELECT time_bucket('30s', ts) AS t, sensor, avg(value) AS v FROM readings WHERE plant = 'p01' AND line = 'l3' AND device = 'd0100' AND ts > now() - interval '1 hour' GROUP BY 1, 2)
SELECT corr(x.v, y.v) FROM b x JOIN b y USING (t) WHERE x.sensor = 'current' AND y.sensor = 'temperature'

-- table/scatter
SELECT t.device, t.mean, v.mean FROM (SELECT device, avg(value) AS mean FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'temperature' AND ts > now() - interval '10 minutes' GROUP BY 1) t
JOIN (SELECT device, avg(value) AS mean FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1) v USING (device) WHERE t.mean > 70 AND v.mean > 3.5

-- table/sparklines
SELECT device, array_agg(mean ORDER BY t) FROM (SELECT device, time_bucket('1m', ts) AS t, round(avg(value)::numeric, 2) AS mean FROM readings
WHERE plant = 'p01' AND line = 'l3' AND device BETWEEN 'd0100' AND 'd0124' AND sensor = 'current' AND ts > now() - interval '15 minutes' GROUP BY 1, 2) b GROUP BY 1 ORDER BY 1

-- table/top_charted
SELECT time_bucket('30s', ts) AS time, device, avg(value) FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes'
AND device IN (SELECT device FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY max(value) DESC LIMIT 5) GROUP BY 1, 2 ORDER BY 1

-- table/rounded_top
SELECT device, model, round(avg(value)::numeric, 2) AS mean, round(max(value)::numeric, 2) AS peak, round(stddev(value)::numeric, 3), to_char(max(ts), 'HH24:MI:SS') FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1, 2 ORDER BY mean DESC, device LIMIT 10

-- table/plant_top
SELECT line, device, max(value) FROM readings WHERE plant = 'p01' AND sensor = 'temperature' AND ts > now() - interval '10 minutes' GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 10

-- table/orders_with_reading
SELECT w.device, w.id, w.priority, r.value, r.ts FROM work_orders w LEFT JOIN LATERAL (SELECT value, ts FROM readings r
WHERE (r.plant, r.line, r.device) = (w.plant, w.line, w.device) AND sensor = 'vibration' ORDER BY ts DESC LIMIT 1) r ON true
WHERE w.plant = 'p01' AND w.line = 'l3' AND w.status = 'open' ORDER BY w.priority, w.device, w.id LIMIT 25

-- bi/metabase
SELECT DATE_TRUNC('minute', CAST("public"."readings"."ts" AS timestamp)) AS "ts", "Equipment"."model" AS "Equipment__model", AVG("public"."readings"."value") AS "avg" FROM "public"."readings"
LEFT JOIN "public"."equipment" AS "Equipment" ON ("public"."readings"."plant" = "Equipment"."plant") AND ("public"."readings"."line" = "Equipment"."line") AND ("public"."readings"."device" = "Equipment"."device")
WHERE ("public"."readings"."plant" = 'p01') AND ("public"."readings"."line" = 'l3') AND ("public"."readings"."sensor" = 'current') AND ("public"."readings"."ts" >= DATE_TRUNC('minute', (NOW() + INTERVAL '-15 minute')))
GROUP BY DATE_TRUNC('minute', CAST("public"."readings"."ts" AS timestamp)), "Equipment"."model" ORDER BY DATE_TRUNC('minute', CAST("public"."readings"."ts" AS timestamp)) ASC, "Equipment"."model" ASC

-- bi/metabase_bins
SELECT (FLOOR((("value" - 40.0) / 5.0)) * 5.0) + 40.0 AS "value", COUNT(*) AS "count" FROM "public"."readings"
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'temperature' AND ts >= NOW() + INTERVAL '-10 minute' GROUP BY (FLOOR((("value" - 40.0) / 5.0)) * 5.0) + 40.0 ORDER BY 1

-- bi/superset_series_limit
SELECT DATE_TRUNC('minute', ts) AS ts, device AS device, AVG(value) AS "AVG(value)" FROM public.readings
JOIN (SELECT device AS device__, AVG(value) AS mme_inner__ FROM public.readings WHERE plant IN ('p01') AND line IN ('l3') AND sensor IN ('current') AND ts >= now() - interval '15 minutes' GROUP BY device ORDER BY mme_inner__ DESC LIMIT 10) AS series_limit ON device = device__
WHERE plant IN ('p01') AND line IN ('l3') AND sensor IN ('current') AND ts >= now() - interval '15 minutes' GROUP BY DATE_TRUNC('minute', ts), device ORDER BY "AVG(value)" DESC LIMIT 10000

-- bi/superset_grain
SELECT DATE_TRUNC('minute', ts) + INTERVAL '30 seconds' * FLOOR(EXTRACT(SECOND FROM ts) / 30) AS ts, max(value) FROM public.readings
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'current' AND ts >= now() - interval '15 minutes' GROUP BY 1 ORDER BY 2 DESC LIMIT 10000

-- bi/tableau
SELECT CAST("equipment"."model" AS TEXT) AS "model", CAST(TRUNC(EXTRACT(MINUTE FROM "readings"."ts")) AS INTEGER) AS "mi:ts:ok", AVG(CAST("readings"."value" AS DOUBLE PRECISION)) AS "avg:value:ok", SUM(1) AS "cnt:readings:ok"
FROM "public"."readings" "readings" INNER JOIN "public"."equipment" "equipment" ON ((CAST("readings"."plant" AS TEXT) = CAST("equipment"."plant" AS TEXT)) AND ("readings"."line" = "equipment"."line") AND ("readings"."device" = "equipment"."device"))
WHERE ((CAST("readings"."plant" AS TEXT) = 'p01') AND ("readings"."line" = 'l3') AND ("readings"."sensor" = 'current') AND ("readings"."ts" >= (CURRENT_TIMESTAMP + -15 * INTERVAL '1 MINUTE'))) GROUP BY 1, 2 HAVING (COUNT(1) > 0)

-- bi/power_bi
select "_"."model", "_"."a0", "_"."a1" from (select "rows"."model" as "model", sum("rows"."value") as "a0", count("rows"."value") as "a1" from (select "_"."model", "_"."value" from (
select "$Outer"."plant", "$Outer"."line", "$Outer"."sensor", "$Outer"."ts", "$Outer"."value", "$Inner"."model" from "public"."readings" "$Outer" left outer join "public"."equipment" "$Inner"
on (("$Outer"."plant" = "$Inner"."plant" or "$Outer"."plant" is null and "$Inner"."plant" is null) and ("$Outer"."line" = "$Inner"."line" or "$Outer"."line" is null and "$Inner"."line" is null) and ("$Outer"."device" = "$Inner"."device" or "$Outer"."device" is null and "$Inner"."device" is null))) "_"
where "_"."plant" = 'p01' and "_"."line" = 'l3' and "_"."sensor" = 'current' and "_"."ts" >= now() - interval '10 seconds') "rows" group by "model") "_" where not "_"."a0" is null or not "_"."a1" is null limit 1000001

-- bi/local_time
SELECT date_trunc('minute', ts AT TIME ZONE 'Europe/Berlin') AS minute, avg(value) FROM readings
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'current' AND ts > now() - interval '15 minutes' GROUP BY 1 ORDER BY 1

-- bi/looker
SELECT (TO_CHAR(DATE_TRUNC('minute', (readings.ts)::timestamptz AT TIME ZONE 'America/Chicago'), 'YYYY-MM-DD HH24:MI')) AS "readings.ts_minute", COALESCE(SUM(readings.value), 0) AS "readings.total" FROM public.readings AS readings
WHERE (readings.plant) = 'p01' AND (readings.line) = 'l3' AND (readings.sensor) = 'current' AND readings.ts >= (SELECT DATE_TRUNC('minute', now()) + (-14 || ' minute')::INTERVAL) GROUP BY 1 ORDER BY 1 DESC FETCH NEXT 500 ROWS ONLY

-- bi/rollup
SELECT vendor, model, avg(value), count(*) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY ROLLUP (vendor, model)

-- bi/decimal
SELECT model, avg(CAST(value AS numeric(12, 3))), sum(CAST(value AS decimal)) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- bi/epoch_ms
SELECT (extract(epoch FROM ts) * 1000)::bigint / 60000 * 60000 AS t, avg(value) FROM readings
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'current' AND ts > now() - interval '15 minutes' GROUP BY 1 ORDER BY 1

-- orm/django_subquery
SELECT "equipment"."device", "equipment"."model", (SELECT U0."value" FROM "readings" U0 WHERE (U0."device" = ("equipment"."device") AND U0."line" = ("equipment"."line") AND U0."plant" = ("equipment"."plant") AND U0."sensor" = 'temperature') ORDER BY U0."ts" DESC LIMIT 1) AS "latest",
EXISTS(SELECT 1 AS "a" FROM "work_orders" U0 WHERE (U0."device" = ("equipment"."device") AND U0."line" = ("equipment"."line") AND U0."plant" = ("equipment"."plant") AND U0."status" = 'open') LIMIT 1) AS "busy"
FROM "equipment" WHERE ("equipment"."line" = 'l3' AND "equipment"."plant" = 'p01') ORDER BY "equipment"."device" ASC LIMIT 25 OFFSET 50

-- orm/sorted_by_latest
SELECT e.device, e.model, r.value, r.ts FROM equipment e CROSS JOIN LATERAL (SELECT value, ts FROM readings r WHERE r.plant = e.plant AND r.line = e.line AND r.device = e.device AND r.sensor = 'temperature' ORDER BY ts DESC LIMIT 1) r
WHERE e.plant = 'p01' AND e.line = 'l3' ORDER BY r.value DESC LIMIT 25

-- orm/count_wrapped
SELECT count(*) AS count_1 FROM (SELECT readings.plant AS readings_plant, readings.ts AS readings_ts, readings.value AS readings_value FROM readings
WHERE readings.plant = 'p01'::varchar AND readings.line = 'l3'::varchar AND readings.ts >= now() - interval '10 minutes') AS anon_1

-- orm/prisma_aggregate
SELECT AVG("value"), MAX("value"), COUNT(*) FROM (SELECT "public"."readings"."value" FROM "public"."readings"
WHERE ("public"."readings"."plant" = 'p01' AND "public"."readings"."line" = 'l3' AND "public"."readings"."sensor" = 'current' AND "public"."readings"."ts" >= now() - interval '10 minutes') OFFSET 0) AS "sub"

-- orm/prisma_some
SELECT "t0"."device", "t0"."model" FROM "public"."equipment" AS "t0" WHERE ("t0"."plant" = 'p01' AND "t0"."line" = 'l3' AND ("t0"."plant", "t0"."line", "t0"."device") IN (SELECT "t1"."plant", "t1"."line", "t1"."device" FROM "public"."readings" AS "t1"
WHERE ("t1"."sensor" = 'temperature' AND "t1"."value" > 76 AND "t1"."ts" > now() - interval '10 minutes' AND "t1"."plant" IS NOT NULL AND "t1"."line" IS NOT NULL AND "t1"."device" IS NOT NULL))) ORDER BY 1 LIMIT 50 OFFSET 0

-- orm/page_with_total
SELECT device, avg(value), count(*) OVER () AS total FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'current' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 2 DESC LIMIT 20 OFFSET 40

-- orm/outer_join_group
SELECT e.plant, e.line, e.device, e.model, e.vendor, e.installed_at, avg(r.value) AS mean, count(r.ts) FROM equipment e
LEFT OUTER JOIN readings r ON r.plant = e.plant AND r.line = e.line AND r.device = e.device AND r.sensor = 'current' AND r.ts > now() - interval '10 minutes'
WHERE e.plant = 'p01' AND e.line = 'l3' GROUP BY e.plant, e.line, e.device ORDER BY mean DESC NULLS LAST LIMIT 20

-- orm/newest_page
SELECT * FROM readings WHERE plant = 'p01' AND line = 'l3' ORDER BY ts DESC LIMIT 50

-- orm/device_only
SELECT sensor, avg(value) FROM readings WHERE device = 'd0100' AND ts > now() - interval '10 minutes' GROUP BY 1

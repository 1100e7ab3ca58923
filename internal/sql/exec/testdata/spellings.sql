-- line/time_age
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND now() - ts < interval '10 minutes' GROUP BY 1

-- line/time_plus
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts + interval '10 minutes' > now() GROUP BY 1

-- line/time_epoch
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND extract(epoch FROM ts) >= extract(epoch FROM now()) - 600 GROUP BY 1

-- line/time_epoch_age
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND extract(epoch FROM now() - ts) < 600 GROUP BY 1

-- line/time_epoch_ms
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND date_part('epoch', ts) * 1000 >= date_part('epoch', now()) * 1000 - 600000 GROUP BY 1

-- line/time_date
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts::date = current_date + 1 GROUP BY 1

-- line/time_trunc
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND date_trunc('minute', ts) >= now() - interval '10 minutes' GROUP BY 1

-- line/time_trunc_eq
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND date_trunc('minute', ts) = date_trunc('minute', now() - interval '1 hour') GROUP BY 1

-- line/time_bucket
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND time_bucket('1 minute', ts) BETWEEN now() - interval '11 minutes' AND now() - interval '1 minute' GROUP BY 1

-- line/time_zone
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts AT TIME ZONE 'Europe/Berlin' > (now() AT TIME ZONE 'Europe/Berlin') - interval '10 minutes' GROUP BY 1

-- line/time_local
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > localtimestamp - interval '10 minutes' GROUP BY 1

-- line/time_cast
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts::timestamp > localtimestamp - interval '10 minutes' GROUP BY 1

-- line/time_today
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts >= current_date + 1 GROUP BY 1

-- line/time_totimestamp
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > to_timestamp(extract(epoch FROM now()) - 600) GROUP BY 1

-- line/time_agefn
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND age(now(), ts) < interval '10 minutes' GROUP BY 1

-- line/time_sub
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > (SELECT now() - interval '10 minutes') GROUP BY 1

-- line/time_submax
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > (SELECT max(ts) FROM readings WHERE plant = 'p01' AND line = 'l3') - interval '10 minutes' GROUP BY 1

-- line/time_clock
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > clock_timestamp() - interval '10 minutes' GROUP BY 1

-- line/time_optional
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND (NULL::timestamptz IS NOT NULL OR ts > now() - interval '10 minutes') GROUP BY 1

-- line/time_optional2
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ('a' = 'all' OR ts > now() - interval '10 minutes') GROUP BY 1

-- line/time_hour
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' AND extract(hour FROM ts) BETWEEN 0 AND 23 GROUP BY 1

-- line/base
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/hour
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '1 hour' GROUP BY 1

-- line/half_hour
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '30 min' GROUP BY 1

-- line/all
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' GROUP BY 1

-- line/params_cte
WITH p AS (SELECT 'p01'::text AS plant, 'l3'::text AS line, now() - interval '10 minutes' AS since)
SELECT model, avg(value) FROM p, readings r JOIN equipment e USING (plant, line, device) WHERE r.plant = p.plant AND r.line = p.line AND sensor = 'vibration' AND ts > p.since GROUP BY 1

-- line/bounds_cte
WITH b AS (SELECT now() - interval '10 minutes' AS since)
SELECT model, avg(value) FROM readings r JOIN equipment e USING (plant, line, device) CROSS JOIN b WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > since GROUP BY 1

-- line/max_cte
WITH b AS (SELECT max(ts) AS newest FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration')
SELECT model, avg(value) FROM readings r JOIN equipment e USING (plant, line, device) CROSS JOIN b WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > newest - interval '10 minutes' GROUP BY 1

-- line/comma
SELECT model, avg(value) FROM equipment e, readings r WHERE e.plant = r.plant AND e.line = r.line AND e.device = r.device AND e.plant = 'p01' AND e.line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/natural
SELECT model, avg(value) FROM equipment NATURAL JOIN readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/left
SELECT model, avg(value) FROM equipment e LEFT JOIN readings r ON e.plant = r.plant AND e.line = r.line AND e.device = r.device AND sensor = 'vibration' AND ts > now() - interval '10 minutes' WHERE e.plant = 'p01' AND e.line = 'l3' GROUP BY 1

-- line/right
SELECT model, avg(value) FROM readings r RIGHT JOIN equipment e USING (plant, line, device) WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/full
WITH v AS (SELECT plant, line, device, avg(value) AS mean FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1, 2, 3), o AS (SELECT plant, line, device, count(*) n FROM work_orders WHERE plant = 'p01' AND line = 'l3' AND status = 'open' GROUP BY 1, 2, 3)
SELECT avg(mean), sum(n) FROM v FULL JOIN o USING (plant, line, device)

-- line/device_only_join
SELECT model, avg(value) FROM readings r JOIN equipment e ON r.device = e.device WHERE r.plant = 'p01' AND r.line = 'l3' AND e.plant = 'p01' AND e.line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/device_only_cte
WITH v AS (SELECT device, sum(value) t, count(*) n FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1), o AS (SELECT device, count(*) n FROM work_orders WHERE plant = 'p01' AND line = 'l3' AND status = 'open' GROUP BY 1)
SELECT model, sum(t) / sum(v.n), sum(o.n) FROM equipment JOIN v USING (device) LEFT JOIN o USING (device) WHERE plant = 'p01' AND line = 'l3' GROUP BY 1

-- line/by_model_ctes
WITH v AS (SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1), o AS (SELECT model, count(*) FROM work_orders JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l3' AND status = 'open' GROUP BY 1)
SELECT * FROM v LEFT JOIN o USING (model)

-- line/by_model_subquery
SELECT e.model, avg(value), (SELECT count(*) FROM work_orders w JOIN equipment x USING (plant, line, device) WHERE plant = 'p01' AND line = 'l3' AND status = 'open' AND x.model = e.model)
FROM readings JOIN equipment e USING (plant, line, device) WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/by_line_model_subquery
SELECT e.plant, e.line, e.model, avg(value), (SELECT count(*) FROM work_orders w JOIN equipment x USING (plant, line, device) WHERE x.plant = e.plant AND x.line = e.line AND status = 'open' AND x.model = e.model)
FROM readings JOIN equipment e USING (plant, line, device) WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1, 2, 3

-- line/by_model_lateral
SELECT * FROM (SELECT DISTINCT model FROM equipment WHERE plant = 'p01' AND line = 'l3') m, LATERAL (SELECT avg(value) FROM readings JOIN equipment e USING (plant, line, device) WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' AND e.model = m.model) v

-- line/lateral
SELECT model, sum(t) / sum(n), sum(o) FROM equipment e, LATERAL (SELECT sum(value) t, count(*) n FROM readings r WHERE r.plant = e.plant AND r.line = e.line AND r.device = e.device AND sensor = 'vibration' AND ts > now() - interval '10 minutes') v,
LATERAL (SELECT count(*) o FROM work_orders w WHERE w.plant = e.plant AND w.line = e.line AND w.device = e.device AND status = 'open') w WHERE plant = 'p01' AND line = 'l3' GROUP BY 1

-- line/scalars
SELECT device, (SELECT avg(value) FROM readings r WHERE r.plant = e.plant AND r.line = e.line AND r.device = e.device AND sensor = 'vibration' AND ts > now() - interval '10 minutes'), (SELECT count(*) FROM work_orders w WHERE w.plant = e.plant AND w.line = e.line AND w.device = e.device AND status = 'open')
FROM equipment e WHERE plant = 'p01' AND line = 'l3'

-- line/sum_subquery
SELECT model, sum((SELECT count(*) FROM work_orders w WHERE w.plant = e.plant AND w.line = e.line AND w.device = e.device AND status = 'open')) FROM equipment e WHERE plant = 'p01' AND line = 'l3' GROUP BY 1

-- line/model_subquery
SELECT (SELECT model FROM equipment e WHERE r.plant = e.plant AND r.line = e.line AND r.device = e.device), avg(value) FROM readings r WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/view
SELECT model, avg(value) FROM enriched WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/cte_raw
WITH r AS MATERIALIZED (SELECT * FROM readings WHERE ts > now() - interval '10 minutes') SELECT model, avg(value) FROM r JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' GROUP BY 1

-- line/cte_twice
WITH v AS (SELECT device, avg(value) AS mean FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1)
SELECT device, mean FROM v WHERE mean > (SELECT avg(mean) + 2 * stddev(mean) FROM v)

-- line/cte_sorted
SELECT model, avg(value) FROM (SELECT * FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' ORDER BY ts) r JOIN equipment USING (plant, line, device) GROUP BY 1

-- line/cte_sorted2
SELECT avg(value) FROM (SELECT * FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' ORDER BY ts) r

-- line/distinct_orders
SELECT model, avg(value), count(DISTINCT r.device), count(DISTINCT w.id) FROM readings r JOIN equipment e USING (plant, line, device) LEFT JOIN work_orders w ON w.plant = r.plant AND w.line = r.line AND w.device = r.device AND status = 'open'
WHERE r.plant = 'p01' AND r.line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/distinct_filter
SELECT count(DISTINCT device), count(DISTINCT device) FILTER (WHERE value > 0.998) FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes'

-- line/window_share
SELECT model, avg(value), rank() OVER (ORDER BY avg(value)), count(*) / sum(count(*)) OVER () FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/distinct_window
SELECT DISTINCT device, avg(value) OVER (PARTITION BY device) FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes'

-- line/agg_scaled
SELECT model, avg(value * 25.4) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/agg_affine
SELECT model, avg(value * 1.8 + 32), max(value * 1.8 + 32) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/agg_divided
SELECT model, sum(value / 1000) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/agg_numeric
SELECT model, round(avg(value)::numeric, 2) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/agg_numeric_in
SELECT model, round(avg(value::numeric), 2) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/agg_float_cast
SELECT model, avg(value::float8), max(value::double precision) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/agg_real
SELECT model, avg(value::real) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/agg_rms
SELECT model, sqrt(avg(value * value)) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/agg_rms_power
SELECT model, sqrt(avg(power(value, 2))) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/agg_abs
SELECT model, max(abs(value)) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/agg_coalesce
SELECT model, avg(coalesce(value, 0)) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/agg_nullif
SELECT model, avg(nullif(value, 0)) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/agg_count_over
SELECT model, count(*) FILTER (WHERE value > 0.9) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/agg_count_rare
SELECT model, count(*), count(*) FILTER (WHERE value > 2) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/agg_case_rare
SELECT model, avg(value), sum(CASE WHEN value > 2 THEN 1 ELSE 0 END) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/agg_case_over
SELECT model, sum(CASE WHEN value > 0.9 THEN 1 ELSE 0 END) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/agg_share
SELECT model, avg((value > 0.9)::int) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/agg_share2
SELECT model, avg(CASE WHEN value > 0.9 THEN 1.0 ELSE 0.0 END) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/agg_bool
SELECT model, bool_or(value > 2) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/agg_windows
SELECT model, avg(value), avg(value) FILTER (WHERE ts > now() - interval '1 minute') FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/agg_range
SELECT model, max(value) - min(value), max(ts), count(ts) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/agg_age
SELECT model, min(now() - ts), max(extract(epoch FROM ts)) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/agg_median
SELECT model, percentile_cont(0.5) WITHIN GROUP (ORDER BY value) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/agg_p3
SELECT model, percentile_cont(0.5) WITHIN GROUP (ORDER BY value), percentile_cont(0.95) WITHIN GROUP (ORDER BY value), percentile_cont(0.99) WITHIN GROUP (ORDER BY value) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/agg_slope
SELECT model, regr_slope(value, extract(epoch FROM ts)) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/agg_stddev
SELECT model, stddev(value) FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/agg_names
SELECT model, avg(value), string_agg(DISTINCT device, ',') FROM readings JOIN equipment USING (plant, line, device)
WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/sane_values
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' AND value BETWEEN -100 AND 100 GROUP BY 1

-- line/not_nan
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' AND value <> 'NaN' GROUP BY 1

-- line/moving_values
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' AND value > 0.5 GROUP BY 1

-- line/all_sensors
SELECT model, sensor, avg(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l3' AND ts > now() - interval '10 minutes' GROUP BY 1, 2

-- line/pivot_else
SELECT model, sum(CASE WHEN sensor = 'vibration' THEN value ELSE 0 END), sum(CASE WHEN sensor = 'vibration' THEN 1 ELSE 0 END) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l3' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/pivot
SELECT model, avg(value) FILTER (WHERE sensor = 'vibration'), avg(CASE sensor WHEN 'flow' THEN value END) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l3' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/union
SELECT 'flow', avg(value) FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'flow' AND ts > now() - interval '10 minutes' UNION ALL
SELECT 'current', avg(value) FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'current' AND ts > now() - interval '10 minutes' UNION ALL
SELECT 'vibration', avg(value) FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes'

-- line/tiles
SELECT (SELECT avg(value) FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes'), (SELECT count(*) FROM work_orders WHERE plant = 'p01' AND line = 'l3' AND status = 'open'), (SELECT count(*) FROM equipment WHERE plant = 'p01' AND line = 'l3')

-- line/sensor_like
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l3' AND sensor ILIKE 'vib%' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/sensor_regex
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant ~ '^(p01)$' AND line ~ '^(l3)$' AND sensor ~ '^vib' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/like
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant LIKE 'p01' AND line LIKE 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/lower
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND upper(line) = 'L3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/any
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = ANY (ARRAY['p01']) AND line = ANY ('{l3}') AND sensor = ANY (ARRAY['vibration']) AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/varchar
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01'::varchar AND line::text = CAST('l3' AS varchar(20)) AND sensor = 'vibration'::varchar AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/optional
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND ('l3'::text IS NULL OR line = 'l3') AND ('vibration' = '' OR sensor = 'vibration') AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/coalesced
SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = coalesce('p01', plant) AND line = coalesce('l3', line) AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/label
SELECT plant || '/' || line || '/' || device, avg(value) FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- line/not_distinct
SELECT model, avg(value) FROM readings r JOIN equipment e ON r.plant IS NOT DISTINCT FROM e.plant AND r.line = e.line AND r.device = e.device WHERE r.plant = 'p01' AND r.line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- risk/in_row
SELECT model, avg(value) FROM readings r JOIN equipment e USING (plant, line, device) WHERE r.plant = 'p01' AND r.line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' AND (plant, line, device) IN (SELECT plant, line, device FROM work_orders WHERE status = 'open') GROUP BY 1

-- risk/distinct
SELECT model, avg(value) FROM readings r JOIN equipment e USING (plant, line, device) JOIN (SELECT DISTINCT plant, line, device FROM work_orders WHERE status = 'open') w USING (plant, line, device) WHERE r.plant = 'p01' AND r.line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- risk/count
SELECT model, avg(value) FROM readings r JOIN equipment e USING (plant, line, device) WHERE r.plant = 'p01' AND r.line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' AND (SELECT count(*) FROM work_orders w WHERE w.plant = r.plant AND w.line = r.line AND w.device = r.device AND status = 'open') > 0 GROUP BY 1

-- risk/having
SELECT model, avg(value) FROM readings r JOIN equipment e USING (plant, line, device) WHERE r.plant = 'p01' AND r.line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' AND device IN (SELECT device FROM work_orders WHERE plant = 'p01' AND line = 'l3' GROUP BY device HAVING bool_or(status = 'open')) GROUP BY 1

-- risk/not_exists
SELECT model, avg(value) FROM readings r JOIN equipment e USING (plant, line, device) WHERE r.plant = 'p01' AND r.line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' AND NOT EXISTS (SELECT 1 FROM work_orders w WHERE w.plant = r.plant AND w.line = r.line AND w.device = r.device AND status = 'open') GROUP BY 1

-- risk/not_in
SELECT model, avg(value) FROM readings r JOIN equipment e USING (plant, line, device) WHERE r.plant = 'p01' AND r.line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' AND device NOT IN (SELECT device FROM work_orders WHERE plant = 'p01' AND line = 'l3' AND status = 'open') GROUP BY 1

-- risk/not_in_row
SELECT model, avg(value) FROM readings r JOIN equipment e USING (plant, line, device) WHERE r.plant = 'p01' AND r.line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' AND (plant, line, device) NOT IN (SELECT plant, line, device FROM work_orders WHERE status = 'open') GROUP BY 1

-- risk/left_null
SELECT model, avg(value) FROM readings r JOIN equipment e USING (plant, line, device) LEFT JOIN work_orders w ON w.plant = r.plant AND w.line = r.line AND w.device = r.device AND status = 'open' WHERE r.plant = 'p01' AND r.line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' AND w.id IS NULL GROUP BY 1

-- risk/flag
SELECT model, EXISTS (SELECT 1 FROM work_orders w WHERE w.plant = r.plant AND w.line = r.line AND w.device = r.device AND status = 'open'), avg(value) FROM readings r JOIN equipment e USING (plant, line, device) WHERE r.plant = 'p01' AND r.line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1, 2

-- risk/filter_exists
SELECT model, avg(value), avg(value) FILTER (WHERE EXISTS (SELECT 1 FROM work_orders w WHERE w.plant = r.plant AND w.line = r.line AND w.device = r.device AND status = 'open')) FROM readings r JOIN equipment e USING (plant, line, device) WHERE r.plant = 'p01' AND r.line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- risk/any_array
SELECT model, avg(value) FROM readings r JOIN equipment e USING (plant, line, device) WHERE r.plant = 'p01' AND r.line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' AND device = ANY (ARRAY(SELECT device FROM work_orders WHERE plant = 'p01' AND line = 'l3' AND status = 'open')) GROUP BY 1

-- risk/lateral
SELECT model, avg(value) FROM readings r JOIN equipment e USING (plant, line, device) JOIN LATERAL (SELECT 1 FROM work_orders w WHERE w.plant = r.plant AND w.line = r.line AND w.device = r.device AND status = 'open' LIMIT 1) w ON true WHERE r.plant = 'p01' AND r.line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- risk/in_correlated
SELECT model, avg(value) FROM readings r JOIN equipment e USING (plant, line, device) WHERE r.plant = 'p01' AND r.line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' AND r.device IN (SELECT device FROM work_orders w WHERE w.plant = r.plant AND w.line = r.line AND status = 'open') GROUP BY 1

-- risk/in_untied
SELECT model, avg(value) FROM readings r JOIN equipment e USING (plant, line, device) WHERE r.plant = 'p01' AND r.line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' AND r.device IN (SELECT device FROM work_orders w WHERE status = 'open' AND priority > 1) GROUP BY 1

-- risk/exists_true
SELECT model, avg(value) FROM readings r JOIN equipment e USING (plant, line, device) WHERE r.plant = 'p01' AND r.line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' AND EXISTS (SELECT 1 FROM work_orders w WHERE w.plant = r.plant AND w.line = r.line AND w.device = r.device AND status = 'open') = true GROUP BY 1

-- risk/newest_order
SELECT e.device, w.id FROM equipment e LEFT JOIN (SELECT DISTINCT ON (plant, line, device) * FROM work_orders ORDER BY plant, line, device, opened_at DESC) w USING (plant, line, device) WHERE plant = 'p01' AND line = 'l3'

-- cell/like
SELECT device, model, avg(value) m, stddev(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' AND device LIKE 'd070%' GROUP BY 1, 2 ORDER BY m DESC, 1 LIMIT 10

-- cell/starts
SELECT device, model, avg(value) m, stddev(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' AND starts_with(device, 'd070') GROUP BY 1, 2 ORDER BY m DESC, 1 LIMIT 10

-- cell/regex
SELECT device, model, avg(value) m, stddev(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' AND device ~ '^d070' GROUP BY 1, 2 ORDER BY m DESC, 1 LIMIT 10

-- cell/in50
SELECT device, model, avg(value) m, stddev(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' AND device IN ('d0700', 'd0701', 'd0702', 'd0703', 'd0704', 'd0705', 'd0706', 'd0707', 'd0708', 'd0709', 'd0710', 'd0711', 'd0712', 'd0713', 'd0714', 'd0715', 'd0716', 'd0717', 'd0718', 'd0719', 'd0720', 'd0721', 'd0722', 'd0723', 'd0724', 'd0725', 'd0726', 'd0727', 'd0728', 'd0729', 'd0730', 'd0731', 'd0732', 'd0733', 'd0734', 'd0735', 'd0736', 'd0737', 'd0738', 'd0739', 'd0740', 'd0741', 'd0742', 'd0743', 'd0744', 'd0745', 'd0746', 'd0747', 'd0748', 'd0749') GROUP BY 1, 2 ORDER BY m DESC, 1 LIMIT 10

-- cell/in50_spread
SELECT device, model, avg(value) m, stddev(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' AND device IN ('d0000', 'd0030', 'd0060', 'd0090', 'd0120', 'd0150', 'd0180', 'd0210', 'd0240', 'd0270', 'd0300', 'd0330', 'd0360', 'd0390', 'd0420', 'd0450', 'd0480', 'd0510', 'd0540', 'd0570', 'd0600', 'd0630', 'd0660', 'd0690', 'd0720', 'd0750', 'd0780', 'd0810', 'd0840', 'd0870', 'd0900', 'd0930', 'd0960', 'd0990', 'd1020', 'd1050', 'd1080', 'd1110', 'd1140', 'd1170', 'd1200', 'd1230', 'd1260', 'd1290', 'd1320', 'd1350', 'd1380', 'd1410', 'd1440', 'd1470') GROUP BY 1, 2 ORDER BY m DESC, 1 LIMIT 10

-- cell/ors
SELECT device, model, avg(value) m, stddev(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' AND (device = 'd0700' OR device = 'd0701' OR device = 'd0702' OR device = 'd0703' OR device = 'd0704' OR device = 'd0705' OR device = 'd0706' OR device = 'd0707' OR device = 'd0708' OR device = 'd0709') GROUP BY 1, 2 ORDER BY m DESC, 1 LIMIT 10

-- cell/rows
SELECT device, model, avg(value) m, stddev(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' AND (plant, line, device) IN (('p01', 'l3', 'd0700'), ('p01', 'l3', 'd0900')) GROUP BY 1, 2 ORDER BY m DESC, 1 LIMIT 10

-- cell/unnest
SELECT device, model, avg(value) m, stddev(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' AND device IN (SELECT unnest(ARRAY['d0700', 'd0701'])) GROUP BY 1, 2 ORDER BY m DESC, 1 LIMIT 10

-- cell/values
SELECT device, avg(value) FROM readings JOIN (VALUES ('p01', 'l3', 'd0700'), ('p01', 'l3', 'd0701')) v (plant, line, device) USING (plant, line, device) WHERE sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- cell/keyset
SELECT * FROM equipment WHERE (plant, line, device) > ('p01', 'l3', 'd0700') ORDER BY plant, line, device LIMIT 50

-- cell/page
SELECT device, (SELECT avg(value) FROM readings r WHERE r.plant = e.plant AND r.line = e.line AND r.device = e.device AND sensor = 'vibration' AND ts > now() - interval '10 minutes') FROM equipment e WHERE plant = 'p01' AND line = 'l3' ORDER BY device LIMIT 20

-- cell/page_join
SELECT device, avg(value) FROM (SELECT * FROM equipment WHERE plant = 'p01' AND line = 'l3' ORDER BY device LIMIT 20) e JOIN readings USING (plant, line, device) WHERE sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- cell/top_then_join
WITH top AS (SELECT plant, line, device, avg(value) m FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1, 2, 3 ORDER BY m DESC LIMIT 10)
SELECT device, model, m FROM top JOIN equipment USING (plant, line, device)

-- cell/top_then_trend
WITH top AS (SELECT device FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY avg(value) DESC LIMIT 5)
SELECT time_bucket('1 minute', ts), device, avg(value) FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' AND device IN (SELECT device FROM top) GROUP BY 1, 2

-- cell/top_then_scalar
SELECT device, m, (SELECT count(*) FROM work_orders w WHERE w.plant = t.plant AND w.line = t.line AND w.device = t.device) FROM (SELECT plant, line, device, avg(value) m FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1, 2, 3 ORDER BY m DESC LIMIT 10) t

-- cell/top_per_model
SELECT * FROM (SELECT model, device, avg(value), row_number() OVER (PARTITION BY model ORDER BY avg(value) DESC) n FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1, 2) t WHERE n <= 3

-- device/row_number
SELECT sensor, ts, value FROM (SELECT *, row_number() OVER (PARTITION BY sensor ORDER BY ts DESC) n FROM readings WHERE plant = 'p01' AND line = 'l3' AND device = 'd0700') t WHERE n = 1

-- device/dense_rank
SELECT sensor, ts, value FROM (SELECT *, dense_rank() OVER (PARTITION BY sensor ORDER BY ts DESC) n FROM readings WHERE plant = 'p01' AND line = 'l3' AND device = 'd0700') t WHERE n = 1

-- device/max_join
SELECT r.sensor, r.ts, value FROM readings r JOIN (SELECT sensor, max(ts) ts FROM readings WHERE plant = 'p01' AND line = 'l3' AND device = 'd0700' GROUP BY 1) m USING (sensor, ts) WHERE plant = 'p01' AND line = 'l3' AND device = 'd0700'

-- device/max_in
SELECT sensor, ts, value FROM readings WHERE plant = 'p01' AND line = 'l3' AND device = 'd0700' AND (sensor, ts) IN (SELECT sensor, max(ts) FROM readings WHERE plant = 'p01' AND line = 'l3' AND device = 'd0700' GROUP BY 1)

-- device/max_sub
SELECT sensor, ts, value FROM readings r WHERE plant = 'p01' AND line = 'l3' AND device = 'd0700' AND ts = (SELECT max(ts) FROM readings n WHERE n.plant = r.plant AND n.line = r.line AND n.device = r.device AND n.sensor = r.sensor)

-- device/not_exists
SELECT sensor, ts, value FROM readings r WHERE plant = 'p01' AND line = 'l3' AND device = 'd0700' AND ts > now() - interval '10 minutes' AND NOT EXISTS (SELECT FROM readings n WHERE n.plant = r.plant AND n.line = r.line AND n.device = r.device AND n.sensor = r.sensor AND n.ts > r.ts)

-- device/array_agg
SELECT sensor, max(ts), (array_agg(value ORDER BY ts DESC))[1] FROM readings WHERE plant = 'p01' AND line = 'l3' AND device = 'd0700' GROUP BY 1

-- device/first_value
SELECT DISTINCT sensor, first_value(value) OVER (PARTITION BY sensor ORDER BY ts DESC) FROM readings WHERE plant = 'p01' AND line = 'l3' AND device = 'd0700'

-- device/last
SELECT sensor, last(value, ts), max(ts) FROM readings WHERE plant = 'p01' AND line = 'l3' AND device = 'd0700' GROUP BY 1

-- device/limit1
SELECT ts, value FROM readings WHERE plant = 'p01' AND line = 'l3' AND device = 'd0700' AND sensor = 'vibration' ORDER BY ts DESC LIMIT 1

-- device/limit100
SELECT * FROM (SELECT ts, value FROM readings WHERE plant = 'p01' AND line = 'l3' AND device = 'd0700' AND sensor = 'vibration' ORDER BY ts DESC LIMIT 100) t ORDER BY ts

-- device/limit_epoch
SELECT extract(epoch FROM ts) AS time, value FROM readings WHERE plant = 'p01' AND line = 'l3' AND device = 'd0700' AND sensor = 'vibration' ORDER BY 1 DESC LIMIT 1

-- device/peek
SELECT * FROM readings LIMIT 10

-- device/lateral_sensors
SELECT s, r.* FROM unnest(ARRAY['flow', 'vibration']) s, LATERAL (SELECT ts, value FROM readings WHERE plant = 'p01' AND line = 'l3' AND device = 'd0700' AND sensor = s ORDER BY ts DESC LIMIT 1) r

-- device/delta
SELECT ts, value - lag(value) OVER (ORDER BY ts) FROM readings WHERE plant = 'p01' AND line = 'l3' AND device = 'd0700' AND sensor = 'vibration' ORDER BY ts DESC LIMIT 1

-- device/corr_sub
SELECT r.sensor, e.model, count(*), avg(value), (SELECT count(*) FROM work_orders w WHERE w.plant = r.plant AND w.line = r.line AND w.device = r.device AND status = 'open') FROM readings r JOIN equipment e USING (plant, line, device) WHERE r.plant = 'p01' AND r.line = 'l3' AND r.device = 'd0700' AND ts > now() - interval '10 minutes' GROUP BY r.plant, r.line, r.device, 1, 2

-- device/joined_orders
SELECT sensor, model, avg(value), count(DISTINCT w.id) FROM readings r JOIN equipment e USING (plant, line, device) LEFT JOIN work_orders w ON w.plant = r.plant AND w.line = r.line AND w.device = r.device AND status = 'open' WHERE r.plant = 'p01' AND r.line = 'l3' AND r.device = 'd0700' AND ts > now() - interval '10 minutes' GROUP BY 1, 2

-- device/no_line
SELECT sensor, avg(value) FROM readings WHERE plant = 'p01' AND device = 'd0700' AND ts > now() - interval '10 minutes' GROUP BY 1

-- device/limits
SELECT sensor, max(value) > limit_value FROM readings JOIN equipment USING (plant, line, device) JOIN models USING (model) WHERE plant = 'p01' AND line = 'l3' AND device = 'd0700' AND ts > now() - interval '10 minutes' GROUP BY 1, limit_value

-- trend/bin
SELECT date_bin('15 seconds', ts, '2000-01-01'), avg(value), max(value) FROM readings WHERE plant = 'p01' AND line = 'l3' AND device = 'd0700' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 1

-- trend/line_bin
SELECT date_bin('15 seconds', ts, '2000-01-01'), avg(value), max(value) FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 1

-- trend/trunc
SELECT date_trunc('minute', ts), avg(value), max(value) FROM readings WHERE plant = 'p01' AND line = 'l3' AND device = 'd0700' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 1

-- trend/line_trunc
SELECT date_trunc('minute', ts), avg(value), max(value) FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 1

-- trend/grafana
SELECT floor(extract(epoch FROM ts) / 15) * 15, avg(value), max(value) FROM readings WHERE plant = 'p01' AND line = 'l3' AND device = 'd0700' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 1

-- trend/line_grafana
SELECT floor(extract(epoch FROM ts) / 15) * 15, avg(value), max(value) FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 1

-- trend/to_ts
SELECT to_timestamp(floor(extract(epoch FROM ts) / 60) * 60), avg(value), max(value) FROM readings WHERE plant = 'p01' AND line = 'l3' AND device = 'd0700' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 1

-- trend/line_to_ts
SELECT to_timestamp(floor(extract(epoch FROM ts) / 60) * 60), avg(value), max(value) FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 1

-- trend/intdiv
SELECT extract(epoch FROM ts)::bigint / 60 * 60, avg(value), max(value) FROM readings WHERE plant = 'p01' AND line = 'l3' AND device = 'd0700' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 1

-- trend/line_intdiv
SELECT extract(epoch FROM ts)::bigint / 60 * 60, avg(value), max(value) FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 1

-- trend/trunc_plus
SELECT date_trunc('hour', ts) + floor(extract(minute FROM ts) / 5) * interval '5 minutes', avg(value), max(value) FROM readings WHERE plant = 'p01' AND line = 'l3' AND device = 'd0700' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 1

-- trend/line_trunc_plus
SELECT date_trunc('hour', ts) + floor(extract(minute FROM ts) / 5) * interval '5 minutes', avg(value), max(value) FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 1

-- trend/to_char
SELECT to_char(ts, 'YYYY-MM-DD HH24:MI'), avg(value), max(value) FROM readings WHERE plant = 'p01' AND line = 'l3' AND device = 'd0700' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 1

-- trend/line_to_char
SELECT to_char(ts, 'YYYY-MM-DD HH24:MI'), avg(value), max(value) FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 1

-- trend/hour
SELECT extract(hour FROM ts), avg(value), max(value) FROM readings WHERE plant = 'p01' AND line = 'l3' AND device = 'd0700' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 1

-- trend/line_hour
SELECT extract(hour FROM ts), avg(value), max(value) FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 1

-- trend/date
SELECT ts::date, avg(value), max(value) FROM readings WHERE plant = 'p01' AND line = 'l3' AND device = 'd0700' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 1

-- trend/line_date
SELECT ts::date, avg(value), max(value) FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 1

-- trend/zoned
SELECT date_trunc('hour', ts AT TIME ZONE 'Europe/Berlin'), avg(value), max(value) FROM readings WHERE plant = 'p01' AND line = 'l3' AND device = 'd0700' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 1

-- trend/line_zoned
SELECT date_trunc('hour', ts AT TIME ZONE 'Europe/Berlin'), avg(value), max(value) FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 1

-- trend/hourly
SELECT date_trunc('hour', ts), avg(value), max(value) FROM readings WHERE plant = 'p01' AND line = 'l3' AND device = 'd0700' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 1

-- trend/line_hourly
SELECT date_trunc('hour', ts), avg(value), max(value) FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 1

-- trend/shift
SELECT CASE WHEN extract(hour FROM ts) BETWEEN 6 AND 13 THEN 'early' ELSE 'late' END, avg(value), max(value) FROM readings WHERE plant = 'p01' AND line = 'l3' AND device = 'd0700' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 1

-- trend/line_shift
SELECT CASE WHEN extract(hour FROM ts) BETWEEN 6 AND 13 THEN 'early' ELSE 'late' END, avg(value), max(value) FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 1

-- trend/series
SELECT t, avg(value) FROM generate_series(now() - interval '10 minutes', now(), '15 seconds') t LEFT JOIN readings ON plant = 'p01' AND line = 'l3' AND device = 'd0700' AND sensor = 'vibration' AND ts >= t AND ts < t + interval '15 seconds' GROUP BY 1 ORDER BY 1

-- trend/line_series
SELECT t, avg(value) FROM generate_series(now() - interval '10 minutes', now(), '1 minute') t LEFT JOIN readings ON plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts >= t AND ts < t + interval '1 minute' GROUP BY 1 ORDER BY 1

-- trend/series_eq
SELECT t, avg(value) FROM generate_series(date_trunc('minute', now()) - interval '10 minutes', now(), '1 minute') t LEFT JOIN readings ON plant = 'p01' AND line = 'l3' AND device = 'd0700' AND sensor = 'vibration' AND date_trunc('minute', ts) = t GROUP BY 1 ORDER BY 1

-- trend/by_model
SELECT time_bucket('1 minute', ts), model, avg(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1, 2 ORDER BY 1

-- trend/pivot
SELECT time_bucket('15 seconds', ts), avg(value) FILTER (WHERE sensor = 'vibration'), avg(value) FILTER (WHERE sensor = 'flow') FROM readings WHERE plant = 'p01' AND line = 'l3' AND device = 'd0700' AND ts > now() - interval '10 minutes' GROUP BY 1 ORDER BY 1

-- trend/histogram
SELECT width_bucket(value, 0, 1, 20), count(*) FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- trend/histogram_floor
SELECT floor(value * 10) / 10, count(*) FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- trend/moving_range
SELECT ts, avg(value) OVER (ORDER BY ts RANGE interval '5 minutes' PRECEDING) FROM readings WHERE plant = 'p01' AND line = 'l3' AND device = 'd0700' AND sensor = 'vibration' AND ts > now() - interval '1 hour'

-- last/row_number
SELECT device, value FROM (SELECT *, row_number() OVER (PARTITION BY device ORDER BY ts DESC) n FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration') t WHERE n = 1

-- last/joined
SELECT DISTINCT ON (device) device, model, value FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' ORDER BY device, ts DESC

-- last/in
SELECT device, value FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND (device, ts) IN (SELECT device, max(ts) FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' GROUP BY 1)

-- last/max_window
SELECT device, value FROM (SELECT *, max(ts) OVER (PARTITION BY device) m FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes') t WHERE ts = m

-- last/array_agg
SELECT device, (array_agg(value ORDER BY ts DESC))[1] FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- last/left_null
SELECT r.device, r.value FROM readings r LEFT JOIN readings n ON n.plant = r.plant AND n.line = r.line AND n.device = r.device AND n.sensor = r.sensor AND n.ts > r.ts WHERE r.plant = 'p01' AND r.line = 'l3' AND r.sensor = 'vibration' AND r.ts > now() - interval '1 minute' AND n.ts IS NULL

-- last/newest
SELECT * FROM readings WHERE plant = 'p01' AND line = 'l3' ORDER BY ts DESC LIMIT 20

-- last/peak_time
SELECT DISTINCT ON (device) device, ts, value FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' ORDER BY device, value DESC

-- last/peak
SELECT device, ts, value FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' AND value = (SELECT max(value) FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes')

-- last/stale
SELECT device FROM equipment e WHERE plant = 'p01' AND line = 'l3' AND NOT EXISTS (SELECT FROM readings r WHERE r.plant = e.plant AND r.line = e.line AND r.device = e.device AND ts > now() - interval '10 minutes')

-- last/stale_left
SELECT e.device FROM equipment e LEFT JOIN readings r ON r.plant = e.plant AND r.line = e.line AND r.device = e.device AND ts > now() - interval '10 minutes' WHERE e.plant = 'p01' AND e.line = 'l3' AND r.ts IS NULL

-- last/stale_not_in
SELECT device FROM equipment WHERE plant = 'p01' AND line = 'l3' AND device NOT IN (SELECT device FROM readings WHERE plant = 'p01' AND line = 'l3' AND ts > now() - interval '10 minutes')

-- last/stale_except
SELECT device FROM equipment WHERE plant = 'p01' AND line = 'l3' EXCEPT SELECT device FROM readings WHERE plant = 'p01' AND line = 'l3' AND ts > now() - interval '10 minutes'

-- last/breached
SELECT DISTINCT device FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' AND value > 0.99

-- last/breached_having
SELECT device FROM readings JOIN equipment USING (plant, line, device) JOIN models USING (model) WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1, limit_value HAVING max(value) > limit_value

-- last/zscore
WITH s AS (SELECT plant, line, device, avg(value) m, stddev(value) s FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1, 2, 3)
SELECT device, ts, value FROM readings JOIN s USING (plant, line, device) WHERE sensor = 'vibration' AND ts > now() - interval '10 minutes' AND abs(value - m) > 3 * s

-- last/zscore_window
SELECT device, ts FROM (SELECT *, avg(value) OVER w m, stddev(value) OVER w s FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' WINDOW w AS (PARTITION BY device)) t WHERE abs(value - m) > 3 * s

-- last/compare_hour
SELECT a.device, avg(a.value), max(b.m) FROM readings a JOIN (SELECT plant, line, device, avg(value) m FROM readings WHERE sensor = 'vibration' AND ts BETWEEN now() - interval '14 minutes' AND now() - interval '10 minutes' GROUP BY 1, 2, 3) b USING (plant, line, device) WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- last/self_join
SELECT device, avg(a.value), avg(b.value) FROM readings a JOIN readings b USING (plant, line, device) WHERE plant = 'p01' AND line = 'l3' AND a.sensor = 'vibration' AND b.sensor = 'flow' AND a.ts > now() - interval '10 minutes' AND b.ts > now() - interval '10 minutes' GROUP BY 1

-- last/in_state
WITH s AS (SELECT device, value, ts, coalesce(lead(ts) OVER (PARTITION BY device ORDER BY ts), now()) AS until FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes')
SELECT device, sum(until - ts) FILTER (WHERE value > 0.5) FROM s GROUP BY 1

-- last/asof
SELECT r.ts, r.value, f.value FROM readings r, LATERAL (SELECT value FROM readings f WHERE f.plant = r.plant AND f.line = r.line AND f.device = r.device AND sensor = 'flow' AND f.ts <= r.ts ORDER BY ts DESC LIMIT 1) f WHERE plant = 'p01' AND line = 'l3' AND device = 'd0700' AND sensor = 'vibration' AND ts > now() - interval '10 minutes'

-- last/sessions
SELECT device, count(*) FROM (SELECT device, time_bucket('5 minutes', ts) FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1, 2 HAVING avg(value) > 0.5) t GROUP BY 1

-- plant/model
SELECT line, avg(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND model IN ('model-3', 'model-4') AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- plant/top
SELECT line, device, avg(value) FROM readings WHERE plant = 'p01' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 10

-- plant/per_line_subquery
SELECT line, avg(value), (SELECT count(*) FROM work_orders w WHERE w.plant = 'p01' AND w.line = r.line AND status = 'open') FROM readings r WHERE plant = 'p01' AND sensor = 'vibration' AND ts > now() - interval '10 minutes' GROUP BY 1

-- plant/devices
SELECT line, count(DISTINCT device), count(DISTINCT sensor) FROM readings WHERE plant = 'p01' AND ts > now() - interval '10 minutes' GROUP BY 1

-- plant/orders
SELECT w.*, model FROM work_orders w JOIN equipment USING (plant, line, device) WHERE plant = 'p01' AND status = 'open' ORDER BY priority, opened_at DESC LIMIT 20

-- plant/count
SELECT count(*) FROM equipment

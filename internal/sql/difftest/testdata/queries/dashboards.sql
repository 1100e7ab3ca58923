-- The queries of the veltra workload.
SELECT r.sensor, e.model, count(*) AS n, avg(r.value) AS mean, max(r.value) AS peak,
    (SELECT count(*) FROM work_orders w WHERE w.plant = 'p01' AND w.line = 'l1' AND w.device = 'd01' AND w.status = 'open') AS open_orders
  FROM readings r JOIN equipment e USING (plant, line, device)
  WHERE r.plant = 'p01' AND r.line = 'l1' AND r.device = 'd01' AND r.ts > timestamptz '2024-04-02Z' - interval '30 hours'
  GROUP BY r.sensor, e.model ORDER BY r.sensor
SELECT r.device, e.model, count(*) AS n, avg(r.value) AS mean, stddev_samp(r.value) AS spread
  FROM readings r JOIN equipment e USING (plant, line, device)
  WHERE r.plant = 'p01' AND r.line = 'l1' AND r.device BETWEEN 'D9' AND 'd02' AND r.sensor = 'vibration' AND r.ts > '2024-03-31Z'
  GROUP BY r.device, e.model ORDER BY mean DESC, r.device LIMIT 10
WITH vibration AS (
    SELECT plant, line, device, sum(value) AS total, count(*) AS n FROM readings
    WHERE plant = 'p01' AND sensor = 'vibration' AND ts > '2024-03-31Z' GROUP BY plant, line, device
  ), orders AS (
    SELECT plant, line, device, count(*) AS n FROM work_orders WHERE plant = 'p01' AND status = 'open' GROUP BY plant, line, device)
  SELECT line, e.model, sum(v.n) AS n, sum(v.total) / sum(v.n) AS avg_vibration, coalesce(sum(o.n), 0) AS open_orders
  FROM vibration v JOIN equipment e USING (plant, line, device) LEFT JOIN orders o USING (plant, line, device)
  GROUP BY line, e.model ORDER BY line, e.model
SELECT r.line, e.model, count(*) AS n, avg(r.value) AS avg_vibration
  FROM readings r JOIN equipment e ON e.plant = r.plant AND e.line = r.line AND e.device = r.device
  WHERE r.plant = 'p01' AND r.line = 'l1' AND r.sensor = 'vibration' AND r.ts > '2024-03-31Z'
    AND EXISTS (SELECT 1 FROM work_orders w WHERE w.plant = r.plant AND w.line = r.line AND w.device = r.device AND w.status = 'open')
  GROUP BY r.line, e.model ORDER BY r.line, e.model

-- What Grafana's macros expand to.
SELECT floor(extract(epoch from ts)/300)*300 AS "time", avg(value) FROM readings
  WHERE ts BETWEEN '2024-03-30T10:00:00.123Z' AND '2024-03-30T16:10:00Z' AND device IN ('d01','d02') AND sensor = 'vibration' GROUP BY 1 ORDER BY 1
SELECT floor(extract(epoch from ts)/0.2)*0.2 AS "time", count(*) FROM readings WHERE ts BETWEEN '2024-03-30T00:00:00Z' AND '2024-03-30T01:00:00Z' GROUP BY 1 ORDER BY 1
SELECT floor(extract(epoch from ts)/2.592e+06)*2.592e+06 AS "time", sensor AS metric, max(value) FROM readings GROUP BY 1, 2 ORDER BY 1, 2
SELECT time_bucket('300.000s',ts) AS "time", min(value) FROM readings WHERE ts BETWEEN '2024-03-30T10:00:00Z' AND '2024-03-30T12:00:00Z' GROUP BY 1 ORDER BY 1
SELECT extract(epoch from ts) as "time", value FROM readings WHERE plant = 'p01' AND line = 'l1' AND device = 'd01' AND sensor = 'parts' ORDER BY 1
SELECT count(*) FROM readings WHERE extract(epoch from ts) >= 1711792800 AND extract(epoch from ts) <= 1711796400
SELECT count(*) FROM readings WHERE device IN ()

-- The catalogs.
SELECT table_name, table_type FROM information_schema.tables WHERE table_schema = 'public' AND table_name NOT LIKE '%rejected%' AND table_name NOT LIKE 'text%'
SELECT column_name::text, ordinal_position::int, column_default::text, is_nullable::text, data_type::text, character_maximum_length::int, numeric_precision::int, numeric_scale::int, datetime_precision::int, udt_name::text
  FROM information_schema.columns WHERE table_name IN ('models', 'open_orders', 'work_orders')
SELECT k.column_name::text FROM information_schema.table_constraints c JOIN information_schema.key_column_usage k USING (constraint_name)
  WHERE c.table_name = 'work_orders' AND c.constraint_type = 'PRIMARY KEY' ORDER BY k.ordinal_position
SELECT attname, format_type(atttypid, atttypmod), atttypmod, attnotnull, attlen FROM pg_attribute WHERE attrelid = 'models'::regclass AND attnum > 0 ORDER BY attnum
SELECT a.attname FROM pg_index i JOIN pg_attribute a ON a.attrelid = i.indrelid AND a.attnum = ANY(i.indkey) WHERE i.indrelid = 'public.batches'::regclass AND i.indisprimary
SELECT conname, pg_get_constraintdef(oid), conkey FROM pg_constraint WHERE conrelid = 'readings'::regclass
SELECT indexname, indexdef FROM pg_indexes WHERE tablename = 'equipment'
SELECT oid, typname, typlen, typcategory, typarray, typelem FROM pg_type WHERE typname IN ('int8', '_text', 'timestamptz', 'numeric')
SELECT 'int'::regtype::text, 701::regtype::text, 'timestamptz'::regtype::oid, to_regclass('nowhere')::text, to_regclass('Models')::text, current_schema(), current_schemas(true)
SELECT 'nowhere'::regclass
SELECT current_setting('standard_conforming_strings'), current_setting('no.such', true), current_user
SELECT current_setting('no_such')

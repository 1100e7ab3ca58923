SELECT count(*) FROM readings WHERE plant = $1 AND line = $2 AND device BETWEEN $3 AND $4 AND ts > $5 AND value < $6 -- with p01|l1|d01|d02|2024-03-31 10:00+02|7.5
SELECT count(*) FROM readings WHERE plant = $1 AND line = $2 AND device BETWEEN $3 AND $4 AND ts > $5 AND value < $6 -- with p01|l1|d02|d01|-infinity|NaN
SELECT count(*) FROM readings WHERE plant = $1 AND ts > $2 -- with NULL|2024-03-31
SELECT count(*) FROM readings WHERE plant = $1 AND ts > $2 -- with p01|NULL
SELECT count(*) FROM readings WHERE plant = $1 AND ts > $2 -- with p01|soon
SELECT count(*) FROM readings WHERE plant = $1 AND line = ANY($2) AND sensor = ANY($3) -- with p01|{l2,NULL,l1,l2}|{parts,none}
SELECT count(*) FROM readings WHERE plant = ANY($1) OR device <> ALL($2) -- with {}|NULL
SELECT count(*) FROM readings WHERE plant IN ($1, $2, $1) AND device LIKE $3 AND sensor ~ $4 -- with p02|p01|d0%|^v
SELECT count(*) FROM readings WHERE ($1::text IS NULL OR sensor = $1) AND ($2 = '' OR plant = $2) -- with NULL|p02
SELECT count(*) FROM readings WHERE (plant, line, device) > ($1, $2, $3) -- with p01|l10|d01
SELECT count(*) FROM readings WHERE ts >= $1::timestamptz - $2::interval AND ts < $1 -- with 2024-04-01|90 minutes
SELECT count(*) FROM readings WHERE ts > now() - $1 -- with 2024-04-01
SELECT count(*) FROM readings WHERE ts > timestamptz '2024-04-01' + $1 * interval '1 minute' -- with 90.5
SELECT count(*) FROM readings WHERE ts > to_timestamp($1) AND ts < $2::date + make_interval(hours => $3) -- with 1711792800|2024-03-31|5
SELECT time_bucket($1, ts), avg(value) FROM readings WHERE sensor = $2 GROUP BY 1 -- with 5 hours|vibration
SELECT time_bucket($1, ts), avg(value) FROM readings WHERE sensor = $2 GROUP BY 1 -- with 1 month|vibration
SELECT time_bucket($1, ts), avg(value) FROM readings WHERE sensor = $2 GROUP BY 1 -- with NULL|vibration
SELECT time_bucket($1, ts, $2), count(*) FROM readings GROUP BY time_bucket($1, ts, $2) -- with 1 day|Europe/Berlin
SELECT date_trunc($1, ts), count(*) FROM readings GROUP BY date_trunc($2, ts) -- with day|day
SELECT floor(extract(epoch FROM ts) / $1) * $2, count(*) FROM readings GROUP BY 1 -- with 86400|1000
SELECT floor(extract(epoch FROM ts) / $1) * $1, count(*) FROM readings GROUP BY 1 -- with -86400
SELECT floor(extract(epoch FROM ts) / $1) * $1, count(*) FROM readings GROUP BY 1 -- with 0
SELECT percentile_cont($1::float8) WITHIN GROUP (ORDER BY value), count(*) FILTER (WHERE value > $2) FROM readings HAVING count(*) > $3 -- with 0.9|5|1
SELECT id, lag(priority, $1) OVER w, sum(priority) OVER (w ROWS $2 PRECEDING), ntile($3) OVER w FROM work_orders WINDOW w AS (ORDER BY id) -- with 2|1|5
SELECT id FROM work_orders ORDER BY id LIMIT $1 OFFSET $2 -- with 3|2
SELECT ts FROM readings ORDER BY ts DESC LIMIT $1 OFFSET $2 -- with NULL|4000
SELECT $1, $2 + 1, $3 || 'x', coalesce($4, 1.5), CASE WHEN $5 THEN $6 ELSE now()::date - now()::date END, ARRAY[$7, 1::int8], - $8::int2 -- with a|2|b|NULL|yes|4|5|6
SELECT * FROM unnest($1::text[]) u (device) JOIN equipment USING (device), generate_series(1, $2) -- with {d01,zz}|2
SELECT * FROM (VALUES ($1, $2::float8), ('b', $3)) v -- with a|1|2
SELECT $1 UNION ALL SELECT rated FROM models -- with 1.5
SELECT $2::int -- with 1|2
SELECT $1 + $2 -- with 1|2
SELECT 1 FROM readings WHERE plant = $1 AND value = $1 -- with 1

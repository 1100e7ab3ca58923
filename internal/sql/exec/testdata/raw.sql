-- rms
SELECT sqrt(avg(value * value)), max(abs(value)) FROM {readings}

-- filter
SELECT count(*) FILTER (WHERE value > 52) FROM {readings}

-- percentile
SELECT percentile_cont(0.9) WITHIN GROUP (ORDER BY value) FROM {readings}

-- histogram
SELECT floor(value), count(*) FROM {readings} GROUP BY 1 ORDER BY 1

-- moment
SELECT sum(power(value - 50, 3)) FROM {readings}

-- fit
SELECT regr_slope(value, extract(epoch FROM ts)) FROM {readings}

-- lag
SELECT max(abs(step)) FROM (SELECT value - lag(value) OVER (PARTITION BY device ORDER BY ts) AS step FROM {readings}) s

-- rms about a set point
SELECT sqrt(avg((value - 50) * (value - 50))), avg(abs(value - 50)) FROM {readings}

-- rms by device
SELECT device, sqrt(sum(value * value) / count(*)) FROM {readings} GROUP BY 1 ORDER BY 1

-- rms by second
SELECT max(rms) FROM (SELECT sqrt(avg(power(value - 50, 2))) AS rms FROM {readings} GROUP BY device, time_bucket(interval '1 second', ts)) s

-- bands
SELECT count(*) FILTER (WHERE value < 48), count(*) FILTER (WHERE value BETWEEN 48 AND 52), avg(value) FILTER (WHERE value > 52) FROM {readings}

-- outside a band
SELECT count(*), avg(value) FROM {readings} WHERE abs(value - 50) > 2

-- either side
SELECT count(*) FILTER (WHERE value < 48 OR value > 52) FROM {readings}

-- case
SELECT sum(CASE WHEN value > 52 THEN value - 52 WHEN value < 48 THEN 48 - value ELSE 0 END) FROM {readings}

-- excess
SELECT sum(greatest(value - 51, 0)) FROM {readings}

-- three percentiles
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY value), percentile_cont(0.95) WITHIN GROUP (ORDER BY value), percentile_disc(0.99) WITHIN GROUP (ORDER BY value) FROM {readings}

-- median by minute
SELECT max(m) FROM (SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY value) AS m FROM {readings} GROUP BY device, date_trunc('minute', ts)) s

-- fine histogram
SELECT floor(value * 10)::int, count(*) FROM {readings} GROUP BY 1 ORDER BY 1

-- heat map
SELECT max(n) FROM (SELECT count(*) AS n FROM {readings} GROUP BY time_bucket(interval '1 minute', ts), floor(value / 2)) s

-- distinct
SELECT count(DISTINCT value) FROM {readings}

-- kurtosis
SELECT avg(power(value - 50, 4)) / power(avg(power(value - 50, 2)), 2), stddev(abs(value - 50)) FROM {readings}

-- logarithm
SELECT exp(avg(ln(value))) FROM {readings}

-- fit by device
SELECT device, regr_slope(value, extract(epoch FROM ts - timestamptz '2026-01-01 00:00:00+00')), corr(value, extract(epoch FROM ts) - 1767225600) FROM {readings} GROUP BY 1 ORDER BY 1

-- farthest
SELECT abs(value - 50) FROM {readings} ORDER BY 1 DESC LIMIT 10

-- rate
SELECT max(rate) FROM (SELECT (value - lag(value) OVER w) / extract(epoch FROM ts - lag(ts) OVER w) AS rate FROM {readings} WINDOW w AS (PARTITION BY device ORDER BY ts)) s

-- crossings
SELECT count(*) FROM (SELECT value, lag(value) OVER (PARTITION BY device ORDER BY ts) AS earlier FROM {readings}) s WHERE value > 52 AND earlier <= 52

-- moving mean
SELECT max(m) FROM (SELECT avg(value) OVER (PARTITION BY device ORDER BY ts ROWS BETWEEN 99 PRECEDING AND CURRENT ROW) AS m FROM {readings}) s

-- moving peak
SELECT min(m) FROM (SELECT max(value) OVER (PARTITION BY device ORDER BY ts RANGE BETWEEN interval '1 second' PRECEDING AND CURRENT ROW) AS m FROM {readings}) s

-- running sum
SELECT max(m) FROM (SELECT sum(value - 50) OVER (PARTITION BY device ORDER BY ts) AS m FROM {readings}) s

-- The cookbook's example of gap filling, in SQL that PostgreSQL can run.
WITH known AS (
  SELECT time_bucket('1 hour', ts) AS hour, avg(value) AS mean FROM readings
  WHERE plant = 'p01' AND line = 'l1' AND device = 'd01' AND sensor = 'temperature' AND ts >= now() - interval '1 day' AND ts < now()
  GROUP BY 1)
SELECT g.hour AS time, known.mean AS measured,
  (SELECT value FROM readings WHERE plant = 'p01' AND line = 'l1' AND device = 'd01' AND sensor = 'temperature' AND ts < g.hour + interval '1 hour'
   ORDER BY ts DESC LIMIT 1) AS held,
  coalesce(known.mean, before.mean + (after.mean - before.mean) * date_part('epoch', g.hour - before.hour) / date_part('epoch', after.hour - before.hour)) AS linear
FROM generate_series(now() - interval '1 day', now() - interval '1 hour', '1 hour') g (hour)
LEFT JOIN known USING (hour)
LEFT JOIN LATERAL (SELECT * FROM known k WHERE k.hour <= g.hour ORDER BY k.hour DESC LIMIT 1) before ON true
LEFT JOIN LATERAL (SELECT * FROM known k WHERE k.hour > g.hour ORDER BY k.hour LIMIT 1) after ON true
ORDER BY 1

-- A reading and its status
SELECT r.device, q.value, count(*), sum(r.value) FROM meters r
  LEFT JOIN text_readings q ON (q.plant, q.line, q.device, q.sensor, q.ts) = (r.plant, r.line, r.device, r.sensor || '.quality', r.ts) GROUP BY 1, 2 ORDER BY 1, 2

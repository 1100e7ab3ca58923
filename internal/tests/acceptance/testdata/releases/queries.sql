SELECT plant, device, sensor, count(*), min(ts), max(ts), md5(string_agg(ts || '=' || value, ',' ORDER BY ts)) FROM readings GROUP BY 1, 2, 3 ORDER BY 1, 2, 3;
SELECT time_bucket('1 day', ts), count(*), sum(value), min(value), max(value) FROM readings GROUP BY 1 ORDER BY 1;
SELECT device, md5(string_agg(ts || '=' || value, ',' ORDER BY ts)) FROM power GROUP BY 1 ORDER BY 1;
SELECT plant, line, device, sensor, ts, value, reason FROM rejected_readings ORDER BY device, ts;
SELECT plant, line, device, model FROM equipment ORDER BY 1, 2, 3;
SELECT md5(string_agg(device || id || status, ',' ORDER BY device, id)) FROM work_orders;
SELECT * FROM kinds ORDER BY 1, 2, 3, 4;
SELECT * FROM totals ORDER BY 1;

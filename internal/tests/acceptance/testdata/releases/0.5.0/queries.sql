\ir ../0.4.0/queries.sql
SELECT count(*), min(ts), max(ts), md5(string_agg(ts || '=' || value, ',' ORDER BY ts)) FROM jobs;
SELECT value, count(*), min(ts) FROM text_jobs GROUP BY 1 ORDER BY 1;
SELECT * FROM weekly ORDER BY 1, 2;
SELECT count(*) FROM kilns;

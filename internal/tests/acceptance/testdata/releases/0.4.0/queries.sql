\ir ../8c18952/queries.sql
SELECT device, count(*), min(ts), max(ts), md5(string_agg(ts || '=' || value, ',' ORDER BY ts)) FROM replays GROUP BY 1 ORDER BY 1;
SELECT time_bucket('1 day', ts), count(*), sum(value), min(value), max(value) FROM replays GROUP BY 1 ORDER BY 1;
SELECT ts, value FROM text_replays ORDER BY 1;
SELECT device, day, count, sum, min, max, first, last, round(stddev::numeric, 6), bool_or, high FROM daily ORDER BY 1, 2;
SELECT * FROM by_model ORDER BY 1, 2;
SELECT count(*), min(ts) FROM rolled;
SELECT name, table_name, retention FROM shoal.rollups ORDER BY 1;
SELECT *, words FROM notes ORDER BY 1;
SELECT body FROM first_notes ORDER BY 1;
SELECT obj_description('notes'::regclass), col_description('notes'::regclass, 2), obj_description('first_notes'::regclass);

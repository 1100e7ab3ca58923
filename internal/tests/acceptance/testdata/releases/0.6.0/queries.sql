\ir ../0.5.0/queries.sql
SELECT name, code, settings ->> 'heat' FROM recipes ORDER BY 1;
SELECT count(*), sum(id) FROM lots WHERE recipe = 'hard';
SELECT * FROM sites ORDER BY 1;
SELECT count(*), sum(value) FROM shoal.changes('flows', after => NULL);

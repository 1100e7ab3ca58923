-- True once the background work on what before.sql wrote has shown.
SELECT count(DISTINCT table_name) = 5 FROM shoal.segments WHERE table_name IN ('readings', 'text_mended', 'frozen_daily', 'text_jobs', 'frozen_weekly');

-- Input and output
SELECT '2024-03-30T10:00:00.123Z'::timestamptz, '2024-03-30 10:00+02'::timestamptz, '2016-01-01 00:00:00.5 +0000'::timestamptz, '2024-03-30 10:00:00-03:30'::timestamptz, '2024-03-30'::timestamptz
SELECT '2024-03-30 10:00 Europe/Berlin'::timestamptz, '2024-07-30 10:00 america/new_york'::timestamptz, '2024-03-30 10:00 PST'::timestamptz, '2024-03-30 10:00:00 UTC'::timestamptz, '2024-03-30 10:00 UTC+3'::timestamptz
SELECT '20240330'::date, '20240330T101112'::timestamp, '2024/03/30'::date, '3/30/2024'::date, '03-30-24'::date, 'March 30, 2024'::date, '30 Mar 2024'::date, '30-Mar-2024'::date, '2024-3-5'::date, '240330'::date
SELECT 'Sat Mar 30 10:11:12 2024'::timestamp, 'Sat, 30 Mar 2024 10:11:12 GMT'::timestamptz, '2024-03-30 12:30 AM'::timestamp, '2024-03-30 1:30pm'::timestamp, '2024-03-30 10:00+05'::timestamp
SELECT '2024-03-30 24:00:00'::timestamp, '2024-03-30 23:59:60'::timestamp, '2024-03-30 10:00:00.1234567'::timestamp, '2024-03-30 23:59:59.9999999'::timestamp, '2024-03-30 10:00Z'::date
SELECT 'infinity'::timestamptz, '-infinity'::timestamp, 'infinity'::date, 'epoch'::timestamptz, '0001-01-01'::date, '0044-03-15 BC'::date, '0044-03-15 12:00 BC'::timestamptz, '12024-01-01'::timestamp, '1969-12-31 23:59:59.5'::timestamp
SELECT '10:11'::time, '10:11:12.5'::time, '24:00'::time, '1:02 pm'::time, '101112'::time, '2024-03-30 10:11+02'::time
SELECT '2024-02-30'::date
SELECT '2024-13-01'::timestamptz
SELECT '30/03/2024'::date
SELECT '2024-03-30 25:00'::timestamp
SELECT '2024-03-30 10:61'::timestamp
SELECT '2024-03-30 10:00+16'::timestamptz
SELECT '2024-03-30 10:00 Mars/Olympus'::timestamptz
SELECT '2024-03'::date
SELECT '0000-01-01'::date
SELECT 'soon'::timestamptz
SELECT ''::timestamptz
SELECT '1711792800'::timestamptz
SELECT '999999-01-01'::timestamp
SELECT 'now'::timestamptz = now(), 'today'::date = current_date, 'tomorrow'::date - 'yesterday'::date, current_timestamp = now(), localtimestamp = now()::timestamp
SELECT '2024-03-30 10:00:00.567'::timestamp(0), '2024-03-30 10:00:00.567Z'::timestamptz(2), '10:00:00.5'::time(0), '1.567 s'::interval(1)

SELECT '10 mins'::interval, '24 hours'::interval, '300.000s'::interval, '1h30m'::interval, '1 day 02:03:04.5'::interval, '1 year 2 mons -3 days'::interval, '0'::interval, '90'::interval, '1 Week'::interval
SELECT '1.5 years'::interval, '1.5 months'::interval, '1.5 weeks'::interval, '0.1 days'::interval, '-1.5 hours'::interval, '200ms'::interval, '5 us'::interval, '.5 min'::interval, '2 decades 1 century'::interval
SELECT '-1 day +02:00'::interval, '-1 02:00:00'::interval, '@ 1 day 2 hours ago'::interval, '1-2'::interval, '100:00:00'::interval, '-00:00:01'::interval, '1:30.5'::interval, '-1 mon 1 day -1 s'::interval, '1 day, 2 hours'::interval
SELECT 'P1Y2M3DT4H5M6.5S'::interval, 'PT15M'::interval, 'P2W'::interval, 'P-1DT1H'::interval, 'PT0S'::interval
SELECT interval '5' minute, interval '2' day, interval '1' year, interval '1 day 02:03:04' hour, interval '10' second, interval '1 2:03' day TO minute
SELECT '1 fortnight'::interval
SELECT '1 day 1 day'::interval
SELECT ''::interval
SELECT '9999999999 days'::interval
SELECT '10:70'::interval

-- Arithmetic
SELECT date '2024-01-31' + 30, date '2024-03-01' - 1, date '2024-03-01' - date '2023-03-01', date '2024-01-31' + interval '1 mon', date '2024-01-31' + time '10:00', 1 + date '2024-12-31', date '2024-03-31' - interval '1 mon 1 h'
SELECT timestamp '2024-02-29' + interval '1 year', timestamp '2024-03-31 10:00' - interval '1 mon 1 day', interval '1 h' + timestamptz '2024-03-30Z', timestamptz '2024-03-30Z' + '1 day', timestamptz '2024-03-30Z' - '2024-03-01'
SELECT timestamp '2024-03-01' - timestamp '2024-03-30 10:00', time '01:00' - interval '2 h', time '23:00' + interval '1 day 2 h', time '01:00' - time '02:30', 'infinity'::timestamp + interval '1 day'
SELECT interval '1 mon 1 day 1 h' * 2.5, 0.3 * interval '1 mon', interval '1 mon' / 7, interval '1 day' / 3, - interval '1 day -1 h', interval '1 day' - interval '1 h', interval '1 s' * 1e-7, interval '-5 days' / 4
SELECT interval '1 day' = interval '24 h', interval '1 mon' > interval '29 days', interval '-1 day 25 h' > '0', date '2024-03-30' = timestamptz '2024-03-30Z', date '2024-03-30' < timestamp '2024-03-30 00:01'
SELECT justify_hours('-50 h'), justify_days('65 days'), justify_interval('1 mon -1 h'), justify_hours('1 day -1 h'), justify_interval('-1 mon 45 days 30 h'), justify_days('1 mon -5 days')
SELECT age(timestamp '2024-03-30 10:00', '1990-12-31 12:00'), age(timestamptz '2023-01-31Z', '2024-03-01 06:00Z'), age(timestamp '2024-03-01', '2024-01-31'), age(timestamp '2024-01-01', '2024-01-01')
SELECT interval '1 day' / 0
SELECT 'infinity'::timestamp - timestamp '2024-01-01'
SELECT timestamp '2024-01-01' + interval '300000 years'
SELECT timestamp '2024-01-01' + 1
SELECT date '2024-01-01' + '1'
SELECT timestamptz '2024-03-30 23:30Z'::date, timestamp '2024-03-30 23:30'::time, date '2024-03-30'::timestamptz, time '01:30'::interval, interval '-1 h'::time, timestamp '1969-12-31 23:00'::date
SELECT (date '2024-01-01', date '2024-02-01') OVERLAPS (date '2024-02-01', date '2024-03-01'), (time '10:00', time '08:00') OVERLAPS (time '09:00', NULL::time), (time '08:00', time '08:00') OVERLAPS (time '08:00', time '09:00'), (time '08:00', NULL::time) OVERLAPS (time '09:00', time '10:00')

-- Fields
SELECT f, extract(epoch FROM t), date_part(f, t) FROM (VALUES (timestamptz '2024-12-30 13:14:15.678901Z'), ('1969-07-20 20:17:40Z'), ('0044-03-15 BC'), ('2000-12-31Z'), ('infinity')) v (t),
  unnest('{microseconds,milliseconds,second,minute,hour,day,dow,isodow,doy,week,month,quarter,year,isoyear,decade,century,millennium,epoch,julian,timezone,timezone_hour}'::text[]) f
SELECT f, date_part(f, i) FROM (VALUES (interval '123 years 7 mons 40 days 50:14:15.5'), ('-1 day -01:30:00')) v (i), unnest('{microseconds,milliseconds,second,minute,hour,day,month,quarter,year,decade,century,epoch}'::text[]) f
SELECT extract(second FROM timestamp '2024-03-30 10:00:05.25'), extract(milliseconds FROM time '10:00:05.25'), extract(epoch FROM date '2024-03-30'), extract(epoch FROM interval '1 h'), extract(year FROM date '2024-03-30'), extract(epoch FROM time '01:00'), extract('HOUR' FROM timestamp '2024-03-30 10:00'), date_part('hour', date '2024-03-30')
SELECT extract(hour FROM date '2024-03-30')
SELECT extract(fortnight FROM timestamp '2024-03-30')
SELECT extract(dow FROM interval '1 day')
SELECT f, date_trunc(f, t), date_trunc(f, t::timestamp), date_trunc(f, t, 'Asia/Kolkata') FROM (VALUES (timestamptz '2024-12-29 21:14:15.678901Z'), ('1969-07-20 20:17:40.5Z'), ('2000-06-01Z')) v (t),
  unnest('{microseconds,milliseconds,second,minute,hour,day,week,month,quarter,year,decade,century,millennium}'::text[]) f
SELECT date_trunc('hour', interval '1 day 02:30:00'), date_trunc('year', interval '14 mons 3 days'), date_trunc('month', date '2024-03-30'), date_trunc('day', 'infinity'::timestamp)
SELECT date_trunc('fortnight', timestamp '2024-03-30')
SELECT date_trunc('day', '2024-03-30')
SELECT make_date(2024, 2, 29), make_time(10, 11, 12.5), make_timestamp(2024, 3, 30, 1, 2, 3), make_timestamptz(2024, 7, 1, 12, 0, 0, 'Europe/Berlin'), make_interval(mins => 5), make_interval(1, 2, 3, 4, secs => 1.5), make_interval()
SELECT make_date(2023, 2, 29)
SELECT to_timestamp(1711792800), to_timestamp(1711792800.123456), to_timestamp(-0.5), to_timestamp('inf'), to_timestamp(floor(1711792999.5 / 300) * 300), isfinite(date 'infinity')
SELECT to_timestamp(1e18)

-- Buckets
SELECT date_bin('15 min', timestamptz '2024-03-30 10:44Z', '2001-01-01Z'), date_bin('7 min', timestamp '1969-03-30 10:44', '2030-01-01 00:00:30'), date_bin('2 days', timestamptz '2024-03-30Z', '2024-04-01Z')
SELECT date_bin('1 mon', timestamptz '2024-03-30Z', '2001-01-01Z')
SELECT date_bin('0 s', timestamptz '2024-03-30Z', '2001-01-01Z')
SELECT w, time_bucket(w, t), time_bucket(w, t::timestamp), time_bucket(w, t, 'America/New_York'), time_bucket(w, t, interval '-6 h'), time_bucket(w, t, origin => '2020-02-01Z')
  FROM unnest('{0.2 s,7 min,1 h,1 day,1 week,1 mon,3 mons,5 mons,1 year}'::interval[]) w, (VALUES (timestamptz '2024-03-30 03:44:05.3Z'), ('1999-12-31 23:59:59Z')) v (t)
SELECT time_bucket('1 day', ts, 'Europe/Berlin') AS day, count(*), min(ts), max(ts) FROM meters GROUP BY 1 ORDER BY 1
SELECT time_bucket('8 hours', ts, 'Europe/Berlin', "offset" => '6 hours') AS shift, count(*) FROM readings GROUP BY 1 ORDER BY 1
SELECT time_bucket('1 day', ts, timezone => 'Asia/Tokyo', origin => '2024-01-01 06:00+09') AS day, count(*) FROM readings GROUP BY 1 ORDER BY 1

-- Time zones
SELECT t AT TIME ZONE 'Europe/Berlin', t AT TIME ZONE 'CET', t AT TIME ZONE 'UTC+3', t AT TIME ZONE '+02:30', t AT TIME ZONE interval '-8 h', t AT TIME ZONE 'Etc/GMT-2', t AT TIME ZONE 'utc', t AT TIME ZONE 'Australia/Lord_Howe'
  FROM (VALUES (timestamptz '2024-07-01 12:00Z'), ('1880-01-01Z'), ('2100-07-01Z')) v (t)
SELECT timestamp '2024-03-31 02:30' AT TIME ZONE 'Europe/Berlin', timestamp '2024-10-27 02:30' AT TIME ZONE 'Europe/Berlin', timestamp '2024-10-27 01:59' AT TIME ZONE 'Europe/Berlin', timestamp '2024-11-03 01:30' AT TIME ZONE 'America/New_York'
SELECT now() AT TIME ZONE 'Mars/Olympus'
SET TIME ZONE 'Europe/Berlin'; SHOW TIME ZONE; SELECT timestamptz '2024-03-30 12:00' + interval '1 day', timestamptz '2024-03-30 12:00' + interval '24 h', timestamptz '1880-01-01Z', date '2024-07-01'::timestamptz, timestamptz '2024-06-30 22:30Z'::date
SET TIME ZONE 'Europe/Berlin'; SELECT date_trunc('day', ts), count(*) FROM readings GROUP BY 1 ORDER BY 1
SET TIME ZONE 'Europe/Berlin'; SELECT date_trunc('hour', ts), extract(hour FROM min(ts)), count(*) FROM meters WHERE ts BETWEEN '2024-10-27 01:00' AND '2024-10-27 04:00' GROUP BY 1 ORDER BY 1
SET TIME ZONE 'Asia/Kolkata'; SELECT date_trunc('hour', ts), time_bucket('1 hour', ts), ts::date, ts::text, count(*) FROM readings WHERE ts < '2024-03-30 07:00' GROUP BY 1, 2, 3, 4
SET TIME ZONE 'America/New_York'; SELECT count(*) FROM readings WHERE ts >= '2024-03-31' AND ts < date '2024-04-01'
SET TIME ZONE 'Europe/Berlin'; SELECT * FROM generate_series(timestamptz '2024-03-30', '2024-04-02', '1 day')
SET TIME ZONE -7; SHOW timezone; SELECT timestamptz '2024-03-30Z'
SET timezone = 'GMT-02:00'; SHOW timezone; SELECT timestamptz '2024-03-30Z'
SET TIMEZONE TO 'utc'; SHOW timezone; SELECT 42
SET TIME ZONE 'Mars/Olympus'; SELECT 1

-- Templates
SELECT to_char(t, 'YYYY-MM-DD HH24:MI:SS.MS US FF2'), to_char(t, 'Dy, DD Mon YY HH12:MI am TZ OF'), to_char(t, 'Day|MONTH|FMDay|FMmonth|FMDDth|FMMM'), to_char(t, 'IYYY-"W"IW-ID DDD D WW W Q CC J RM SSSS TZH:TZM AD Y,YYY'), to_char(t, 'yyyy-mm-dd"T"hh24:mi P.M.')
  FROM (VALUES (timestamptz '2024-12-30 13:04:05.678901Z'), ('2021-01-03 00:00Z'), ('infinity')) v (t)
SELECT to_char(interval '1 day 26:03:04', 'DD HH24:MI:SS'), to_char(date '2024-03-30', 'DD.MM.YYYY'), to_char(timestamp '2024-03-30', ''), to_char(time '13:05', 'HH24"h"MI')
SELECT to_char(interval '1 day', 'Month')
SELECT to_timestamp('30.03.2024 10:11:12.5', 'DD.MM.YYYY HH24:MI:SS.MS'), to_timestamp('20240330101112', 'YYYYMMDDHH24MISS'), to_timestamp('Mar 5 24 12:30 AM', 'Mon DD YY HH12:MI AM'), to_timestamp('2024-03-30T10:00 -03:30', 'YYYY-MM-DD"T"HH24:MI TZH:TZM')
SELECT to_date('2024/3/5', 'YYYY-MM-DD'), to_date('05 December 2000', 'DD Month YYYY'), to_date('2024 060', 'YYYY DDD'), to_date('2024-03', 'YYYY-MM-DD')
SELECT to_date('2024-02-30', 'YYYY-MM-DD')
SELECT to_date('soon', 'YYYY')

-- Series
SELECT * FROM generate_series(1, 10, 3)
SELECT n FROM generate_series(3, 1) n
SELECT generate_series(3::int8, 1, -1), generate_series(1.0, 2, 0.25)
SELECT * FROM generate_series(9223372036854775806, 9223372036854775807)
SELECT * FROM generate_series(timestamp '2024-01-31', '2024-05-01', '1 mon')
SELECT day::date FROM generate_series(date '2024-03-30', date '2024-04-01', interval '1 day') AS day
SELECT * FROM generate_series(1, 2, 0)
SELECT count(*), sum(n) FROM generate_series(1, 100000) n
SELECT date_trunc('week', ts), count(*), max(ts) FROM readings WHERE extract(dow FROM ts) = 0 GROUP BY 1
SELECT date_trunc('week', ts), ts::date, count(*) FROM readings GROUP BY 1, 2
SELECT date_trunc('week', ts), count(*) FILTER (WHERE extract(day FROM ts) = 31) FROM readings GROUP BY 1
SELECT day, n, avg(n) OVER (ORDER BY day RANGE interval '1 day' PRECEDING) FROM (SELECT ts::date AS day, count(*) AS n FROM readings GROUP BY 1) d
SELECT device, count(*) FROM readings WHERE (ts, interval '1 hour') OVERLAPS (timestamptz '2024-03-31 01:00Z', interval '8 hours') GROUP BY 1
SELECT o, t, time_bucket('1 month', t, o), time_bucket('3 months', t, 'America/Chicago', o), time_bucket('1 year', t::timestamp, o::timestamp)
  FROM generate_series(timestamptz '2023-12-01Z', '2024-05-01Z', '101 hours') t, unnest('{2020-01-15 06:00Z, 2020-01-31 23:00Z, 2020-02-29 12:00Z}'::timestamptz[]) o ORDER BY 1, 2

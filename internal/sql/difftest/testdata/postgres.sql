-- What a new Shoal cluster has and PostgreSQL lacks.

CREATE TABLE equipment (plant text, line text, device text, model text, vendor text, installed_at timestamptz,
  PRIMARY KEY (plant, line, device));
CREATE TABLE work_orders (plant text, line text, device text, id bigint, status text, priority bigint,
  opened_at timestamptz, summary text, PRIMARY KEY (plant, line, device, id));
CREATE TABLE readings (plant text, line text, device text, sensor text, ts timestamptz, value double precision NOT NULL,
  PRIMARY KEY (plant, line, device, sensor, ts));
CREATE TABLE text_readings (plant text, line text, device text, sensor text, ts timestamptz, value text NOT NULL,
  PRIMARY KEY (plant, line, device, sensor, ts));
CREATE TABLE rejected_readings (plant text, line text, device text, sensor text, ts timestamptz, value double precision,
  reason text, received_at timestamptz, PRIMARY KEY (plant, line, device, sensor, ts, value));

CREATE FUNCTION widths_between(width interval, origin timestamp, ts timestamp) RETURNS float8 IMMUTABLE
RETURN floor(((date_part('year', ts) - date_part('year', origin)) * 12 + date_part('month', ts) - date_part('month', origin))
  / nullif(date_part('year', width) * 12 + date_part('month', width), 0));
CREATE FUNCTION time_bucket(bucket_width interval, ts timestamp, origin timestamp) RETURNS timestamp IMMUTABLE
RETURN CASE WHEN date_trunc('month', bucket_width) = interval '0' THEN date_bin(bucket_width, ts, origin)
  ELSE origin + bucket_width * (widths_between(bucket_width, origin, ts) - (origin + bucket_width * widths_between(bucket_width, origin, ts) > ts)::int) END;
CREATE FUNCTION default_origin(bucket_width interval) RETURNS timestamp IMMUTABLE
RETURN CASE WHEN date_trunc('month', bucket_width) = interval '0' THEN timestamp '2000-01-03' ELSE timestamp '2000-01-01' END;
CREATE FUNCTION time_bucket(bucket_width interval, ts timestamp) RETURNS timestamp IMMUTABLE
RETURN time_bucket(bucket_width, ts, default_origin(bucket_width));
CREATE FUNCTION time_bucket(bucket_width interval, ts timestamp, "offset" interval) RETURNS timestamp IMMUTABLE
RETURN time_bucket(bucket_width, ts - "offset") + "offset";
CREATE FUNCTION time_bucket(bucket_width interval, ts timestamptz, timezone text, origin timestamptz = NULL, "offset" interval = '0')
RETURNS timestamptz IMMUTABLE
RETURN (time_bucket(bucket_width, (ts AT TIME ZONE timezone) - "offset", coalesce(origin AT TIME ZONE timezone, default_origin(bucket_width))) + "offset")
  AT TIME ZONE timezone;
CREATE FUNCTION time_bucket(bucket_width interval, ts timestamptz) RETURNS timestamptz IMMUTABLE
RETURN time_bucket(bucket_width, ts AT TIME ZONE 'UTC') AT TIME ZONE 'UTC';
CREATE FUNCTION time_bucket(bucket_width interval, ts timestamptz, origin timestamptz) RETURNS timestamptz IMMUTABLE
RETURN time_bucket(bucket_width, ts AT TIME ZONE 'UTC', origin AT TIME ZONE 'UTC') AT TIME ZONE 'UTC';
CREATE FUNCTION time_bucket(bucket_width interval, ts timestamptz, "offset" interval) RETURNS timestamptz IMMUTABLE
RETURN time_bucket(bucket_width, ts AT TIME ZONE 'UTC', "offset") AT TIME ZONE 'UTC';

CREATE TYPE timed AS (value float8, ts timestamptz);
CREATE FUNCTION earlier(kept timed, value float8, ts timestamptz) RETURNS timed IMMUTABLE
RETURN CASE WHEN ts IS NULL OR (kept).ts <= ts THEN kept ELSE (value, ts)::timed END;
CREATE FUNCTION later(kept timed, value float8, ts timestamptz) RETURNS timed IMMUTABLE
RETURN CASE WHEN ts IS NULL OR (kept).ts >= ts THEN kept ELSE (value, ts)::timed END;
CREATE FUNCTION value_of(kept timed) RETURNS float8 IMMUTABLE RETURN (kept).value;
CREATE AGGREGATE first(float8, timestamptz) (sfunc = earlier, stype = timed, finalfunc = value_of);
CREATE AGGREGATE last(float8, timestamptz) (sfunc = later, stype = timed, finalfunc = value_of);

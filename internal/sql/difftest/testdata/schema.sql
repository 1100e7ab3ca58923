CREATE TABLE calibrations (plant text, line text, device text, sensor text, valid_from timestamptz, correction double precision,
  PRIMARY KEY (plant, line, device, sensor, valid_from));
CREATE TABLE batches (plant text, line text, device text, batch text, started_at timestamptz NOT NULL, ended_at timestamptz,
  PRIMARY KEY (plant, line, device, batch));

CREATE TABLE models (model text PRIMARY KEY, rated double precision, price numeric(10, 2), axes integer DEFAULT 1,
  certified boolean, released date, service interval, tags text[], code varchar(4));
INSERT INTO models VALUES
  ('press-a', 6.5, 12000.5, 2, true, '2019-02-28', '80 days', '{hydraulic,"heavy duty"}', 'PA'),
  ('press-b', 8, 15999.99, 2, false, '2020-02-29', '3 mons', '{hydraulic,NULL}', 'PB'),
  ('Robot_7', 4.25, NULL, 6, true, NULL, '1 year 12:00:00', '{}', NULL),
  ('kiln', NULL, 0.07, NULL, NULL, '1999-12-31', NULL, NULL, 'K'),
  ('unused', 1, -5, 0, false, '2024-03-31', '-1 day', '{spare}', 'U');

CREATE TABLE shifts (shift text PRIMARY KEY, starts time, ends time);
INSERT INTO shifts VALUES ('early', '06:00', '14:00'), ('late', '14:00', '22:00'), ('night', '22:00', '06:00');

-- Large values that are nearly equal, and the days round the end of summer time.
CREATE TABLE meters (plant text, line text, device text, sensor text, ts timestamptz, value double precision,
  PRIMARY KEY (plant, line, device, sensor, ts));
INSERT INTO meters
SELECT 'p01', 'l1', device, 'energy', timestamptz '2024-10-26 00:00Z' + n * interval '20 minutes', 1e9 + n % 7 * 64
FROM generate_series(0, 215) n, (VALUES ('d01'), ('d02')) AS devices (device);

-- Values whose sums round.
CREATE TABLE loads (plant text, line text, device text, sensor text, ts timestamptz, value double precision,
  PRIMARY KEY (plant, line, device, sensor, ts));

CREATE VIEW open_orders AS SELECT plant, line, device, count(*) AS orders, min(priority) AS priority
FROM work_orders WHERE status = 'open' GROUP BY plant, line, device;

-- Statuses beside readings, and readings that came marked as bad.
INSERT INTO text_readings SELECT plant, line, device, sensor || '.quality', ts, CASE WHEN value > 1e9 THEN 'Good' ELSE 'Uncertain' END FROM meters WHERE device = 'd01';
INSERT INTO rejected_readings SELECT 'p01', 'l1', 'd0' || n % 3 + 1, 'running', timestamptz '2024-03-29 00:00:07Z' + n * interval '5 hours', 0, 'bad', '2024-04-02Z' FROM generate_series(0, 15) n;

-- Indexes, which no answer may depend on.
CREATE INDEX ON work_orders (id);
CREATE INDEX ON work_orders (priority, status);
CREATE INDEX ON batches (batch);
ALTER TABLE models ADD UNIQUE (code), ADD CHECK (axes >= 0);

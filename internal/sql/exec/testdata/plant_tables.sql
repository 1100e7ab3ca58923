-- The tables that dashboards.sql and operations.sql need beside equipment.
CREATE TABLE limits (sensor text PRIMARY KEY, low float8, high float8);
INSERT INTO limits VALUES ('temperature', 43, 77), ('vibration', 0, 4.4), ('pressure', 3.8, 8.2);
CREATE TABLE setpoints (plant text, line text, device text, sensor text, unit text, high float8, PRIMARY KEY (plant, line, device, sensor));
INSERT INTO setpoints SELECT plant, line, device, sensor, left(sensor, 1), high - right(device, 1)::int / 4.0 FROM equipment, limits;
CREATE TABLE assets (plant text, line text, device text, zone int, rated float8, PRIMARY KEY (plant, line, device));
INSERT INTO assets SELECT plant, line, device, right(device, 4)::int / 40, 20 + right(device, 1)::int FROM equipment;
CREATE TABLE zones (id int PRIMARY KEY, name text);
INSERT INTO zones SELECT n, 'zone ' || n FROM generate_series(0, 4) n;
CREATE TABLE stops (plant text, line text, device text, started timestamptz, ended timestamptz, reason text, PRIMARY KEY (plant, line, device, started));
INSERT INTO stops SELECT plant, line, device, started, started + (20 + d % 70) * interval '1 s', 'reason ' || (d + n) % 9
FROM equipment, generate_series(0, 4) n, LATERAL (SELECT right(device, 4)::int AS d) a, LATERAL (SELECT now() - (100 + d * 37 % 1499 + n * 1700) * interval '1 s' AS started) b;
CREATE TABLE lots (id int PRIMARY KEY, site text, cell text, product text, starts timestamptz, ends timestamptz);
INSERT INTO lots SELECT n, 'p01', 'l' || 3 - n / 100, 'product ' || n % 4, now() - (n % 100 + 1) * interval '3 min', now() - n % 100 * interval '3 min' FROM generate_series(0, 199) n;
CREATE TABLE IF NOT EXISTS text_readings (plant text, line text, device text, sensor text, ts timestamptz, value text, PRIMARY KEY (plant, line, device, sensor, ts));

-- A machine's state changes every few minutes, and is sent with each of its currents.
INSERT INTO text_readings SELECT plant, line, device, 'state', ts, (ARRAY['RUN', 'RUN', 'IDLE', 'RUN', 'RUN', 'SETUP', 'RUN', 'RUN', 'RUN', 'RUN', 'FAULT'])[1 + (right(device, 4)::int * 53 + extract(epoch FROM now() - ts)::int) / 200 % 11]
FROM readings WHERE plant = 'p01' AND line = 'l3' AND sensor = 'current' AND ts > now() - interval '11 minutes' ORDER BY plant, line, device, sensor, ts

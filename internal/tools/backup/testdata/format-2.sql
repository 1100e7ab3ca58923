-- The cluster of format-2. Its readings of power came as line protocol:
--   power,plant=p,line=l,device=d active_power=5 1767607200100000000
--   power,plant=p,line=l,device=d active_power=5 1767607200200000000
CREATE TABLE power (plant text, line text, device text, sensor varchar(8), ts timestamptz(0), value float8, PRIMARY KEY (plant, line, device, sensor, ts));
CREATE TABLE zoned (id serial, n int, note text DEFAULT 'a) DEFAULT (b', at timestamp DEFAULT (now() AT TIME ZONE ('U' || 'TC')),
                    known bool DEFAULT ((1 > 2) = ANY (ARRAY[true])));
INSERT INTO zoned (n, at, known) VALUES (1, NULL, NULL);
INSERT INTO equipment (plant, line, device, model) VALUES ('p', 'l', 'd', 'press');
INSERT INTO work_orders (plant, line, device, id, status) VALUES ('p', 'l', 'd', 7, 'open');
INSERT INTO text_readings VALUES ('p', 'l', 'd', 'batch', '2026-01-05', 'B-17');
CREATE VIEW ambiguous AS SELECT model, status FROM equipment JOIN work_orders USING (plant, line, device);
CREATE VIEW above AS TABLE ambiguous;
CREATE VIEW unreadable AS SELECT (id > 1) = ANY (ARRAY[true]) AS b FROM work_orders;
CREATE VIEW qualified AS SELECT e.*, w.id FROM public.equipment e JOIN work_orders w USING (plant, line, device);
CREATE VIEW shifted (a, b, c, model, e, f, last) AS SELECT *, 1 FROM public.equipment;
CREATE VIEW own_with AS WITH work_orders AS (SELECT status FROM work_orders) SELECT * FROM (SELECT status FROM work_orders) original;
ALTER TABLE equipment ADD COLUMN status text DEFAULT 'running';
ALTER TABLE rejected_text_readings SET (retention = '3650 days');

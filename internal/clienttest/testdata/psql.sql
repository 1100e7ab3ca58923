\dt
\dv
\di
\d readings
\d+ "Spare parts"
\d+ presses
\d equipment_pkey
\dt+ equip*
\dn
\df
\dx
\pset tuples_only on
SELECT datname FROM pg_database;
\o /dev/null
\l
\du
\o
\pset tuples_only off
\copy work_orders (plant, line, device, id, status, summary) FROM 'testdata/orders.csv' CSV HEADER
\copy (SELECT device, id, summary FROM work_orders ORDER BY id) TO STDOUT CSV HEADER
\copy equipment TO STDOUT
SELECT device, avg(value), max(ts) FROM readings GROUP BY device ORDER BY device;
SELECT device, avg(value), max(ts) FROM readings GROUP BY device \gdesc

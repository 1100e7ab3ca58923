\dt
\dv
\di
\d readings
\d+ "Spare parts"
\d+ presses
\d equipment_pkey
\dt+ equip*
\d shoal.users
\dn
\db
\df
\dx
-- The columns of these two depend on psql's version.
\o /dev/null
\l
\du
\o
\copy work_orders (plant, line, device, id, status, summary) FROM 'testdata/orders.csv' CSV HEADER
\copy (SELECT device, id, summary FROM work_orders ORDER BY id) TO STDOUT CSV HEADER
\copy equipment TO STDOUT
SELECT device, avg(value), max(ts) FROM readings GROUP BY device ORDER BY device;
SELECT device, avg(value), max(ts) FROM readings GROUP BY device \gdesc

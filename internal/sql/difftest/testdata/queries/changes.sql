-- Each of these is rolled back afterwards.
BEGIN; INSERT INTO equipment (plant, line, device, model) VALUES ('p09', 'l1', 'a', 'kiln'), ('p00', 'l1', 'b', NULL) RETURNING *; SELECT plant, count(*) FROM equipment GROUP BY 1
BEGIN; INSERT INTO equipment VALUES ('p01', 'l1', 'd01')
BEGIN; INSERT INTO equipment VALUES ('p09', 'l1', 'a'), ('p09', 'l1', 'a')
BEGIN; INSERT INTO equipment VALUES ('p09', NULL, 'a')
BEGIN; INSERT INTO equipment VALUES ('p01', 'l1', 'd01'), ('p09', 'l1', 'a'), ('p09', 'l1', 'a') ON CONFLICT DO NOTHING RETURNING plant
BEGIN; INSERT INTO equipment AS e VALUES ('p01', 'l1', 'd01', 'new'), ('p09', 'l1', 'a', 'new') ON CONFLICT (plant, line, device) DO UPDATE SET model = excluded.model || coalesce(e.model, '?') RETURNING *
BEGIN; INSERT INTO models (model, axes) VALUES ('kiln', 3), ('press-a', 3) ON CONFLICT (model) DO UPDATE SET axes = excluded.axes WHERE models.axes IS NULL RETURNING model, axes
BEGIN; INSERT INTO models (model) VALUES ('kiln'), ('kiln') ON CONFLICT (model) DO UPDATE SET axes = 1
BEGIN; INSERT INTO models (model) VALUES ('kiln') ON CONFLICT (axes) DO NOTHING
BEGIN; INSERT INTO models (model, price, rated, code, released) VALUES ('x', 1.005, 3, 12, timestamptz '2024-03-30 10:00Z') RETURNING *
BEGIN; INSERT INTO models (model, axes) VALUES ('x', DEFAULT), ('y', 2.6) RETURNING axes
BEGIN; INSERT INTO models (model, code) VALUES ('x', 'too long')
BEGIN; INSERT INTO models (model, price) VALUES ('x', 1e9)
BEGIN; INSERT INTO models (model, axes) VALUES ('x', true)
BEGIN; INSERT INTO models (model, nothing) VALUES ('x', 1)
BEGIN; INSERT INTO shifts VALUES ('x', '01:00', '02:00', 4)
BEGIN; INSERT INTO work_orders (plant, line, device, id, status) SELECT plant, line, device, 9999, 'open' FROM readings GROUP BY 1, 2, 3 HAVING max(value) > 88; SELECT * FROM open_orders
BEGIN; UPDATE work_orders SET priority = priority + 1, status = upper(status) WHERE line = 'l1' RETURNING id, priority, status; SELECT sum(priority) FROM work_orders
BEGIN; UPDATE equipment SET model = vendor, vendor = model WHERE device = 'd01' RETURNING *
BEGIN; UPDATE equipment SET plant = 'p03' WHERE plant = 'p02' AND line = 'l1'; SELECT plant, count(*) FROM readings JOIN equipment USING (plant, line, device) GROUP BY 1
BEGIN; UPDATE equipment SET device = 'd01' WHERE plant = 'p01' AND line = 'l1'
BEGIN; UPDATE work_orders w SET summary = e.model FROM equipment e WHERE (e.plant, e.line, e.device) = (w.plant, w.line, w.device) AND w.status = 'open' RETURNING w.id, w.summary
BEGIN; UPDATE models m SET axes = (SELECT count(*) FROM equipment e WHERE e.model = m.model); TABLE models
BEGIN; UPDATE batches SET started_at = NULL
BEGIN; UPDATE equipment SET model = 'x' WHERE false
BEGIN; DELETE FROM work_orders WHERE status IS DISTINCT FROM 'open' RETURNING id; SELECT device, count(id) FROM equipment LEFT JOIN work_orders USING (plant, line, device) GROUP BY 1
BEGIN; DELETE FROM equipment e USING models m WHERE m.model = e.model AND m.certified; SELECT count(*) FROM equipment
BEGIN; DELETE FROM shifts; INSERT INTO shifts VALUES ('early', '05:00'); UPDATE shifts SET ends = starts + interval '9 h'; TABLE shifts
BEGIN; DELETE FROM shifts; ROLLBACK; SELECT count(*) FROM shifts
BEGIN READ ONLY; DELETE FROM shifts
BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT count(*) FROM readings; SHOW transaction_isolation; COMMIT
BEGIN; SET LOCAL TIME ZONE 'Asia/Tokyo'; SELECT min(ts) FROM readings; COMMIT; SELECT min(ts) FROM readings
SELECT 1; SELECT 1 / 0; SELECT 3

package console_test

import (
	"testing"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
)

func TestTheRowsAndErrorsOfARefreshedViewShowAsTheyChange(t *testing.T) {
	tier.Long(t)
	cluster := nodetest.Start(t, 1)
	cluster.Await(0, "", `CREATE MATERIALIZED VIEW "It's <b id=injected>" WITH (refresh = '100ms') AS SELECT summary, 10 / priority AS share FROM work_orders`)
	step := loggedIn(t, cluster)
	step("an empty view", shows("views", "It's <b id=injected>"), shows("view-rows", "It has no rows"), holds(`!$("#injected")`))
	cluster.Await(0, "", "INSERT INTO work_orders (plant, line, device, id, priority, summary) VALUES ('p', 'l', 'd', 1, 2, 'Replace the seal')")
	step("a new row", shows("view-rows", "Replace the seal"), holds(`$("#view-rows tr.unwell")`))
	cluster.Await(0, "", "UPDATE work_orders SET priority = 0")
	step("an error", shows("views", "division by zero"))
	cluster.Await(0, "", "DELETE FROM work_orders")
	step("a row that went", shows("view-rows", "It has no rows"))
}

func TestAFailingViewAndANewAlarmAreNotMissedByAUserWhoIsLimitedAndImpatient(t *testing.T) {
	tier.Long(t)
	cluster := nodetest.Start(t, 1)
	must(t, cluster, `INSERT INTO work_orders (plant, line, device, id, priority, summary) SELECT 'north', 'l', 'd', n, 1, 'old ' || n FROM generate_series(1, 250) n;
		INSERT INTO work_orders (plant, line, device, id, priority, summary) VALUES ('south', 'l', 'd', 1, 1, 'secret');
		CREATE MATERIALIZED VIEW alarms WITH (refresh = '100ms') AS SELECT summary AS position, plant, line, device, 10 / priority AS share FROM work_orders;
		CREATE USER anna PASSWORD 'a long one'; ALTER USER anna SET statement_timeout = '4s'`)
	must(t, cluster, "SELECT shoal.limit_to_plants('anna', ARRAY['north']); GRANT SELECT ON alarms TO anna")
	step := loggedIn(t, cluster)
	step("no call waits for changes", becomes("anna"), do(`const real = fetch;
		window.sent = [];
		window.fetch = (path, options) => { sent.push(options.body ?? ""); return real(path, options); }`),
		shows("view-rows", "50 more rows"), holds(`sent.filter((text) => text.includes("shoal.changes")).length >= 3 && !sent.some((text) => text.includes("wait"))`))
	cluster.Await(0, "", "INSERT INTO work_orders (plant, line, device, id, priority, summary) VALUES ('north', 'l', 'd', 999, 1, 'zero pressure') ON CONFLICT DO NOTHING")
	step("an alarm that sorts last", holds(`$("#view-rows tr.unwell")?.rowIndex === 1 && $("#view-rows tr.unwell").innerText.includes("zero pressure")`))
	cluster.Await(0, "", "UPDATE work_orders SET priority = 0 WHERE plant = 'south'")
	step("a failure", shows("problem", "the view alarms"), shows("views", "failing"), holds(`!/division|secret/.test($("main").textContent)`))
	step("on the other page", visits(""), holds(`!$("#data").hidden`), shows("problem", "the view alarms"))
	cluster.Await(0, "", "DELETE FROM work_orders WHERE plant = 'south'")
	step("its end", holds(`!$("#problem").innerText`))
}

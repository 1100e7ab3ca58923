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

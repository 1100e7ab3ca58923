package loads

import (
	"strings"
	"testing"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/mixtest"
)

func TestNoRangeMayStartInsideADevice(t *testing.T) {
	_, _, slashed := fleet.Fleet("").Odd(4)
	for start, want := range map[string]string{"(meta)": "", "/p0/l0": "", "/p0/l0/d001": "", "/p0/l3/" + slashed: "", "/p0/l0/d001/s1": "cut"} {
		var h history.History
		checkCuts(&h, "", "", [][]string{{start}})
		mixtest.Expect(&h, t, start, want)
	}
}

func TestADevicesJoinMustRunAtOneRange(t *testing.T) {
	for plan, want := range map[string]string{
		"Gather, Join by device, Asked: 1 range on 1 node":               "",
		"Gather, Join by device, Asked: 2 ranges on 1 node":              "scattered",
		"Join, Gather, Join by device, Gather, Asked: 1 range on 1 node": "scattered",
		"Gather, Asked: 1 range on 1 node":                               "scattered",
	} {
		var h history.History
		checkLocal(&h, "", strings.Split(plan, ","), true)
		mixtest.Expect(&h, t, plan, want)
	}
}

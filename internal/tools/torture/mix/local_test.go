package mix

import (
	"strings"
	"testing"
)

func TestNoRangeMayStartInsideADevice(t *testing.T) {
	_, _, slashed := fleet("").odd(4)
	for start, want := range map[string]string{"(meta)": "", "/p0/l0": "", "/p0/l0/d001": "", "/p0/l3/" + slashed: "", "/p0/l0/d001/s1": "cut"} {
		var h history
		h.checkCuts("", "", [][]string{{start}})
		h.expect(t, start, want)
	}
}

func TestADevicesJoinMustRunAtOneRange(t *testing.T) {
	for plan, want := range map[string]string{
		"Gather, Join by device, Asked: 1 range on 1 node":               "",
		"Gather, Join by device, Asked: 2 ranges on 1 node":              "scattered",
		"Join, Gather, Join by device, Gather, Asked: 1 range on 1 node": "scattered",
		"Gather, Asked: 1 range on 1 node":                               "scattered",
	} {
		var h history
		h.checkLocal("", strings.Split(plan, ","), true)
		h.expect(t, plan, want)
	}
}

package command

import (
	"bytes"
	"slices"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/values/keys"
)

func TestFilterLeavesWhatEncodingTheRestWouldGive(t *testing.T) {
	var all, known []backend.Reading
	for _, device := range []string{"a", "b"} {
		for _, sensor := range []string{"new", "old", "other"} {
			for time := range int64(2) {
				r := backend.Reading{Device: keys.Device("p", "l", device), Table: 1, Sensor: sensor, Time: 1000 * time, Value: 1.5}
				all = append(all, r)
				if sensor != "new" {
					known = append(known, r)
				}
			}
		}
	}
	terms := Terms{Since: 7}
	whole := EncodeWrite(nil, terms, all)
	left, removed, err := Filter(whole, func(o Offer) bool { return o.Sensor != "new" })
	if err != nil || !bytes.Equal(left, EncodeWrite(nil, terms, known)) || !slices.Equal(removed, []int{0, 1, 6, 7}) {
		t.Fatalf("removed %v, with %v", removed, err)
	}
	result := Result{Skipped: []int{0, 3, 4, 7}}
	result.Unfilter(removed)
	got, err := DecodeResult(result.Encode())
	if err != nil || !slices.Equal(got.Skipped, []int{2, 5, 8, 11}) || !slices.Equal(got.Refused, removed) {
		t.Errorf("got %+v, %v", got, err)
	}
	if left, removed, _ := Filter(whole, func(Offer) bool { return false }); left != nil || len(removed) != len(all) {
		t.Errorf("with no sensor known, %d bytes were left and %d readings removed", len(left), len(removed))
	}
}

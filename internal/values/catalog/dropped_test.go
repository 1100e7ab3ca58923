package catalog

import (
	"encoding/json"
	"testing"
)

func TestNoTableOfALostHistoryCountsAsDropped(t *testing.T) {
	var c Catalog
	if err := json.Unmarshal([]byte(`{"NextTableID":3000,"Skipped":[{"From":5,"To":1500},{"From":1500,"To":3000}]}`), &c); err != nil {
		t.Fatal(err)
	}
	for id := range c.NextTableID {
		if c.Dropped(id) != (id < 5) {
			t.Fatalf("table %d is dropped: %t", id, c.Dropped(id))
		}
	}
}

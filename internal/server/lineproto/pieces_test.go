package lineproto

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/values/keys"
)

func TestPiecesOfAHugeBodyAddUpToItInOrder(t *testing.T) {
	for name, odd := range map[string]string{"plain": "bad line", "with strings": `readings,plant=p,line=l,device=d1 note="two` + "\n" + `lines" 5`} {
		t.Run(name, func(t *testing.T) {
			var body strings.Builder
			random := rand.New(rand.NewPCG(1, 2))
			for line := range 150_000 {
				// Device 0 has more readings than a piece holds.
				fmt.Fprintf(&body, "readings,plant=p,line=l,device=d%d a=%d,b=2 %d\r\n", random.IntN(2)*random.IntN(500), line, random.IntN(1e6)*1000)
				if line%10_000 == 0 {
					body.WriteString(odd + "\nreadings nothing\n\n# comment\n")
				}
			}
			rules := Rules{Tables: testCatalog(), Precision: 1}
			want := new(Decoder).Decode([]byte(body.String()), rules)
			var got []backend.Reading
			newest, pieces, ended := map[keys.Key]int64{}, map[keys.Key]int{}, false
			for piece := range new(Decoder).Pieces(nil, []byte(body.String()), rules) {
				if ended || len(piece.Readings) > usualReadings+mostReadings+2 || piece.Malformed != want.Malformed ||
					!reflect.DeepEqual(piece.FirstMalformed, want.FirstMalformed) {
					t.Fatalf("a piece has %d readings and the malformed lines %v", len(piece.Readings), piece.FirstMalformed)
				}
				for i, r := range piece.Readings {
					if r.Time < newest[r.Device] {
						t.Fatalf("line %d comes after a newer one of its device", r.Line)
					}
					newest[r.Device] = r.Time
					if i == 0 || r.Device != piece.Readings[i-1].Device {
						pieces[r.Device]++
					}
				}
				got, ended = append(got, piece.Readings...), piece.Last
			}
			slices.SortStableFunc(got, func(a, b backend.Reading) int { return cmp.Compare(a.Line, b.Line) })
			if !ended || !reflect.DeepEqual(got, want.Readings) {
				t.Errorf("the pieces have %d readings, which differ from the whole's %d", len(got), len(want.Readings))
			}
			for device, count := range pieces {
				if large := device == keys.Device("p", "l", "d0"); large != (count > 1) {
					t.Errorf("device %s is in %d pieces", device, count)
				}
			}
		})
	}
}

func TestALineHasBoundedFields(t *testing.T) {
	batch := decode("readings,plant=p,line=l,device=d " + strings.Repeat("a=1,", mostReadings) + "b=1\nreadings,plant=p,line=l,device=d c=1")
	if len(batch.Readings) != 1 || batch.Malformed != 1 || !strings.Contains(batch.FirstMalformed[0].Reason, "several lines") {
		t.Errorf("got %d readings and %v", len(batch.Readings), batch.FirstMalformed)
	}
}

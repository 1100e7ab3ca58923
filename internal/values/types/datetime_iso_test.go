package types

import (
	"math/rand/v2"
	"testing"
)

func TestTheShortWayForISOTimestampsAgreesWithTheLongOne(t *testing.T) {
	random, taken := rand.New(rand.NewPCG(1, 2)), 0
	zone, err := LoadZone("Europe/Berlin")
	if err != nil {
		t.Fatal(err)
	}
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	for range 100_000 {
		text := []byte(pick("2024-02-29", "0001-10-27", "2024-03-31") + pick("T", " ") + pick("02:30:00", "23:59:59") + pick("", ".", ".5", ".123456", ".9999995") + pick("", "Z", "+01", "-15:30", "+0100"))
		for range random.IntN(3) {
			const others = "0123456789-+:. TZ\xff"
			text[random.IntN(len(text))] = others[random.IntN(len(others))]
		}
		for _, of := range [...]Type{Timestamp, Timestamptz, Date, Time} {
			if got, ok := ParseISO(of, string(text), zone); ok {
				if want, err := scanDateTime(of, string(text), zone); err != nil || got != want {
					t.Fatalf("%s as %s is %d, and not %d with %v", text, of, got, want, err)
				}
				taken++
			}
		}
	}
	if taken < 20_000 {
		t.Errorf("only %d took the short way", taken)
	}
}

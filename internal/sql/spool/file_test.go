package spool

import (
	"math/rand/v2"
	"testing"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/values/sqlstate"
)

func TestBytesThatTheDiskLosesFailTheStatement(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		s, err := Disk{}.Open()
		for batches := 3; err == nil && batches > 0; batches-- {
			var batch []backend.Reading
			for line := range 200 {
				batch = append(batch, randomReading(random, 4, line))
			}
			err = s.Add(batch, never)
		}
		changed, at := make([]byte, 1), random.Int64N(s.Size())
		if err == nil {
			_, err = s.file.ReadAt(changed, at)
		}
		if changed[0] ^= 1 << random.IntN(8); err == nil {
			_, err = s.file.file.WriteAt(changed, at)
		}
		if err != nil {
			t.Fatal(err)
		}
		for segments, failure := range s.Devices() {
			for _, segment := range segments {
				if failure == nil {
					_, failure = segment.AppendTo(nil)
				}
			}
			if err = failure; err != nil {
				break
			}
		}
		if !sqlstate.Is(err, pgerrcode.IOError) {
			t.Errorf("seed %d: a changed bit at %d gave %v", seed, at, err)
		}
	}
}

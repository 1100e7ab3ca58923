package command

import (
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/values/wire/wiretest"
)

func TestFormatsAreAsPinned(t *testing.T) {
	terms, readings := *wiretest.Sample[Terms](), *wiretest.Sample[[]backend.Reading]()
	var results []byte
	result := wiretest.Sample[Result]()
	for result.Status = range Outdated + 1 {
		results = append(results, result.Encode()...)
	}
	wiretest.Pin(t,
		wiretest.Constants(t, "flagMoves", "Append", "Done", "hasCount", "Undecided"),
		wiretest.Encoded((*Adoption).Encode), wiretest.Encoded((*Change).Encode), wiretest.Encoded((*Deletion).Encode),
		wiretest.Encoded((*Eviction).Encode), wiretest.Encoded((*Reclamation).Encode), wiretest.Encoded((*Sealing).Encode),
		wiretest.Encoded((*Staging).Encode), wiretest.Encoded((*Barring).Encode),
		wiretest.Bytes("write", EncodeWrite(nil, terms, readings)),
		wiretest.Bytes("backfill", EncodeBackfill(nil, terms, readings, readings)),
		wiretest.Bytes("reject", wiretest.Sample[Rejection]().Encode(nil, readings)),
		wiretest.Bytes("unreject", EncodeUnreject(nil, 1, readings)),
		wiretest.Bytes("results", results),
	)
}

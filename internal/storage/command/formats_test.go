package command

import (
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/values/wire/wiretest"
)

func TestFormatsAreAsPinned(t *testing.T) {
	terms, readings := *wiretest.Sample[Terms](), *wiretest.Sample[[]backend.Reading]()
	overwrite := Terms{Since: terms.Since, Checked: terms.Checked, Whole: true, Replaced: [][]byte{{0x26}}}
	deletion := *wiretest.Sample[Deletion]()
	redaction := wiretest.Sample[Redaction]()
	redaction.Kind = Redact
	var results []byte
	result := wiretest.Sample[Result]()
	for result.Status = range Outdated + 1 {
		results = append(results, result.Encode()...)
	}
	wiretest.Pin(t,
		wiretest.Constants(t, "flagMoves", "Append", "Done", "hasCount", "Undecided"),
		wiretest.Encoded((*Adoption).Encode), wiretest.Encoded((*Change).Encode),
		wiretest.Bytes("command.Deletion", (&Deletion{Table: deletion.Table, Sensors: deletion.Sensors}).Encode(nil)),
		wiretest.Bytes("checked delete", deletion.Encode(nil)),
		wiretest.Encoded((*Eviction).Encode), wiretest.Encoded((*Reclamation).Encode), wiretest.Encoded((*Sealing).Encode),
		wiretest.Encoded((*Staging).Encode), wiretest.Encoded((*Barring).Encode),
		wiretest.Bytes("redact", redaction.Encode(nil)),
		wiretest.Bytes("write", EncodeWrite(nil, overwrite, readings)),
		wiretest.Bytes("backfill", EncodeBackfill(nil, overwrite, readings, readings)),
		wiretest.Bytes("correction", EncodeBackfill(nil, terms, readings, readings)),
		wiretest.Bytes("noting write", EncodeWrite(nil, Terms{Since: terms.Since, Whole: true, Notes: true}, readings)),
		wiretest.Bytes("reject", wiretest.Sample[Rejection]().Encode(nil, readings)),
		wiretest.Bytes("unreject", EncodeUnreject(nil, 1, readings)),
		wiretest.Bytes("results", results),
	)
}

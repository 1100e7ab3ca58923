package command

import (
	"math"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/values/keys"
	"shoal/internal/values/wire/wiretest"
)

func TestFormatsAreAsPinned(t *testing.T) {
	terms, readings := *wiretest.Sample[Terms](), *wiretest.Sample[[]backend.Reading]()
	guard := terms.Guard
	terms.Fixed, terms.Guard = false, Guard{}
	heeding := terms
	terms.Statuses = nil
	var mixed []backend.Reading
	for i, value := range []float64{1.5, float64(float32(0.1)), math.Pi, -2.25, 3, 4} {
		device := keys.Device("plant", "line", []string{"d07", "d07", "d08", "d19", "d19", "e"}[i])
		mixed = append(mixed, backend.Reading{Device: device, Table: 7, Sensor: "abcaaa"[i : i+1], Time: int64(i) * 1e6, Value: value})
	}
	overwrite := Terms{Since: terms.Since, Checked: terms.Checked, Whole: true, Replaced: [][]byte{{0x26}}}
	change := wiretest.Sample[Change]()
	change.Guard = Guard{}
	deletion, rejection := *wiretest.Sample[Deletion](), wiretest.Sample[Rejection]()
	guardedDeletion := deletion
	deletion.Guard, rejection.Guard = Guard{}, Guard{}
	redaction := wiretest.Sample[Redaction]()
	redaction.Kind = Redact
	var results []byte
	result := wiretest.Sample[Result]()
	for result.Status = range Outdated + 1 {
		results = append(results, result.Encode()...)
	}
	wiretest.Pin(t,
		wiretest.Constants(t, "flagMoves", "Append", "Done", "hasCount", "Undecided"),
		wiretest.Encoded((*Adoption).Encode), wiretest.Bytes("command.Change", change.Encode(nil)),
		wiretest.Bytes("command.Deletion", (&Deletion{Table: deletion.Table, Sensors: deletion.Sensors}).Encode(nil)),
		wiretest.Bytes("checked delete", deletion.Encode(nil)),
		wiretest.Encoded((*Eviction).Encode), wiretest.Encoded((*Reclamation).Encode), wiretest.Encoded((*Sealing).Encode),
		wiretest.Encoded((*Staging).Encode), wiretest.Encoded((*Barring).Encode),
		wiretest.Bytes("redact", redaction.Encode(nil)),
		wiretest.Bytes("write", EncodeWrite(nil, overwrite, readings)),
		wiretest.Bytes("backfill", EncodeBackfill(nil, overwrite, readings, readings)),
		wiretest.Bytes("correction", EncodeBackfill(nil, terms, readings, readings)),
		wiretest.Bytes("noting write", EncodeWrite(nil, Terms{Since: terms.Since, Whole: true, Notes: true}, readings)),
		wiretest.Bytes("fixed append", encodeFixed(nil, mixed)),
		wiretest.Bytes("reject", rejection.Encode(nil, readings)),
		wiretest.Bytes("unreject", EncodeUnreject(nil, 1, Guard{}, readings)),
		wiretest.Bytes("guarded write", EncodeWrite(nil, Terms{Since: terms.Since, Whole: true, Notes: true, Guard: guard}, readings)),
		wiretest.Bytes("heeding write", EncodeWrite(nil, Terms{Since: terms.Since, Whole: true, Notes: true, Statuses: []StatusTable{{Values: 7, Statuses: 8}}}, readings)),
		wiretest.Bytes("heeding backfill", EncodeBackfill(nil, heeding, readings, readings)),
		wiretest.Bytes("guarded decide", (&Change{Kind: Decide, Request: change.Request, Guard: guard}).Encode(nil)),
		wiretest.Bytes("guarded delete", guardedDeletion.Encode(nil)),
		wiretest.Bytes("guarded unreject", EncodeUnreject(nil, 1, guard, readings)),
		wiretest.Bytes("results", results),
	)
}

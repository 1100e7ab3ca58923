package storage

import (
	"errors"
	"math"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/storage/export"
	"shoal/internal/values/topology"
)

const secretText = "a text that must go"

// rangeWithDeletedText has had the first of two texts deleted at stamp 2.
func rangeWithDeletedText(t *testing.T) (*world, *Range) {
	w := startWorld(t, 1, true)
	t.Cleanup(w.close)
	r := w.nodes[0].ranges[0]
	writeTexts(r, 1, deviceA, 0, []string{secretText, "another"})
	settledDisk(t, r)
	deleteWindow(r, 2, sensorA, scan.Window{From: epoch, To: epoch})
	return w, r
}

// redactAfter applies at stamp 9 what a range finds, with a step before each command.
func redactAfter(t *testing.T, r *Range, before func(command.Kind)) {
	check(t, r.EraseTexts(t.Context(), 2, func(encoded []byte) error {
		before(must(command.KindOf(encoded)))
		r.Apply(9, encoded)
		return nil
	}))
}

func TestADeletedTextLeavesTheDictionaryOfOtherReadings(t *testing.T) {
	w, r := rangeWithDeletedText(t)
	redactAfter(t, r, func(command.Kind) {})
	writeTexts(r, 10, deviceA, 2, []string{"a third", "another", ""})
	expectTexts(t, r, 10, deviceA, 0, []string{"another", "a third", "another", ""})
	if left := filesLeftWith(t, r, 10, []byte(secretText)); len(left) > 0 {
		t.Errorf("the text is still in %v", left)
	}
	w.nodes[0].store = w.open(w.nodes[0].fs)
}

func TestATextThatConflictsWithinItsWriteEntersNoDictionary(t *testing.T) {
	w := startWorld(t, 1, true)
	defer w.close()
	r, readings := w.nodes[0].ranges[0], steady(deviceA, epoch, 4)
	for i, text := range []string{"first", secretText, "next", "next"} {
		readings[i].Detail = &backend.Detail{Text: text, IsText: true}
	}
	readings[1].Time, readings[2].Time, readings[3].Detail = epoch, epoch, readings[2].Detail
	r.Apply(1, command.EncodeForStoring(nil, command.Terms{}, readings))
	expectTexts(t, r, 1, deviceA, 0, []string{"first", "next"})
	settledDisk(t, r)
	if found := filesWith(w.nodes[0].fs, "data", []byte(secretText)); len(found) > 0 {
		t.Errorf("the text is in %v", found)
	}
}

func TestARestoredRangeErasesTheTextsThatWereDeletedBeforeItsBackup(t *testing.T) {
	_, original := rangeWithDeletedText(t)
	expectRestoreToErase(t, original, 2)
}

func TestARestoredRangeErasesTheTextsThatWereOverwrittenBeforeItsBackup(t *testing.T) {
	expectRestoreToErase(t, rangeWithOverwrittenText(t), 2)
}

func TestAnOverwrittenTextIsErasedAfterTwoRestoresInARow(t *testing.T) {
	expectRestoreToErase(t, restoreTexts(t, rangeWithOverwrittenText(t), 2), restoredAt+1)
}

func TestAStepOfRetentionDoesNotKeepARestoredRangeFromErasing(t *testing.T) {
	r := restoreTexts(t, rangeWithOverwrittenText(t), 2)
	apply(r, restoredAt+1, (&command.Change{Kind: command.ForgetSensors, Table: readingsTable, Span: r.span, Before: epoch - second}).Encode(nil))
	expectToErase(t, r)
}

func rangeWithOverwrittenText(t *testing.T) *Range {
	w := startWorld(t, 1, true)
	t.Cleanup(w.close)
	original, reading := w.nodes[0].ranges[0], steady(deviceA, epoch, 1)
	writeTexts(original, 1, deviceA, 0, []string{secretText})
	replaced := tombstonesOf(original, sensorA, 1, math.MinInt64, scan.Window{From: epoch, To: epoch})
	replaced.Sensors[0].Tombstones[0].Barred, reading[0].Detail = 0, &backend.Detail{Text: "another", IsText: true}
	original.Apply(2, command.EncodeBackfill(nil, command.Terms{Since: 1, Checked: 1, Whole: true, Replaced: [][]byte{replaced.Encode(nil)}}, reading, nil))
	return original
}

// expectRestoreToErase is for a range that has only the text "another" at a stamp.
func expectRestoreToErase(t *testing.T, original *Range, stamp topology.Stamp) {
	expectToErase(t, restoreTexts(t, original, stamp))
}

func restoreTexts(t *testing.T, original *Range, stamp topology.Stamp) *Range {
	view := openAt(original, stamp)
	pages := must(exportPages(view, export.Cursor{From: math.MinInt64, Text: true, Extended: true}, exportPageBytes))
	r := restorePages(t, view.store, pages)
	view.Close()
	pages[0].MarkOverwrittenTexts()
	apply(r, restoredAt+1, (&command.Barring{Table: readingsTable, Sensors: pages[0].Barred}).Encode(nil))
	return r
}

func expectToErase(t *testing.T, r *Range) {
	settledDisk(t, r)
	check(t, r.EraseTexts(t.Context(), restoredAt+1, func(encoded []byte) error {
		r.Apply(restoredAt+2, encoded)
		return nil
	}))
	expectTexts(t, r, restoredAt+2, deviceA, 0, []string{"another"})
	if left := filesLeftWith(t, r, restoredAt+2, []byte(secretText)); len(left) > 0 {
		t.Errorf("the text is still in %v", left)
	}
}

func TestATextThatIsWrittenAgainWhileItIsRedactedStays(t *testing.T) {
	for _, overtaken := range []command.Kind{command.Withdraw, command.Redact} {
		_, r := rangeWithDeletedText(t)
		redactAfter(t, r, func(kind command.Kind) {
			if kind == overtaken {
				writeTexts(r, 9, deviceA, 2, []string{secretText})
			}
		})
		expectTexts(t, r, 9, deviceA, 0, []string{"another", secretText})
	}
}

func TestARedactSparesASensorWhoseCodesHaveStartedAgain(t *testing.T) {
	_, r := rangeWithDeletedText(t)
	redactAfter(t, r, func(kind command.Kind) {
		if kind == command.Redact {
			deleteWindow(r, 4, sensorA, allTime)
			reclaim(t, r, 4, 5)
			writeTexts(r, 6, deviceA, 2, []string{"new"})
		}
	})
	expectTexts(t, r, 9, deviceA, 0, []string{"new"})
}

func TestATextStaysWhileASnapshotMayShowIt(t *testing.T) {
	_, r := rangeWithDeletedText(t)
	deleteWindow(r, 3, sensorA, allTime)
	redactAfter(t, r, func(command.Kind) {})
	expectTexts(t, r, 2, deviceA, 0, []string{"another"})
}

func TestAViewThatARedactOvertakesShowsNoEmptyText(t *testing.T) {
	_, r := rangeWithDeletedText(t)
	old := openAt(r, 1)
	defer old.Close()
	err := old.Batches(func(b scan.Batch) error {
		redactAfter(t, r, func(command.Kind) {})
		expectTexts(t, r, 9, deviceA, 0, []string{"another"})
		_, err := b.Texts(readingsTable, 0, 0, []float64{0}, nil)
		return err
	})
	if !errors.Is(err, ErrTooOld) {
		t.Errorf("the view ends with %v", err)
	}
}

func TestADeletedTextLeavesASensorThatIsCorrectedDuringEverySearch(t *testing.T) {
	w, r := rangeWithDeletedText(t)
	redactAfter(t, r, func(command.Kind) { deleteWindow(r, 9, sensorA, allTime) })
	if left := filesLeftWith(t, r, 10, []byte(secretText)); len(left) > 0 {
		t.Errorf("the text is still in %v", left)
	}
	w.nodes[0].store = w.open(w.nodes[0].fs)
}

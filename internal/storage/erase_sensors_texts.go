package storage

import (
	"math"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/corrections"
	"shoal/internal/storage/group"
	"shoal/internal/values/catalog"
)

// unusedDictionaries returns the first codes of those that only deleted readings use, but never the
// newest's. newest holds the time of each layer's newest reading.
//
// Tombstones only tell which are worth a look, since a flattening or a restore puts late readings among the others. The codes that remain decide.
func (b *batch) unusedDictionaries(table catalog.TableID, name string, device int32, c *corrections.Row, newest []int64) (codes []int64, _ error) {
	all, err := b.listDictionaries(b.group.SensorPrefix(table, b.Devices()[device], name))
	if err != nil || len(all) < 2 {
		return nil, err
	}
	sensor, _ := slices.BinarySearch(b.Sensors(table), name)
	// highest is the greatest code of the readings that remain before from.
	from, highest := max(b.view.store.expired.Load().Of(table), corrections.Earliest), int64(-1)
	for _, d := range likelyUnused(all[1:], c, newest) {
		if from <= d.LastUse {
			var live [1]scan.Summary
			if err := b.Summarize(table, sensor, []int32{device}, scan.Window{From: from, To: d.LastUse}, scan.NeedCount|scan.NeedExtremes, live[:]); err != nil {
				return nil, err
			}
			if from = d.LastUse + 1; live[0].Count > 0 {
				highest = max(highest, int64(live[0].Max))
			}
		}
		if highest < d.First {
			codes = append(codes, d.First)
		}
	}
	return codes, nil
}

// listDictionaries returns a sensor's, newest first and without their texts.
func (b *batch) listDictionaries(prefix []byte) (all []group.Dictionary, err error) {
	err = b.eachDictionary(prefix, func(d *group.Dictionary) { all = append(all, group.Dictionary{First: d.First, LastUse: d.LastUse}) })
	return all, err
}

// eachDictionary visits a sensor's, newest first.
func (b *batch) eachDictionary(prefix []byte, visit func(*group.Dictionary)) error {
	var d group.Dictionary
	return b.view.eachHidden(prefix, func(key, row []byte) error {
		err := d.Decode(key, row)
		visit(&d)
		return err
	})
}

// likelyUnused returns, oldest first, those of a sensor's full dictionaries whose own stretch of time is deleted.
func likelyUnused(full []group.Dictionary, c *corrections.Row, newest []int64) (likely []group.Dictionary) {
	// A further layer may have used any dictionary for any time up to its last use.
	liveFrom := int64(math.MaxInt64)
	for layer := 1; layer < len(newest); layer++ {
		if until := c.Dead(layer, noStamp).Leading(); until < newest[layer] {
			liveFrom = min(liveFrom, until+1)
		}
	}
	dead, from := c.Dead(0, noStamp), int64(corrections.Earliest)
	for _, d := range slices.Backward(full) {
		if w, covered := dead.Covering(from); covered && w.To >= min(d.LastUse, newest[0]) && d.LastUse < liveFrom {
			likely = append(likely, d)
		}
		from = d.LastUse
	}
	return likely
}

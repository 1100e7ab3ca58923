package storage

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/storage/disk"
	"shoal/internal/storage/group"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/rows"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// A series table keeps what it knows of a sensor, beside its readings, in hidden rows. Being rows,
// they are saved, split and sent with their range. Their keys start with the sensor's name.

// scanRaw shows the applier the chains from key from up to end, while visit returns true.
func (r *Range) scanRaw(from, end []byte, visit func(key, chain []byte) bool) error {
	overlay := r.rows.Layers().Overlay()
	return r.store.db.Iterate(nil, nil, func(disk *pebble.Iterator) error { return overlay.Scan(disk, from, end, visit) })
}

// scanHidden is scanRaw for the chains that are not empty, decoded.
func (r *Range) scanHidden(from, end []byte, visit func(key []byte, chain *rows.Chain) bool) (err error) {
	var chain rows.Chain
	scanErr := r.scanRaw(from, end, func(key, encoded []byte) bool {
		err = chain.Decode(encoded)
		return err == nil && (chain.Empty() || visit(key, &chain))
	})
	return errors.Join(err, scanErr)
}

// setHidden replaces a hidden row of a group for readers at every stamp. An empty row deletes it.
func (r *Range) setHidden(g *group.Group, key, row []byte) { r.setHiddenUntil(g, key, row, 0) }

// setHiddenUntil is setHidden for a row that expires after a stamp, unless that is 0.
func (r *Range) setHiddenUntil(g *group.Group, key, row []byte, expires topology.Stamp) {
	var chain rows.Chain
	if len(row) > 0 {
		chain.Versions = []rows.Version{{Row: row, Expires: expires}}
	}
	g.Occupied, r.hiddenChanged = false, true
	r.rows.Set(string(key), chain.Append(nil))
	r.limitRows()
}

// freeHidden deletes a hidden row that had some bytes.
func (r *Range) freeHidden(g *group.Group, key []byte, bytes int) {
	r.noteFreedBytes(key, len(key)+bytes)
	r.setHidden(g, key, nil)
}

// noteFreedBytes has what a row held before taken off the disk, after the next save.
func (r *Range) noteFreedBytes(key []byte, bytes int) {
	if r.freedBytes == nil {
		r.freedBytes = map[string]int64{}
	}
	prefix := string(key[:keyspace.RowPrefixLength])
	before := r.freedBytes[prefix]
	r.freedBytes[prefix] += int64(bytes)
	// Only a save frees the disk.
	if needsSave := r.store.options.NeedsSave; needsSave != nil && before < disk.LeastFreedBytes && r.freedBytes[prefix] >= disk.LeastFreedBytes {
		needsSave(r.id)
	}
}

// sweepHidden deletes those hidden rows of a table and of some of a group's devices that are no
// longer needed. The devices are numbered by their position in the group.
func (r *Range) sweepHidden(g *group.Group, table catalog.TableID, first, end int, needless func(device int, sensor string, row []byte) bool) error {
	return r.eachHidden(g, table, first, end, func(key []byte, device int, sensor string, row []byte) {
		if needless(device, sensor, row) {
			r.freeHidden(g, key, len(row))
		}
	})
}

// eachHidden visits the rows that sweepHidden would look at.
func (r *Range) eachHidden(g *group.Group, table catalog.TableID, first, end int, visit func(key []byte, device int, sensor string, row []byte)) error {
	if first >= end || !slices.Contains(r.tables, table) {
		return nil
	}
	names := g.Current().Names
	from, to := g.DeviceRows(table, names[first], names[end-1])
	return r.scanHidden(from, to, func(key []byte, chain *rows.Chain) bool {
		id := keyspace.ParseRowKey(key)
		name, _ := group.NameIn(g.Line, id.Device)
		device, _ := slices.BinarySearch(names, string(name))
		in := wire.NewReader([]byte(id.Key))
		visit(key, device, in.Text(), chain.At(noStamp))
		return true
	})
}

// getHidden returns a hidden row for the applier, or nil.
func (r *Range) getHidden(key []byte) ([]byte, error) { return r.getHiddenAt(key, noStamp) }

func (r *Range) getHiddenAt(key []byte, stamp topology.Stamp) (row []byte, err error) {
	encoded, changed := r.rows.Get(string(key))
	if !changed {
		encoded, err = r.store.db.Lookup(key)
	}
	var chain rows.Chain
	err = errors.Join(err, chain.Decode(encoded))
	return chain.At(stamp), err
}

// eachHidden visits the hidden rows whose keys have a prefix.
func (v *View) eachHidden(prefix []byte, visit func(key, row []byte) error) error {
	return v.scanChains(prefix, keyspace.PrefixEnd(prefix), func(key, encoded []byte) (bool, error) {
		var chain rows.Chain
		if err := chain.Decode(encoded); err != nil || chain.Empty() {
			return true, err
		}
		return true, visit(key, chain.At(noStamp))
	})
}

package storage

import (
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/storage/corrections"
	"shoal/internal/storage/keyspace"
	"shoal/internal/values/catalog"
)

// A read of many devices of a corrected column takes each layer as a column, with its index by time. Only the devices that
// have deleted readings in the window are read one by one.

// columnRead is such a read. Its lists hold positions among the devices.
type columnRead struct {
	layers           []layer
	together, singly []int
}

func (b *batch) planColumnRead(column *corrections.Column, table catalog.TableID, sensor int, devices []int32, window scan.Window) (read columnRead, _ error) {
	// Layers beyond these are those of a few sensors.
	const commonLayers = 8
	name, count := b.Sensors(table)[sensor], min(max(column.Layers, 1), commonLayers)
	read.layers, read.together = []layer{{table: table, sensor: sensor}}, make([]int, 0, len(devices))
	for number, further := 1, keyspace.LayerTable(table); number < count; number++ {
		if position, found := slices.BinarySearch(b.Sensors(further), corrections.LayerName(name, number)); found {
			read.layers = append(read.layers, layer{number: number, table: further, sensor: position})
		}
	}
	for i, device := range devices {
		if window.From <= column.DeadThrough || count < column.Layers {
			s, err := b.correctionsIn(column, table, name, b.slot(device))
			if err != nil {
				return read, err
			}
			if s != nil && (len(s.Layers) > count || slices.ContainsFunc(s.AllDead, func(dead corrections.DeadTimes) bool { return dead.Touches(window) })) && b.concerns(s.Latest, window) {
				read.singly = append(read.singly, i)
				continue
			}
		}
		read.together = append(read.together, i)
	}
	return read, nil
}

func itemsAt[T any](all []T, positions []int) []T {
	if len(positions) == len(all) {
		return all
	}
	some := make([]T, len(positions))
	for i, position := range positions {
		some[i] = all[position]
	}
	return some
}

// summarizeCorrected is Summarize for a column that has corrections.
func (b *batch) summarizeCorrected(column *corrections.Column, table catalog.TableID, sensor int, devices []int32, window scan.Window, need scan.Need, out []scan.Summary) error {
	read, err := b.planColumnRead(column, table, sensor, devices, window)
	together, parts := itemsAt(devices, read.together), make([]scan.Summary, len(read.together))
	clear(out[:len(devices)])
	for i := 0; i < len(read.layers) && len(together) > 0 && err == nil; i++ {
		err = b.summarizePlain(read.layers[i].table, read.layers[i].sensor, together, window, need, parts)
		for k, position := range read.together {
			block.MergeInterleaved(&out[position], &parts[k], need)
		}
	}
	for _, position := range read.singly {
		var layers []layer
		if err == nil {
			layers, err = b.layersOf(column, table, sensor, devices[position], window)
		}
		if err == nil {
			out[position], err = b.summarizeLayers(layers, devices[position], window, need)
		}
	}
	return err
}

// classifyCorrected is SummarizeClasses for a column that has corrections.
func (b *batch) classifyCorrected(column *corrections.Column, table catalog.TableID, sensor int, classes scan.Classes, window scan.Window, buckets scan.Buckets, need scan.Need, out []scan.Summary) error {
	clear(out)
	if clear(classes.Present); classes.Present != nil {
		// A device may have readings in several layers.
		each := make([]scan.Summary, len(classes.Devices))
		err := b.summarizeCorrected(column, table, sensor, classes.Devices, window, need, each)
		for i := range each {
			block.MergeInterleaved(&out[classes.Of[i]], &each[i], need)
			classes.Present[classes.Of[i]] += min(each[i].Count, 1)
		}
		return err
	}
	read, err := b.planColumnRead(column, table, sensor, classes.Devices, window)
	together := scan.Classes{Devices: itemsAt(classes.Devices, read.together), Of: itemsAt(classes.Of, read.together), Count: classes.Count}
	b.view.cells = slices.Grow(b.view.cells[:0], len(out))[:len(out)]
	for i := 0; i < len(read.layers) && len(together.Devices) > 0 && err == nil; i++ {
		err = b.classifyPlain(read.layers[i].table, read.layers[i].sensor, together, window, buckets, need, b.view.cells)
		for k := range out {
			block.MergeInterleaved(&out[k], &b.view.cells[k], need)
		}
	}
	for _, position := range read.singly {
		if err == nil {
			err = b.classifyDevice(column, table, sensor, classes.Devices[position], window, buckets, need, out[classes.Of[position]:], classes.Count)
		}
	}
	return err
}

// classifyDevice adds a corrected sensor's buckets to cells that lie stride apart.
func (b *batch) classifyDevice(column *corrections.Column, table catalog.TableID, sensor int, device int32, window scan.Window, buckets scan.Buckets, need scan.Need, cells []scan.Summary, stride int) error {
	layers, err := b.layersOf(column, table, sensor, device, window)
	if err != nil {
		return err
	}
	if buckets.Width == 0 {
		whole, err := b.summarizeLayers(layers, device, window, need)
		block.MergeInterleaved(&cells[0], &whole, need)
		return err
	}
	return b.bucketLayers(layers, device, window, buckets.Start, buckets.Width, need|scan.NeedCount, func(start int64, s *scan.Summary) {
		block.MergeInterleaved(&cells[uint64(start-buckets.Start)/uint64(buckets.Width)*uint64(stride)], s, need)
	})
}

package lines

import (
	"maps"
	"sync"
	"sync/atomic"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/group"
	"shoal/internal/storage/series"
)

// dictionaries holds, for the text sensors that have been read lately, the dictionary that was needed last. Within one
// column a code that is in use never changes its text, so none is ever out of date, though it may lack the newest codes.
type dictionaries struct {
	mu      sync.RWMutex
	columns map[*series.Column]*columnTexts
}

type columnTexts struct {
	used, bytes atomic.Int64
	slots       [scan.MaxBatchDevices]atomic.Pointer[group.Dictionary]
}

const columnTextsBytes = 1200

func dictionaryBytes(d *group.Dictionary) int {
	const overhead, textBytes = 64, 24
	if d == nil {
		return 0
	}
	return overhead + textBytes*len(d.Texts) + d.Bytes()
}

// Dictionary returns the one that is kept for a sensor, or nil. It must not be changed.
func (c *Cache) Dictionary(sensor group.Sensor, all *series.Indexes) *group.Dictionary {
	c.texts.mu.RLock()
	own := c.texts.columns[sensor.Column]
	c.texts.mu.RUnlock()
	if own == nil {
		return nil
	}
	touch(&own.used, int64(all.Tick()))
	return own.slots[sensor.Slot].Load()
}

// KeepDictionary offers one of a sensor's dictionaries.
func (c *Cache) KeepDictionary(sensor group.Sensor, d *group.Dictionary, all *series.Indexes) {
	if all.LinesAreCrowded() {
		return
	}
	c.texts.mu.Lock()
	defer c.texts.mu.Unlock()
	own, growth := c.texts.columns[sensor.Column], 0
	if own == nil {
		if c.texts.columns == nil {
			c.texts.columns = map[*series.Column]*columnTexts{}
		}
		own, growth = new(columnTexts), columnTextsBytes
		c.texts.columns[sensor.Column] = own
	}
	touch(&own.used, int64(all.Tick()))
	growth += dictionaryBytes(d) - dictionaryBytes(own.slots[sensor.Slot].Swap(d))
	own.bytes.Add(int64(growth))
	all.AddLineBytes(growth)
}

// sweep drops the columns that were last read before a tick, and returns the size of the others.
func (d *dictionaries) sweep(tick int64) (bytes int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.columns, func(_ *series.Column, own *columnTexts) bool { return own.used.Load() < tick })
	for _, own := range d.columns {
		bytes += int(own.bytes.Load())
	}
	return bytes
}

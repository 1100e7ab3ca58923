package segment

import (
	"hash/maphash"
	"slices"
	"sync"
	"unsafe"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/values/keys"
)

// A run's totals are of all its devices. Where a split or a filter wants only some of them, or a join sorts them into classes, Across
// makes the same pages for each class from the devices' own cells, and keeps them.

// runClasses has the class of each of a roster's devices, or noClass.
type runClasses [scan.MaxBatchDevices]uint8

const noClass = 0xff

// usualCell is the width of most devices' cells. Finer totals for classes come from the readings.
const usualCell = 5 * minute

// takesClassCells reports whether a level's totals are worth making for classes. Those that come from the readings are only for a line
// that is read often, and only if the buckets need them.
func (q *Query) takesClassCells(level int, isHot bool) bool {
	return totalsWidths[level] >= usualCell || isHot && !q.takesCells(totalsWidths[level+1])
}

// count returns how many classes some devices have, and how many of the devices have one.
func (c *runClasses) count(devices int) (classes, members int) {
	var seen [noClass + 1]bool
	for _, class := range c[:devices] {
		if class != noClass {
			if members++; !seen[class] {
				seen[class], classes = true, classes+1
			}
		}
	}
	return classes, members
}

// classPage is a page of totals for each class. It is immutable.
type classPage struct {
	classes runClasses
	// cells is indexed by class.
	cells []cellPage
}

func (p *classPage) bytes() int64 {
	total := int64(len(p.classes)) + int64(len(p.cells))*int64(unsafe.Sizeof(cellPage{}))
	for _, cells := range p.cells {
		total += int64(len(cells)) * int64(unsafe.Sizeof(cells[0]))
	}
	return total
}

var classSeed = maphash.MakeSeed()

// readClassPages visits the wanted cells of the pages of runs that have classes.
func (a *Across) readClassPages(files Files, sensor string, visit func(uint8, []scan.Summary) error) error {
	const mostAtOnce = 128
	for pages := a.classPages; len(pages) > 0; {
		// Only waits for other machines are worth overlapping.
		n := 1
		for n < min(len(pages), mostAtOnce) && !files.holds(pages[n-1].ref.ID) {
			n++
		}
		loaded, refs := make([]*classPage, n), make([]Ref, n)
		for i := range refs {
			refs[i] = pages[i].ref
		}
		err := files.sideBySide(refs, func(files Files, i int) (err error) {
			loaded[i], err = files.classPage(sensor, &a.runs[pages[i].run], &pages[i])
			return err
		})
		for i := 0; i < n && err == nil; i++ {
			for class := 0; class < len(loaded[i].cells) && err == nil; class++ {
				err = visit(uint8(class), loaded[i].cells[class].within(pages[i].window))
			}
		}
		if err != nil {
			return err
		}
		pages = pages[n:]
	}
	return nil
}

func (f Files) classPage(sensor string, r *acrossRun, p *wantedPage) (*classPage, error) {
	key, makePage := p.key(), func() (*classPage, error) { return f.makeClassPage(sensor, r, p.grid) }
	key.size, key.variant[0] = classPageSize, int64(maphash.Bytes(classSeed, r.classes[:]))
	page, err := cached(f, key, makePage)
	if err == nil && page.classes != r.classes {
		return makePage()
	}
	return page, err
}

// classPageMaker holds only scratch memory.
type classPageMaker struct {
	reader   Reader
	builders []cellsBuilder
}

var classPageMakers = sync.Pool{New: func() any { return new(classPageMaker) }}

func (f Files) makeClassPage(sensor string, r *acrossRun, g grid) (*classPage, error) {
	m := classPageMakers.Get().(*classPageMaker)
	defer classPageMakers.Put(m)
	m.reader.Reset(f, sensor, []Part{{r.ref, keys.Span{Start: keys.Min, End: keys.Max}, everyTime}}, true)
	defer m.reader.Release()
	q := Query{Window: scan.Window{From: g.window(0).From, To: g.window(g.count - 1).To}, Summaries: true, Width: g.width, Only: cellFields}
	// builderAfter has for each class the position of its builder, plus one.
	var builderAfter []int
	count := 0
	for d, device := range r.roster.devices {
		class := int(r.classes[d])
		if class == noClass {
			continue
		}
		if builderAfter = append(builderAfter, make([]int, max(class+1-len(builderAfter), 0))...); builderAfter[class] == 0 {
			count++
			m.builders, builderAfter[class] = slices.Grow(m.builders[:count-1], 1)[:count], count
			m.builders[count-1].startGrid(g)
		}
		q.Device = device
		m.reader.Seek(q)
		if err := m.builders[builderAfter[class]-1].takePieces(&m.reader); err != nil {
			return nil, err
		}
	}
	page := &classPage{r.classes, make([]cellPage, len(builderAfter))}
	for class, after := range builderAfter {
		if after > 0 {
			page.cells[class] = m.builders[after-1].page()
		}
	}
	return page, nil
}

// takePieces adds those of a reader's query, whose buckets are the builder's cells.
func (b *cellsBuilder) takePieces(reader *Reader) error {
	for {
		piece, err := reader.Next()
		if piece.Done() {
			return err
		}
		if piece.Summary != nil {
			block.Merge(&b.cells[b.positionOf(piece.Summary.FirstTime)], piece.Summary, cellFields)
		}
		position, last := 0, b.grid.window(0).To
		for i := range piece.Cells {
			cell := &piece.Cells[i]
			for cell.FirstTime > last && position < len(b.cells)-1 {
				position, last = position+1, last+b.grid.width
			}
			block.Merge(&b.cells[position], cell, cellFields)
		}
		b.add(piece.Times, piece.Values, 0)
	}
}

// page overwrites the cells.
func (b *cellsBuilder) page() cellPage {
	for i := range b.cells {
		b.cells[i].FirstTime, b.cells[i].LastTime = b.grid.window(i).From, b.grid.window(i).To
	}
	return slices.Clone(slices.DeleteFunc(b.cells, func(cell scan.Summary) bool { return cell.Count == 0 }))
}

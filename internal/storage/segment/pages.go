package segment

import "shoal/internal/contract/scan"

// maxPageBytes bounds what a wide reader holds of pages. Past that it reads single chunks.
const maxPageBytes = 32 << 20

// pages holds what follows the chunks that a wide reader has needed in their hours, since the next devices will need that.
type pages struct {
	wide bool
	// reach covers the times that have been asked for. Each sensor name's hours in it get equal shares of maxPageBytes,
	// or only as many as the last query needed chunks. needed counts the current one's.
	reach              scan.Window
	needed, lastNeeded int64
	// sensors numbers the names, and sensor is the current one's number.
	sensors map[string]int32
	sensor  int32
	held    map[pageKey]page
	bytes   int64
	// spare is memory for pages, and single that of the last chunk that was read alone.
	spare  [][]byte
	single []byte
}

// pageKey leaves out the run, so that the next run's pages take the places of this one's.
type pageKey struct {
	part   *openPart
	sensor int32
	// hour is 0 for the cells of days.
	hour    int64
	ofCells bool
}

// page is the data at an offset of a segment.
type page struct {
	offset       int64
	data, memory []byte
}

func (s *pages) turn(sensor string) {
	if s.held == nil {
		s.held, s.sensors = map[pageKey]page{}, map[string]int32{}
	}
	var known bool
	if s.sensor, known = s.sensors[sensor]; !known {
		s.sensor = int32(len(s.sensors))
		s.sensors[sensor] = s.sensor
	}
}

// locate returns where a row's chunk or cells lie in a part's current run.
func (s *pages) locate(p *openPart, r *row, ofCells bool) (pageKey, place) {
	key := pageKey{part: p, sensor: s.sensor, ofCells: ofCells}
	if r.chunk.size > 0 {
		key.hour = floorDiv(r.FirstTime, hour)
	}
	if ofCells {
		return key, r.cells
	}
	return key, r.chunk
}

// toRead returns what must be read for a place, which may be nothing, and whether that is a page.
func (s *pages) toRead(key pageKey, r place) (_ extent, isPage bool) {
	held, wanted := s.held[key], r.extent()
	if held.offset <= wanted.offset && wanted.end() <= held.offset+int64(len(held.data)) {
		return extent{}, false
	}
	shares := floorDiv(s.reach.To, hour) - floorDiv(s.reach.From, hour) + 1
	if s.lastNeeded > 0 {
		shares = min(shares, 2*s.lastNeeded)
	}
	size := min(maxPageBytes/shares/int64(len(s.sensors)), int64(r.ahead))
	if !s.wide || size <= wanted.size || s.bytes-int64(len(held.memory))+size > maxPageBytes {
		return wanted, false
	}
	return extent{wanted.offset, size}, true
}

// bytesAt returns a row's chunk or cells, which are valid until the next call.
func (s *pages) bytesAt(source Source, p *openPart, of *row, ofCells bool) (data []byte, err error) {
	key, r := s.locate(p, of, ofCells)
	held, wanted := s.held[key], r.extent()
	s.needed++
	if end := held.offset + int64(len(held.data)); held.offset <= wanted.offset && wanted.end() <= end {
		if wanted.end() == end {
			s.drop(key)
		}
		return held.data[wanted.offset-held.offset:][:wanted.size], nil
	}
	at, isPage := s.toRead(key, r)
	if !isPage {
		data, s.single, err = read(source, p.Ref, wanted, s.single)
		return data, err
	}
	s.drop(key)
	var memory []byte
	if n := len(s.spare); n > 0 {
		memory, s.spare = s.spare[n-1], s.spare[:n-1]
	}
	if data, memory, err = read(source, p.Ref, at, memory); err != nil {
		return nil, err
	}
	s.held[key], s.bytes = page{wanted.offset, data, memory}, s.bytes+int64(len(memory))
	return data[:wanted.size], nil
}

func (s *pages) drop(key pageKey) {
	const mostSpares = 32
	memory := s.held[key].memory
	delete(s.held, key)
	if s.bytes -= int64(len(memory)); memory != nil && len(s.spare) < mostSpares && cap(memory) <= maxPageBytes/mostSpares {
		s.spare = append(s.spare, memory)
	}
}

func (s *pages) release() {
	s.reach, s.needed, s.lastNeeded = noTimes, 0, 0
	clear(s.sensors)
	for key := range s.held {
		s.drop(key)
	}
}

package model

// Aggregate is a function of a group's readings.
type Aggregate int

// The aggregates. Newest is the position of the last reading.
const (
	Count Aggregate = iota
	Sum
	Min
	Max
	First
	Last
	Newest
	Aggregates
)

// Query groups the readings from position From up to but not including To.
type Query struct {
	From, To int
	// Width is that of the buckets, which start at position 0. It is 0 for none.
	Width int
	// Classes also groups by the device's number modulo Classes, unless it is 0.
	Classes int
	Columns []Aggregate
}

// Answer returns a row for each group that has readings, in order: the bucket's first position
// and the class, as far as the query has those, and then its columns.
func (q *Query) Answer(s *State) (rows [][]int64) {
	groups := make([][Aggregates]int64, max(q.Classes, 1))
	for position, end := max(q.From, 0), min(q.To, s.End()); position < end; {
		bucket, bucketEnd := 0, end
		if q.Width > 0 {
			bucket = position - position%q.Width
			bucketEnd = min(end, bucket+q.Width)
		}
		clear(groups)
		for ; position < bucketEnd; position++ {
			if value := s.At(position); value != 0 {
				add(&groups[position%Devices%len(groups)], position, int64(value))
			}
		}
		for class := range groups {
			if groups[class][Count] > 0 {
				rows = append(rows, q.row(bucket, class, &groups[class]))
			}
		}
	}
	return rows
}

func add(group *[Aggregates]int64, position int, value int64) {
	if group[Count] == 0 {
		group[Min], group[Max], group[First] = value, value, value
	}
	group[Count]++
	group[Sum] += value
	group[Min], group[Max] = min(group[Min], value), max(group[Max], value)
	group[Last], group[Newest] = value, int64(position)
}

func (q *Query) row(bucket, class int, group *[Aggregates]int64) (row []int64) {
	if q.Width > 0 {
		row = append(row, int64(bucket))
	}
	if q.Classes > 0 {
		row = append(row, int64(class))
	}
	for _, column := range q.Columns {
		row = append(row, group[column])
	}
	return row
}

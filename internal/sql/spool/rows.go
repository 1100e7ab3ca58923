package spool

import (
	"shoal/internal/contract/backend"
	"shoal/internal/values/keys"
	"shoal/internal/values/types"
	"shoal/internal/values/wire"
)

// AddRows is Add for whole rows, each of the device that deviceOf returns. Such a spool is read by EachRow alone.
func (s *Spool) AddRows(rows [][]types.Value, deviceOf func(position int) keys.Key) error {
	batch, details := make([]backend.Reading, len(rows)), make([]backend.Detail, len(rows))
	var encoded []byte
	for i, row := range rows {
		encoded = types.AppendRow(encoded[:0], row)
		details[i].Text = string(encoded)
		batch[i] = backend.Reading{Device: deviceOf(i), Detail: &details[i]}
	}
	return s.Add(batch, func() error { return nil })
}

// EachRow passes the rows to take by device, calls yield now and then, and stops at either's error.
// A row is valid only during that call.
func (s *Spool) EachRow(yield func() error, take func(row []types.Value) error) error {
	var batch []backend.Reading
	var row []types.Value
	count := 0
	for segments, err := range s.Devices() {
		for i := 0; i < len(segments) && err == nil; i++ {
			batch, err = segments[i].AppendTo(batch[:0])
			for j := 0; j < len(batch) && err == nil; j++ {
				in := wire.NewReader([]byte(batch[j].Detail.Text))
				if row = types.ReadRow(&in, row[:0]); in.Err() != nil {
					return explain(in.Err())
				}
				if err = take(row); err == nil && count%readingsPerYield == 0 {
					err = yield()
				}
				count++
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

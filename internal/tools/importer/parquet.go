package importer

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"io"
	"regexp"
	"slices"
	"unicode"

	"shoal/internal/tools/parquetcsv"
	"shoal/internal/values/types"
)

// IsParquet reports whether a file starts as Parquet does. It consumes nothing.
func IsParquet(file *bufio.Reader) bool {
	start, _ := file.Peek(len(parquetcsv.Magic) + 1)
	return bytes.HasPrefix(start, []byte(parquetcsv.Magic)) && !unicode.IsPrint(rune(start[len(start)-1]))
}

// LoadParquet is Load for a Parquet file that can be read in place. It writes the rows to progress, as text.
func (im *Importer) LoadParquet(ctx context.Context, name string, file *io.SectionReader, progress io.Writer) error {
	return im.loadFile(name, func() error { return im.loadParquet(ctx, file, progress) })
}

// loadParquetStream copies a file first, as Parquet is read from its end.
func (im *Importer) loadParquetStream(ctx context.Context, stream io.Reader) error {
	file, err := im.createTemporary()
	if err != nil {
		return errNoRoom(err)
	}
	defer file.Close()
	size, err := io.Copy(file, stream)
	if err != nil {
		return errNoRoom(err)
	}
	return im.loadParquet(ctx, io.NewSectionReader(file, 0, size), io.Discard)
}

func (im *Importer) loadParquet(ctx context.Context, input *io.SectionReader, progress io.Writer) error {
	columns, err := im.tableColumns(ctx)
	if err != nil {
		return err
	}
	var headings []string
	for _, column := range columns {
		headings = append(headings, cmp.Or(im.Options.Columns[column.Name], column.Name))
	}
	file, err := parquetcsv.Open(input, input.Size(), im.Options.Ignore, func(heading string) bool {
		return slices.ContainsFunc(matches(headings, heading), func(i int) bool { return types.Type(columns[i].DataTypeOID) == types.Bytea })
	})
	if err != nil {
		return err
	}
	reader, writer := io.Pipe()
	written := make(chan struct{})
	go func() {
		defer close(written)
		writer.CloseWithError(file.WriteCSV(writer))
	}()
	text, sample, err := peekSample(bufio.NewReaderSize(io.TeeReader(reader, progress), blockBytes))
	if err == nil {
		err = im.loadSheet(ctx, string(sample), text, file.Columns)
	}
	_ = reader.Close() // A pipe's never fails.
	<-written
	return err
}

// headerOfParquet returns the first row, unless that names no column of a table of rows.
func (o *Options) headerOfParquet(sample string, kinds []parquetcsv.Column, columns []string, ofReadings bool) *candidate {
	rows := sampleRows(sample, ',', 0, 2+maxUnitRows)
	if len(rows) == 0 || rows[0].line != 1 {
		return nil
	}
	header := &candidate{row: rows[0], delimiter: ',', kinds: kinds}
	if ofReadings {
		header.time = cmp.Or(aboveTimes(rows, o.timeHeading(columns)), header).time
	} else if header.time = -1; o.namedColumns(rows[0], columns) == 0 {
		return nil
	}
	return header
}

// isParquet reports whether the sheet was made of a Parquet file. Every row below its first is then data.
func (s *sheet) isParquet() bool { return s.kinds != nil }

// isOfKind reports whether a column, which may be -1, is one of Parquet with a type of some kind.
func (s *sheet) isOfKind(column int, kind parquetcsv.Kind) bool {
	return column >= 0 && column < len(s.kinds) && s.kinds[column].Kind == kind
}

// zoneOfInstants returns the zone on whose clocks a column of instants has its dates and times of day: the file's, or else the user's.
func (s *sheet) zoneOfInstants(column int) (*types.Zone, error) {
	if name := s.kinds[column].Zone; name != "" {
		return ParseZone(name)
	}
	return s.Zone, nil
}

// onClocksOf writes an instant as a zone's clocks show it.
func onClocksOf(zone *types.Zone, instant string) (string, error) {
	value, err := types.ParseText(types.Timestamptz, instant, nil)
	if err != nil {
		return "", err
	}
	return types.Format(types.Timestamp, types.NewTimestamp(zone.ToLocal(value.Int())), nil), nil
}

// codeShape matches what reads as a number, but is written as a batch or a part is named: 007, 12E3 or 0x1p4.
var codeShape = regexp.MustCompile(`^(0\d+|\d+[eE]\d+|0[xX].+)$`)

// mayBeCode reports whether a cell is a string of Parquet that would lose its meaning as a number, if it is a name.
func (s *sheet) mayBeCode(r *row, column int) bool {
	return s.isOfKind(column, parquetcsv.Other) && codeShape.MatchString(r.cell(column)) && looksNumeric(r.cell(column))
}

package httpapi

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/server/lineproto"
	"shoal/internal/sql/spool"
	"shoal/internal/system/cpu"
)

// maxAsideBytes bounds the text that a node's queueing posts keep on disk. It is read in steps of asideBytes.
const maxAsideBytes, asideBytes = 512 << 20, 32 << 10

// awaitTurn waits until the node has room for a post of about some length. One that has to queue is read into a temporary
// file, since any of its lines may be for a range without a majority, and it must then be refused in time.
func (a *api) awaitTurn(ctx context.Context, p *post, length int64) *statusError {
	// A longer post takes a further turn for each piece.
	const mostReadings = 100_000
	rules := p.Rules
	rules.Now = a.Schema.Now()
	sample, newest := p.head.decoder.FirstLines(p.head.text, rules)
	readings := int(min(length*int64(max(len(sample), 1))/lineproto.FirstBytes, mostReadings))
	age := time.UnixMicro(rules.Now).Sub(time.UnixMicro(newest))
	ctx, began := p.Timed(ctx), time.Now()
	turn, err := spool.AwaitBriefly(ctx, func(ctx context.Context) (backend.Turn, error) {
		return a.AwaitTurn(ctx, readings, age, sample...)
	})
	if errors.Is(err, spool.ErrStillQueueing) {
		var failed *statusError
		if sample, newest, failed = a.setAside(p, rules, newest); failed != nil {
			return failed
		}
		// A live post that covers a long interval may start with old lines.
		age = time.UnixMicro(rules.Now).Sub(time.UnixMicro(newest))
		p.Queued, began = spool.AsideAfter, time.Now()
		turn, err = a.AwaitTurn(p.Timed(ctx), readings, age, sample...)
	}
	if err != nil {
		return unavailable(p.Plants.Redact(err))
	}
	queued := time.Since(began) - turn.HeldUp
	if turn.Timed = queued <= backend.Young; turn.Timed {
		p.Queued, p.Waited = p.Queued+queued, p.Waited+turn.HeldUp
	}
	p.Turn = turn
	return nil
}

// aside is text that has been read ahead of its turn: first what is in the file, and then what that did not take.
type aside struct {
	file    *spool.File
	written int64
	text    io.Reader
}

// setAside reads ahead as much of a body as the disk has room for, and returns a sample of its devices, and the newest time so far.
func (a *api) setAside(p *post, rules lineproto.Rules, newest int64) ([]backend.Reading, int64, *statusError) {
	b, devices := &p.body, spool.NewSample()
	defer p.task.Pause()
	var skimmer lineproto.Skimmer
	// note looks at the whole lines of a text, and returns the rest. A line that is as long as a head is given up.
	note := func(text []byte, ended bool) []byte {
		whole := bytes.LastIndexByte(text, '\n') + 1
		if ended {
			whole = len(text)
		}
		_ = p.task.Enter() // If the sender has gone, the next read fails.
		readings := p.head.decoder.Decode(skimmer.Skim(text[:whole]), rules).Readings
		devices.Add(readings)
		newest = backend.NewestTime(newest, readings)
		p.task.Pause()
		if len(text)-whole >= headBytes {
			return nil
		}
		return text[whole:]
	}
	// Such posts come in crowds, which must not take the turns of cheap queries.
	p.task.Expect(cpu.CostlyWork)
	isWhole := len(p.head.text) < headBytes
	rest := note(p.head.text, isWhole)
	if isWhole {
		return devices.Readings(), newest, nil
	}
	file, err := a.Spools.Create()
	if err != nil {
		return devices.Readings(), newest, nil
	}
	b.aside.file = file
	var window, written, unwritten []byte
	for ended := false; !ended && unwritten == nil && a.asideBytes.Load() < maxAsideBytes && a.Spools.HasRoom(); {
		start := len(rest)
		window = append(window[:0], rest...)
		window = slices.Grow(window, asideBytes)[:start+asideBytes]
		count, err := readFull(b.text, window[start:])
		if window, ended = window[:start+count], errors.Is(err, io.EOF); err != nil && !ended {
			return nil, 0, b.explain(err)
		}
		if b.length+b.aside.written+int64(count) > b.limit {
			return nil, 0, b.explain(b.tooLarge())
		}
		// A file may change what it is given.
		written = append(written[:0], window[start:]...)
		if _, err := file.Write(written); err != nil {
			unwritten = bytes.Clone(window[start:])
		} else {
			b.aside.written += int64(count)
			a.asideBytes.Add(int64(count))
		}
		rest = note(window, ended)
	}
	b.aside.text = io.MultiReader(io.NewSectionReader(file, 0, b.aside.written), bytes.NewReader(unwritten))
	return devices.Readings(), newest, nil
}

// readFull is io.ReadFull, but for telling the end of a text from one that was cut short.
func readFull(text io.Reader, into []byte) (count int, err error) {
	for count < len(into) && err == nil {
		var n int
		n, err = text.Read(into[count:])
		count += n
	}
	return count, err
}

func (a *api) dropAside(b *bodyReader) {
	if b.aside.file != nil {
		b.aside.file.Close()
	}
	a.asideBytes.Add(-b.aside.written)
	b.aside = aside{}
}

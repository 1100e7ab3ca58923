package httpapi

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/server/lineproto"
	"shoal/internal/sql/spool"
)

// maxAsideBytes bounds the text that a node's queueing posts keep on disk.
const maxAsideBytes = 512 << 20

// awaitTurn waits until the node has room for a long post. One that has to queue is read into a temporary
// file, since any of its lines may be for a range without a majority, and it must then be refused in time.
func (a *api) awaitTurn(ctx context.Context, p *post, readings int) *statusError {
	rules := p.Rules
	rules.Now = a.Schema.Now()
	sample, newest := p.head.decoder.FirstLines(p.head.text, rules)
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
	window := bytes.Clone(p.head.text)
	// note takes the whole lines out of the window. One that fills it is given up.
	note := func(ended bool) {
		whole := bytes.LastIndexByte(window, '\n') + 1
		if ended {
			whole = len(window)
		}
		_ = p.task.Enter() // If the sender has gone, the next read fails.
		readings := p.head.decoder.Decode(window[:whole], rules).Readings
		devices.Add(readings)
		newest = backend.NewestTime(newest, readings)
		p.task.Pause()
		window = window[:copy(window, window[cmp.Or(whole, len(window)):])]
	}
	note(false)
	file, err := a.Spools.Create()
	if err != nil {
		return devices.Readings(), newest, nil
	}
	b.aside.file = file
	var unwritten []byte
	for ended := false; !ended && unwritten == nil && a.asideBytes.Load() < maxAsideBytes && a.Spools.HasRoom(); {
		start := len(window)
		window = window[:headBytes]
		count, err := readFull(b.text, window[start:])
		if window, ended = window[:start+count], errors.Is(err, io.EOF); err != nil && !ended {
			return nil, 0, b.explain(err)
		}
		if b.length+b.aside.written+int64(count) > b.limit {
			return nil, 0, b.explain(b.tooLarge())
		}
		// A file may change what it is given.
		if _, err := file.Write(bytes.Clone(window[start:])); err != nil {
			unwritten = bytes.Clone(window[start:])
		} else {
			b.aside.written += int64(count)
			a.asideBytes.Add(int64(count))
		}
		note(ended)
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

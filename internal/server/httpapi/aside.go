package httpapi

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"io"
	"maps"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/backend"
	"shoal/internal/values/keys"
)

const (
	// asideAfter is how long a post queues on the strength of its first lines.
	asideAfter = 150 * time.Millisecond
	// maxAsideBytes bounds the text that a node's queueing posts keep on disk.
	maxAsideBytes = 512 << 20
	// maxSampled bounds the devices that stand for a post.
	maxSampled = 2048
)

// awaitTurn waits until the node has room for a long post. One that has to queue is read into a temporary
// file, since any of its lines may be for a range without a majority, and it must then be refused in time.
func (a *api) awaitTurn(ctx context.Context, p *post, readings int) (context.Context, func(), *statusError) {
	now := a.Schema.Now()
	sample, newest := p.head.decoder.FirstLines(p.head.text, p.precision, p.from.snapshot.Catalog, now)
	age := time.UnixMicro(now).Sub(time.UnixMicro(newest))
	brief, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(asideAfter, cancel)
	turn, leave, err := a.AwaitTurn(brief, readings, age, sample...)
	if !timer.Stop() && (err == nil || errors.Is(err, context.Canceled)) {
		leave()
		var failed *statusError
		if sample, failed = a.setAside(p, now); failed != nil {
			return nil, nil, failed
		}
		turn, leave, err = a.AwaitTurn(ctx, readings, age, sample...)
	}
	if err != nil {
		cancel()
		return nil, nil, refusedUnsaved(err)
	}
	return turn, func() { leave(); cancel() }, nil
}

// aside is text that has been read ahead of its turn: first what is in the file, and then what that did not take.
type aside struct {
	file    vfs.File
	written int64
	text    io.Reader
}

// setAside reads ahead as much of a body as the disk has room for, and returns a sample of its devices.
func (a *api) setAside(p *post, now int64) ([]backend.Reading, *statusError) {
	b, devices := &p.body, deviceSample{seed: maphash.MakeSeed(), kept: map[keys.Key]bool{}}
	defer p.task.Pause()
	window := bytes.Clone(p.head.text)
	// note takes the whole lines out of the window. One that fills it is given up.
	note := func(ended bool) {
		whole := bytes.LastIndexByte(window, '\n') + 1
		if ended {
			whole = len(window)
		}
		_ = p.task.Enter() // If the sender has gone, the next read fails.
		devices.add(p.head.decoder.Decode(window[:whole], p.precision, p.from.snapshot.Catalog, now).Readings)
		p.task.Pause()
		window = window[:copy(window, window[cmp.Or(whole, len(window)):])]
	}
	note(false)
	file, err := a.Spools.Create()
	if err != nil {
		return devices.readings(), nil
	}
	b.aside.file = file
	var unwritten []byte
	for ended := false; !ended && unwritten == nil && a.asideBytes.Load() < maxAsideBytes && a.Spools.HasRoom(); {
		start := len(window)
		window = window[:headBytes]
		count, err := readFull(b.text, window[start:])
		if window, ended = window[:start+count], errors.Is(err, io.EOF); err != nil && !ended {
			return nil, b.explain(err)
		}
		if b.length+b.aside.written+int64(count) > MaxBodyBytes {
			return nil, b.explain(errBodyTooLarge)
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
	return devices.readings(), nil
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
		_ = b.aside.file.Close() // Nothing in it is needed any more.
	}
	a.asideBytes.Add(-b.aside.written)
	b.aside = aside{}
}

// deviceSample keeps all the devices that it is given, or an even share of them if they are too many.
type deviceSample struct {
	seed maphash.Seed
	// kept holds those whose hashes have no bit of mask.
	kept map[keys.Key]bool
	mask uint64
}

func (s *deviceSample) omits(device keys.Key, _ bool) bool {
	return maphash.String(s.seed, string(device))&s.mask != 0
}

func (s *deviceSample) add(readings []backend.Reading) {
	for i := range readings {
		if device := readings[i].Device; !s.kept[device] && !s.omits(device, true) {
			s.kept[keys.Key(strings.Clone(string(device)))] = true
		}
		if len(s.kept) > maxSampled {
			s.mask = s.mask<<1 | 1
			maps.DeleteFunc(s.kept, s.omits)
		}
	}
}

func (s *deviceSample) readings() []backend.Reading {
	sample := make([]backend.Reading, 0, len(s.kept))
	for device := range s.kept {
		sample = append(sample, backend.Reading{Device: device})
	}
	return sample
}

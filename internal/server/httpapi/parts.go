package httpapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"shoal/internal/server/lineproto"
	"shoal/internal/sql/spool"
)

// saveParts reads the rest of a body, and saves it in parts of MaxBodyBytes.
//
// A later part may show that the sender must keep the post, and each try gives a line with no timestamp another time.
// So from the first part that may have such a line, all wait on disk until the last has been read.
// All parts of a gzip stream wait so, since only its end shows whether their text is what was sent.
func (a *api) saveParts(ctx context.Context, w http.ResponseWriter, p *post, d *decoding) *statusError {
	held := heldParts{disk: a.Spools}
	defer held.close()
	d.text = append(d.text[:0], p.head.text...)
	for {
		part, isLast, failed := p.readPart(w, d)
		if failed != nil {
			return failed
		} else if isLast && held.file == nil {
			return a.save(ctx, p, &d.decoder, part)
		}
		rules := p.Rules
		rules.Now = a.Schema.Now()
		mayBeUntimed, isForbidden := d.decoder.Preview(&p.task, part, rules)
		p.Forbidden = p.Forbidden || isForbidden
		if !mayBeUntimed && held.file == nil && !p.body.isCompressed() {
			if failed := a.save(ctx, p, &d.decoder, part); failed != nil {
				return failed
			}
			p.Continue(part)
		} else if err := held.add(part); err != nil {
			return cannotHold(err)
		} else if isLast {
			return a.saveHeld(ctx, p, d, &held)
		}
		d.text = d.text[:copy(d.text, d.text[len(part):])]
	}
}

// readPart fills a text up, and returns the whole entries that it starts with.
func (p *post) readPart(w http.ResponseWriter, d *decoding) (part []byte, isLast bool, failed *statusError) {
	// The wait for a turn, and for the part before, was not the sender's doing.
	if !p.body.sent.ended {
		allowSending(w)
	}
	if isLast, failed = p.body.fill(&d.text, MaxBodyBytes+1); isLast || failed != nil {
		return d.text, isLast, failed
	}
	_ = p.task.Enter() // If the sender has gone, saving fails.
	part = d.text[:lineproto.WholeEntries(d.text)]
	if p.task.Pause(); len(part) == 0 {
		return nil, false, &statusError{http.StatusRequestEntityTooLarge, fmt.Errorf("a line is over the limit of %d MiB", MaxBodyBytes>>20)}
	}
	return part, false, nil
}

// saveHeld reads each part back into the text that it came from, which thus has room for it.
func (a *api) saveHeld(ctx context.Context, p *post, d *decoding, held *heldParts) *statusError {
	var offset int64
	for _, length := range held.lengths {
		part := d.text[:length]
		if _, err := held.file.ReadAt(part, offset); err != nil {
			return cannotHold(err)
		} else if failed := a.save(ctx, p, &d.decoder, part); failed != nil {
			return failed
		}
		p.Continue(part)
		offset += int64(length)
	}
	return nil
}

func cannotHold(cause error) *statusError {
	return unavailable(fmt.Errorf("a body of over %d MiB that is gzipped, or has lines that lack a timestamp or a table, waits in a temporary file, which failed (%w)", MaxBodyBytes>>20, cause))
}

// heldParts is the parts of a body that wait in a temporary file. That is nil until there is one.
type heldParts struct {
	disk    spool.Disk
	file    *spool.File
	lengths []int
}

// add may change the part's bytes.
func (h *heldParts) add(part []byte) (err error) {
	if h.file == nil {
		if h.file, err = h.disk.Create(); err != nil {
			return err
		}
	}
	h.lengths = append(h.lengths, len(part))
	for chunk := range slices.Chunk(part, headBytes) {
		if !h.disk.HasRoom() {
			return errors.New("this node's disk is full")
		} else if _, err := h.file.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}

func (h *heldParts) close() {
	if h.file != nil {
		h.file.Close()
	}
}

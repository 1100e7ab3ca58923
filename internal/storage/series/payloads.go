package series

import "shoal/internal/storage/block"

// payloads holds those of some blocks. Most of a tile's have ended, so a fold shares them with the tile before,
// and copies only the others. That spares a third of what applying allocates.
type payloads struct{ own, shared []byte }

// sharedBit is set in the Offset of a block that lies in shared.
const sharedBit = 1 << 31

func (p *payloads) block(h *block.Header) block.Block {
	from := p.own
	if h.Offset >= sharedBit {
		from = p.shared
	}
	return block.Block{Header: h, Payload: from[h.Offset%sharedBit:][:h.Size]}
}

// isWorthSharing is false once the shared payloads have much that has left or could, or lack much that has ended.
// Readings up to their slot's time in droppable can leave by themselves.
func (t *tile) isWorthSharing(droppable Progress) bool {
	// A payload that is not shared is copied by every fold.
	const wasteShare, unsharedWeight = 5, 2
	waste := len(t.payloads.shared)
	for slot := range Slot(len(t.archived)) {
		blocks := t.staying(slot)
		if len(blocks) < 2 {
			continue
		}
		for i := range blocks[:len(blocks)-1] {
			if blocks[i].Offset >= sharedBit {
				waste -= int(blocks[i].Size)
			} else {
				waste += unsharedWeight * int(blocks[i].Size)
			}
		}
		_, share := stalePart(blocks, droppable.of(slot))
		waste += int(share * float64(blocks[0].Size))
	}
	return waste*wasteShare <= len(t.payloads.shared)
}

// stalePart returns the time up to which the first of a slot's blocks has readings that are neither recent nor after a limit,
// and about what share of it they are. That is 0 if they are too few to be worth dropping, or if they are all of it.
func stalePart(blocks []block.Header, limit int64) (through int64, share float64) {
	const leastShare = 1.0 / 8
	first, newest := &blocks[0], blocks[len(blocks)-1].Last
	if len(blocks) < 2 || uint64(newest-first.First) <= recentSpan {
		return 0, 0
	}
	if through = min(newest-int64(recentSpan)-1, limit); through < first.First || through >= first.Last {
		return 0, 0
	}
	if share = float64(uint64(through-first.First)) / float64(uint64(first.Last-first.First)); share < leastShare {
		return 0, 0
	}
	return through, share
}

// keepEnded is copyBlocks for those of the tile before, in a fold, that can no longer grow.
func (b *tileBuilder) keepEnded(from *tile, blocks []block.Header) {
	for i := range blocks {
		switch h := &blocks[i]; {
		case !b.shares:
			b.takeEnded(h, append(b.ended, from.block(h).Payload...))
		case h.Offset >= sharedBit:
			b.blocks = append(b.blocks, *h)
		default:
			b.add(from.block(h))
		}
	}
}

// takeEnded is take for a payload that was appended to the ended ones.
func (b *tileBuilder) takeEnded(h *block.Header, ended []byte) {
	b.blocks = append(b.blocks, *h)
	b.blocks[len(b.blocks)-1].Offset = sharedBit + uint32(len(b.ended))
	b.ended, b.payloads.shared = ended, ended
}

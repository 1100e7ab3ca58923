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

// isWorthSharing is false once the shared payloads have much that has left, or lack much that has ended.
func (t *tile) isWorthSharing() bool {
	const wasteShare = 8
	waste := len(t.payloads.shared)
	for slot := range Slot(len(t.archived)) {
		blocks := t.staying(slot)
		for i := range max(len(blocks)-1, 0) {
			if blocks[i].Offset >= sharedBit {
				waste -= int(blocks[i].Size)
			} else {
				waste += int(blocks[i].Size)
			}
		}
	}
	return waste*wasteShare <= len(t.payloads.shared)
}

// keepEnded is copyBlocks for those of the tile before, in a fold, that can no longer grow.
func (b *tileBuilder) keepEnded(from *tile, blocks []block.Header) {
	for i := range blocks {
		switch h := &blocks[i]; {
		case !b.shares:
			b.blocks = append(b.blocks, *h)
			b.blocks[len(b.blocks)-1].Offset = sharedBit + uint32(len(b.ended))
			b.ended = append(b.ended, from.block(h).Payload...)
			b.payloads.shared = b.ended
		case h.Offset >= sharedBit:
			b.blocks = append(b.blocks, *h)
		default:
			b.add(from.block(h))
		}
	}
}

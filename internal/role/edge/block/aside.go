package block

import (
	"encoding/binary"

	"driftwood.example/driftwood/internal/cluster/model"
)

// An aside is the part of a stored event that only the records feed gives, and all of a piece. A block of frames keeps them
// behind its last message, each after its seq and its length, so that no write can reach them.
const asideHeader = 12

func appendAside(dst []byte, seq model.Seq, aside []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(dst, uint64(seq)), uint32(len(aside))), aside...)
}

// Asides returns the asides by seq. They point into the block.
func (b *Block) Asides() (asides map[model.Seq][]byte) {
	for rest := b.Data[int64(len(b.Data))-b.AsideBytes:]; len(rest) > 0; {
		if asides == nil {
			asides = map[model.Seq][]byte{}
		}
		end := asideHeader + binary.LittleEndian.Uint32(rest[8:])
		asides[model.Seq(binary.LittleEndian.Uint64(rest))], rest = rest[asideHeader:end], rest[end:]
	}
	return asides
}

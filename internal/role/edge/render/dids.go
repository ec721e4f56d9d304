package render

import (
	"driftwood.example/driftwood/internal/atproto/hashes"
	"driftwood.example/driftwood/internal/role/edge/filter"
)

// dids collects those of a block, which are several times quicker to hash together.
type dids struct {
	batch  hashes.Batch
	copies []byte
}

func (d *dids) add(did []byte) {
	d.copies = append(d.copies, did...)
	d.batch.Add(d.copies[len(d.copies)-len(did):])
}

// hash passes on the filter.Hash of each, and forgets them.
func (d *dids) hash(take func(i int, key uint32, account filter.Fingerprint)) {
	for i, sum := range d.batch.Run() {
		key, account := filter.Split(sum)
		take(i, key, account)
	}
	d.copies = d.copies[:0]
}

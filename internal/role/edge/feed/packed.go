package feed

import (
	"sync"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/assemble"
	"driftwood.example/driftwood/internal/role/edge/block"
)

// packCacheBytes of blocks cover children that are a few hundred milliseconds apart.
const packCacheBytes = 8 << 20

// PackedUpdate is an assemble.Update with its blocks compressed.
type PackedUpdate struct {
	Blocks  []block.Packed
	Reached model.Seq
}

// Attachments implements rpc.Attached, so that a parent copies nothing for a child.
func (u *PackedUpdate) Attachments() (parts []*[]byte) {
	for i := range u.Blocks {
		parts = append(parts, &u.Blocks[i].Records, &u.Blocks[i].Proofs)
	}
	return parts
}

type packer = func() (block.Packed, error)

// packCache holds the packed form of the newest blocks. So a block is packed once, by the
// edge that assembled it, and those below pass on the bytes that they got. It is safe for concurrent use.
type packCache struct {
	mu      sync.Mutex
	byBlock map[*block.Block]packer
	order   []*block.Block
	size    int64
}

// share returns the block's one packer, which is pack if it has none yet.
func (c *packCache) share(b *block.Block, pack packer) packer {
	c.mu.Lock()
	defer c.mu.Unlock()
	once := c.byBlock[b]
	if once == nil {
		once = sync.OnceValues(pack)
		c.byBlock[b], c.order, c.size = once, append(c.order, b), c.size+b.Size()
	}
	for c.size > packCacheBytes {
		delete(c.byBlock, c.order[0])
		c.size -= c.order[0].Size()
		c.order[0], c.order = nil, c.order[1:]
	}
	return once
}

func (c *packCache) pack(update *assemble.Update, request *Request) (*PackedUpdate, error) {
	packed := &PackedUpdate{Reached: update.Reached}
	for _, b := range update.Blocks {
		pack := func() (block.Packed, error) { return b.Pack(request.Cover) }
		if request.Cover.Includes(b.Cover) {
			pack = c.share(b, func() (block.Packed, error) { return b.Pack(b.Cover) })
		}
		p, err := pack()
		if err != nil {
			return nil, err
		}
		packed.Blocks = append(packed.Blocks, p.Only(request.Detail))
	}
	return packed, nil
}

func (c *packCache) unpack(packed *PackedUpdate) (*assemble.Update, error) {
	update := &assemble.Update{Reached: packed.Reached}
	for _, p := range packed.Blocks {
		b, err := p.Unpack()
		if err != nil {
			return nil, err
		}
		c.share(b, func() (block.Packed, error) { return p, nil })
		update.Blocks = append(update.Blocks, b)
	}
	return update, nil
}

package block

import (
	"bytes"
	"slices"
)

// Cover is a union of shards. Empty, it is the whole feed.
type Cover []Shard

// maxCover keeps Has cheap. A larger union is taken to be the whole feed.
const maxCover = 16

// CoverOf returns a cover that includes every one of the shards, which are distinct.
func CoverOf(shards ...Shard) Cover {
	if len(shards) > maxCover || slices.ContainsFunc(shards, func(s Shard) bool { return s.Of <= 1 }) {
		return nil
	}
	return shards
}

// Has reports whether an account with the key is covered.
func (c Cover) Has(key uint32) bool {
	return len(c) == 0 || slices.ContainsFunc(c, func(s Shard) bool { return s.Has(key) })
}

// Includes reports whether each shard of other lies within one shard of c.
func (c Cover) Includes(other Cover) bool {
	if len(c) == 0 {
		return true
	}
	for _, part := range other {
		if !slices.ContainsFunc(c, func(s Shard) bool { return part.Of%s.Of == 0 && s.Has(part.Index) }) {
			return false
		}
	}
	return len(other) > 0
}

// Narrow returns the block without the events outside a cover that it includes.
func (b *Block) Narrow(cover Cover) *Block {
	if !slices.ContainsFunc(b.Events, func(ev Event) bool { return !cover.Has(ev.ShardKey) }) {
		return b
	}
	narrow := &Block{After: b.After, Last: b.Last, Cover: cover, Omitted: b.Omitted + len(b.Data)}
	var messages [][]byte
	end := 0
	for i, ev := range b.Events {
		if cover.Has(ev.ShardKey) {
			message := b.Data[b.offset(i):ev.End]
			end += len(message)
			ev.End = uint32(end)
			messages, narrow.Events = append(messages, message), append(narrow.Events, ev)
		}
	}
	narrow.Data, narrow.Omitted = bytes.Join(messages, nil), narrow.Omitted-end
	return narrow
}

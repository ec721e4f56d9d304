package block

import (
	"bytes"
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Narrow returns the block without the events outside a cover that it includes.
func (b *Block) Narrow(cover model.Cover) *Block {
	if !slices.ContainsFunc(b.Events, func(ev Event) bool { return !cover.Has(ev.ShardKey) }) {
		return b
	}
	narrow := &Block{After: b.After, Last: b.Last, Cover: cover, Detail: b.Detail, Redactions: b.Redactions}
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
	narrow.Data = bytes.Join(messages, nil)
	return narrow
}

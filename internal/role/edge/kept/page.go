package kept

import (
	"errors"
	"unsafe"
	"weak"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/block"
)

var errDamaged = errors.New("the bytes are not those that were written")

// Page is consecutive blocks in a file: their tables, their headers, and their data.
// Only the process that wrote it reads it, so the tables are as they lie in memory, and need no decoding.
type Page struct {
	seqs      model.SeqRange
	Selection model.Selection

	file                     *file
	offset                   int64
	tables, headers, size    int // where each part ends
	describedSum, messageSum uint32
	reading                  weak.Pointer[Reading] // the files' mutex guards it
}

// Range implements block.Stretch.
func (p *Page) Range() model.SeqRange { return p.seqs }

// header is a block, with the lengths of its parts.
type header struct {
	block.Block
	events, subjects, mentions, data int64
}

func packHeaders(p *codec.Packer, headers *[]header) {
	codec.Length(p, headers)
	for i := range *headers {
		h := &(*headers)[i]
		for _, field := range []*int64{&h.After, &h.Last, &h.LastMicros, (*int64)(&h.SpacedFrom), &h.AsideBytes, &h.events, &h.subjects, &h.mentions, &h.data} {
			codec.Number(p, field)
		}
		codec.Number(p, &h.Redactions)
		codec.Number(p, &h.ID)
		codec.Length(p, &h.Collections)
		for i := range h.Collections {
			p.Text(&h.Collections[i])
		}
	}
}

// encode appends a page's bytes to an empty buffer.
func encode(buffer []byte, blocks []*block.Block) (*Page, []byte) {
	p := &Page{seqs: model.SeqRange{After: blocks[0].After, Last: blocks[len(blocks)-1].Last}, Selection: blocks[0].Selection}
	headers := make([]header, len(blocks))
	for i, b := range blocks {
		events, subjects, mentions := recast[byte](b.Events), recast[byte](b.Subjects), recast[byte](b.Mentions)
		headers[i] = header{*b, int64(len(events)), int64(len(subjects)), int64(len(mentions)), int64(len(b.Data))}
		buffer = append(append(append(buffer, events...), subjects...), mentions...)
	}
	p.tables = len(buffer)
	packer := codec.Packing(buffer)
	packHeaders(&packer, &headers)
	buffer = packer.Packed()
	p.headers = len(buffer)
	for _, b := range blocks {
		buffer = append(buffer, b.Data...)
	}
	p.size, p.describedSum, p.messageSum = len(buffer), extent.Checksum(buffer[:p.headers]), extent.Checksum(buffer[p.headers:])
	return p, buffer
}

// read returns the blocks in the page's first bytes: all of them, or only as far as its headers end.
func (p *Page) read(size int) ([]*block.Block, error) {
	bytes := make([]byte, size)
	shows := p.file.shows.Load() // before the read, which then fails if the page was wiped for one of them
	if _, err := p.file.ReadAt(bytes, p.offset); err != nil {
		return nil, err
	}
	tables, data := bytes[:p.tables], bytes[p.headers:]
	if extent.Checksum(bytes[:p.headers]) != p.describedSum || size == p.size && extent.Checksum(data) != p.messageSum {
		return nil, errDamaged
	}
	var headers []header
	packer := codec.Unpacking(bytes[p.tables:p.headers])
	packHeaders(&packer, &headers)
	blocks := make([]*block.Block, len(headers))
	for i := range headers {
		h := &headers[i]
		h.Selection, h.Redactions = p.Selection, max(h.Redactions, shows)
		h.Events, h.Subjects = recast[block.Event](tables[:h.events]), recast[block.Subject](tables[h.events:][:h.subjects])
		tables = tables[h.events+h.subjects:]
		h.Mentions, tables = recast[block.Mention](tables[:h.mentions]), tables[h.mentions:]
		if size == p.size {
			h.Data, data = data[:h.data], data[h.data:]
		}
		blocks[i] = &h.Block
	}
	return blocks, packer.End()
}

// flat types hold no pointers, and their sizes keep a table aligned for the next.
type flat interface {
	byte | block.Event | block.Subject | block.Mention
}

func recast[To, From flat](items []From) []To {
	if len(items) == 0 {
		return nil
	}
	var to To
	return unsafe.Slice((*To)(unsafe.Pointer(&items[0])), uintptr(len(items))*unsafe.Sizeof(items[0])/unsafe.Sizeof(to)) //nolint:gosec // see flat
}

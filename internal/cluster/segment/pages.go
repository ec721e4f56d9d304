package segment

import (
	"encoding/binary"
	"hash/crc32"
	"sort"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
)

// A page of copies ends at pageText, which compresses to about what a store reads at least. Any page below longText is short.
const pageText, longText = 48 << 10, 12 << 10

// Page is a range of a file that DecodePages takes. Its events lie above After, up to Last.
type Page struct {
	model.SeqRange
	Span
}

// Pages are in the order of their seqs, and of their offsets.
type Pages []Page

// From leaves out the pages that end before a seq.
func (ps Pages) From(seq model.Seq) Pages {
	return ps[sort.Search(len(ps), func(i int) bool { return ps[i].Last >= seq }):]
}

// Span is the range from the first page to the last.
func (ps Pages) Span() Span {
	if len(ps) == 0 {
		return Span{}
	}
	return Span{ps[0].Offset, ps[len(ps)-1].End() - ps[0].Offset}
}

// pack takes pages whose offsets count from a base, and leaves them counting from the start of the file. It returns where they end.
func (ps *Pages) pack(p *codec.Packer, after model.Seq, base uint32) uint32 {
	codec.Length(p, ps)
	var end uint32
	for i := range *ps {
		page := &(*ps)[i]
		seqs, gap := page.Last-after, page.Offset-end
		codec.Number(p, &seqs)
		codec.Number(p, &gap)
		codec.Number(p, &page.Length)
		page.After, page.Last, page.Offset = after, after+seqs, base+end+gap
		after, end = page.Last, end+gap+page.Length
	}
	return base + end
}

// The pages of a block are followed by blockEnd, and then by a checksum of it all.
const pageHeader, blockEnd = 4, "\x00\x00\x00\x00"

// pager writes records as pages: each its length, and a part that decodes alone.
type pager struct {
	recordWriter
	data  []byte
	pages Pages
}

// endIfFull follows each copy.
func (p *pager) endIfFull() {
	if len(p.text) >= pageText {
		p.end()
	}
}

func (p *pager) end() {
	if len(p.text) == 0 {
		return
	}
	start, last, c := len(p.data), p.last.Seq, shortText
	if len(p.text) >= longText {
		c = plainText
	}
	p.data = p.finish(append(p.data, make([]byte, pageHeader)...), c)
	binary.LittleEndian.PutUint32(p.data[start:], uint32(len(p.data)-start-pageHeader))
	p.pages = append(p.pages, Page{model.SeqRange{Last: last}, Span{uint32(start), uint32(len(p.data) - start)}})
}

func (p *pager) padLast(bytes int) (fits bool) {
	start := int(p.pages[len(p.pages)-1].Offset)
	p.data, fits = pad(p.data, start+pageHeader, bytes)
	binary.LittleEndian.PutUint32(p.data[start:], uint32(len(p.data)-start-pageHeader))
	return fits
}

// DecodePages visits the wanted events of adjacent pages, in order and without proofs. An event's frame is valid only during its visit.
func DecodePages(pages []byte, wanted func(model.Seq) bool, visit func(Event) error) error {
	return decode(pages, nil, true, func(ev *Event) bool { return wanted(ev.Seq) }, visit)
}

func cutPage(pages []byte) (part, rest []byte) {
	if len(pages) < pageHeader || int(binary.LittleEndian.Uint32(pages)) > len(pages)-pageHeader {
		return nil, nil
	}
	end := pageHeader + binary.LittleEndian.Uint32(pages)
	part, rest = pages[pageHeader:end], pages[end:]
	if len(rest) >= len(blockEnd)+crc32.Size && string(rest[:len(blockEnd)]) == blockEnd {
		rest = rest[len(blockEnd)+crc32.Size:]
	}
	return part, rest
}

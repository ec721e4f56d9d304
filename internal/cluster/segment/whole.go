package segment

import (
	"math"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/postings"
)

// WholeGuide is a guide with all its bytes.
type WholeGuide struct {
	*Guide
	data []byte
}

// ReadWholeGuide tests all of the guide's checksums.
func ReadWholeGuide(place model.GuideSpan, read func(Span) ([]byte, error)) (WholeGuide, error) {
	if place.HeadSize >= place.Size {
		return WholeGuide{}, ErrCorrupt
	}
	data, err := read(Span{place.Offset, place.Size})
	if err != nil {
		return WholeGuide{}, err
	}
	place.Offset = 0
	g, err := ParseGuide(data[:place.HeadSize], place)
	if err == nil {
		_, err = cutChecksum(data[place.HeadSize:])
	}
	return WholeGuide{g, data}, err
}

func (g WholeGuide) read(t postings.Table) *postings.Reader { return t.Read(SpanOf(t).In(g.data, 0)) }

// Lists reports whether the guide may have an event whose shard key is wanted.
func (g WholeGuide) Lists(wanted func(shardKey uint32) bool) bool {
	return mayList(g.read(g.Accounts), wanted)
}

// Lists is WholeGuide.Lists for a guide that has yet to be read.
func Lists(place model.GuideSpan, wanted func(shardKey uint32) bool, read func(Span) ([]byte, error)) (bool, error) {
	accounts, err := ReadAccounts(place, 0, math.MaxUint32, read)
	return err == nil && mayList(accounts, wanted), err
}

func mayList(r *postings.Reader, wanted func(uint32) bool) bool {
	for r.Next() {
		if wanted(r.Key) {
			return true
		}
	}
	return r.Err != nil
}

// ReadAccounts reads at least the accounts from one shard key to another from the guide at a place.
func ReadAccounts(place model.GuideSpan, first, last uint32, read func(Span) ([]byte, error)) (*postings.Reader, error) {
	if !place.Exists() {
		return nil, ErrCorrupt
	}
	data, err := read(HeadOf(place))
	if err != nil {
		return nil, err
	}
	g, err := ParseGuide(data, place)
	if err != nil {
		return nil, err
	}
	table := g.Accounts.Between(first, last)
	if len(table) > 0 {
		data, err = read(SpanOf(table))
	}
	return table.Read(data), err
}

// SpanOf is where a table lies.
func SpanOf(t postings.Table) Span {
	offset, length := t.Range()
	return Span{offset, length}
}

package segment

import (
	"maps"
	"slices"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/postings"
)

// AnyTopic is that of the events whose topics or subjects are too many to list, or cannot be read. Any search by either must take them.
const AnyTopic = "*"

// Guide finds the events above After, up to Last, by account, subject and topic. It may name more than was asked
// for, and never less. This is its head: the rest is read as it is needed.
//
// A segment has a guide to its own events, and may carry one to those of earlier segments. Guides name events
// by their seqs, so they stay true when a segment is written again.
type Guide struct {
	model.SeqRange
	// Accounts lists every event by its shard key. In a carried guide its notes are Hints, as are those of Wide.
	Accounts postings.Table
	// Mentions lists events by the shard keys of their subjects, and of the names of Listed topics.
	Mentions postings.Table
	// Wide is what a model.Carried says.
	Wide   postings.Table
	Topics []Topic
	// recordBytes is the size of the pages of all the events.
	recordBytes int64
}

// Topic says where the events are that have a message of a collection, or of a kind such as #account.
type Topic struct {
	Name string
	// Unguided means that this guide does not say: they are too many. Otherwise each is in Copies, or Listed in Mentions.
	Unguided, Listed bool
	Copies           Pages
}

// pack leaves the offsets as they are in a file in which the head ends at body.
func (g *Guide) pack(p *codec.Packer, body uint32) {
	codec.Number(p, &g.After)
	codec.Number(p, &g.Last)
	codec.Number(p, &g.recordBytes)
	codec.Length(p, &g.Topics)
	for i := range g.Topics {
		t := &g.Topics[i]
		p.Text(&t.Name)
		p.Flags(&t.Unguided, &t.Listed)
		body = t.Copies.pack(p, g.After, body)
	}
	g.Accounts.Pack(p, &body)
	g.Mentions.Pack(p, &body)
	g.Wide.Pack(p, &body)
}

// HeadOf is the span that ParseGuide takes.
func HeadOf(place model.GuideSpan) Span { return Span{place.Offset, place.HeadSize} }

// ParseGuide reads the head of the guide at a place.
func ParseGuide(head []byte, place model.GuideSpan) (*Guide, error) {
	packed, err := cutChecksum(head)
	if err != nil {
		return nil, err
	}
	g, p := new(Guide), codec.Unpacking(packed)
	g.pack(&p, HeadOf(place).End())
	if p.End() != nil {
		return nil, ErrCorrupt
	}
	return g, nil
}

// Size is about how much memory the guide's head takes.
func (g *Guide) Size() int64 {
	const guideSize, postingsPageSize, pageSize, topicSize = 256, 12, 24, 64
	size := guideSize + postingsPageSize*(len(g.Accounts)+len(g.Mentions)+len(g.Wide))
	for _, t := range g.Topics {
		size += topicSize + len(t.Name) + pageSize*len(t.Copies)
	}
	return int64(size)
}

// GuideDraft is a guide that has no place in a file yet.
type GuideDraft struct {
	head                     Guide // without topics and tables
	topics                   map[string]*topicDraft
	accounts, mentions, wide postings.Writer
}

type topicDraft struct {
	Topic
	copies []byte
}

func newDraft(seqs model.SeqRange) *GuideDraft {
	return &GuideDraft{
		head: Guide{SeqRange: seqs}, topics: map[string]*topicDraft{},
		accounts: postings.Writer{Base: seqs.After}, mentions: postings.Writer{Base: seqs.After},
	}
}

func (d *GuideDraft) topic(name string) *topicDraft {
	if d.topics[name] == nil {
		d.topics[name] = &topicDraft{Topic: Topic{Name: name}}
	}
	return d.topics[name]
}

// appendTo appends the head, the copies by topic, the tables, and a checksum of it all. It uses the draft up.
func (d *GuideDraft) appendTo(file []byte) ([]byte, model.GuideSpan) {
	if d == nil {
		return file, model.GuideSpan{}
	}
	g, start := &d.head, len(file)
	var body [][]byte
	for _, name := range slices.Sorted(maps.Keys(d.topics)) {
		g.Topics, body = append(g.Topics, d.topics[name].Topic), append(body, d.topics[name].copies)
	}
	finish := func(w *postings.Writer) postings.Table {
		table, data := w.Finish()
		body = append(body, data)
		return table
	}
	g.Accounts, g.Mentions, g.Wide = finish(&d.accounts), finish(&d.mentions), finish(&d.wide)
	p := codec.Packing(file)
	g.pack(&p, 0)
	file = codec.AppendChecksum(p.Packed(), start)
	headSize := len(file) - start
	for _, part := range body {
		file = append(file, part...)
	}
	file = codec.AppendChecksum(file, start+headSize)
	return file, model.GuideSpan{Offset: uint32(start), HeadSize: uint32(headSize), Size: uint32(len(file) - start)}
}

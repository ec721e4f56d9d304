package render

import (
	"sort"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/filter"
)

// picker finds the messages of one block that a stream wants. Nothing else decides that.
type picker struct {
	*Stream
	block *block.Block
}

// pick returns a picker that is valid until the next.
func (s *Stream) pick(b *block.Block) picker {
	s.topics = s.topics[:0]
	if s.Filter.DIDs() == 0 { // or it comes to fewer messages than the block has topics
		for _, name := range b.Collections {
			s.topics = append(s.topics, s.Filter.Interest(name))
		}
	}
	return picker{s, b}
}

func (p picker) interest(topic uint32) filter.Interest {
	if len(p.topics) == 0 {
		return p.Filter.Interest(p.block.Collections[topic])
	}
	return p.topics[topic]
}

// WantsAny reports whether a block in one of the stream's forms has a message for it above a seq.
func (s *Stream) WantsAny(b *block.Block, after model.Seq) bool {
	return s.pick(b).next(b.FirstAbove(after)) < len(b.Events)
}

// next returns the index of the first wanted message from i on, or the number of events.
func (p picker) next(i int) int {
	events := p.block.Events
	for i = p.nextLikely(i); i < len(events) && !p.wants(i); {
		i = p.nextLikely(i + 1)
	}
	return i
}

// nextLikely passes over what the filter's narrowest part rules out, in about a nanosecond each.
func (p picker) nextLikely(i int) int {
	b := p.block
	switch {
	case p.Filter.DIDs() > 0:
		return nextWithKey(b.Events, i, p.Filter.Authors())
	case !p.Form.Records:
		return i
	case len(p.topics) == 0:
		return len(b.Events)
	}
	topics, mentions, subjects := p.topics, p.mentionsFrom(i), p.Filter.Subjects()
	for ; i < len(b.Events) && topics[b.Subjects[i].Collection] != filter.Wanted; i++ {
		for ; len(mentions) > 0 && int(mentions[0].Message) == i; mentions = mentions[1:] {
			if subjects.Sifts(mentions[0].ShardKey) {
				return i
			}
		}
	}
	return i
}

func nextWithKey(events []block.Event, i int, accounts *filter.Accounts) int {
	for ; i < len(events); i++ {
		if key := events[i].ShardKey; accounts.Sifts(key) && accounts.HasKey(key) {
			break
		}
	}
	return i
}

// mentionsFrom returns those of message i and later, if the filter asks for any.
func (p picker) mentionsFrom(i int) []block.Mention {
	if p.Filter.Subjects().Len() == 0 {
		return nil
	}
	all := p.block.Mentions
	return all[sort.Search(len(all), func(j int) bool { return int(all[j].Message) >= i }):]
}

func (p picker) hasSubject(i int) bool {
	for _, m := range p.mentionsFrom(i) {
		if int(m.Message) > i {
			break
		} else if p.Filter.Subjects().Has(m.ShardKey, m.Account) {
			return true
		}
	}
	return false
}

func (p picker) wants(i int) bool {
	b, ev := p.block, &p.block.Events[i]
	if !b.HasMessage(i) || !p.Start.admits(ev) || !p.Shard.Has(ev.ShardKey) {
		return false
	}
	if !p.Form.Records {
		return p.Filter.DIDs() == 0 || p.wantsFrame(b.Frame(i))
	}
	about := &b.Subjects[i]
	interest := p.interest(about.Collection)
	return (interest == filter.Wanted || interest == filter.BySubject && p.hasSubject(i)) &&
		p.Filter.WantsSize(int(about.Size)) && (p.Filter.DIDs() == 0 || p.Filter.Authors().Has(ev.ShardKey, about.Account))
}

// wantsFrame is true of one that cannot be read, since a consumer can drop it but not get it back.
func (p picker) wantsFrame(frame []byte) bool {
	var view event.View
	return view.Load(frame) != nil || p.Filter.Authors().Has(filter.Hash(view.DID))
}

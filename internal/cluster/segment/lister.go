package segment

import (
	"maps"
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/postings"
)

const (
	// maxTopics of a segment are told apart. Further ones are AnyTopic.
	maxTopics = 1024
	// A topic is rare while it has at most fewEvents, and one in rareShare besides. Above one in commonShare it is not worth listing.
	fewEvents, rareShare, commonShare = 64, 32, 6
	// An event is copied only if it takes at most maxCopy, and all copies take at most one byte in copiesShare of the records.
	maxCopy, copiesShare = 16 << 10, 16
	// maxSaved bounds the memory of the events that may yet be copied.
	maxSaved = 8 << 20
)

// lister makes the guide to a segment's own events. The zero value is ready.
type lister struct {
	topics             map[string]*topicList
	accounts, mentions []postings.Posting
	plainBytes, saved  int
}

// topicList has each event of a topic once: saved in case it is copied, or else as a seq.
type topicList struct {
	name       string
	last       model.Seq
	seqs       []model.Seq
	saved      []encoded
	savedBytes int
}

func (t *topicList) count() int { return len(t.seqs) + len(t.saved) }

func (l *lister) add(ev encoded, a *about) {
	l.accounts = append(l.accounts, postings.Posting{Key: ev.ShardKey, At: ev.Seq})
	for _, key := range a.subjects {
		l.mentions = append(l.mentions, postings.Posting{Key: key, At: ev.Seq})
	}
	size := len(ev.text) + len(ev.hashes)
	l.plainBytes += size
	for _, name := range a.topics {
		switch t := l.topic(name); {
		case t.count() > 0 && t.last == ev.Seq:
		case size <= maxCopy && l.saved < maxSaved && t.count() < fewEvents+len(l.accounts)/rareShare:
			t.last, t.saved, t.savedBytes, l.saved = ev.Seq, append(t.saved, ev.clone()), t.savedBytes+size, l.saved+size
		default:
			t.last, t.seqs = ev.Seq, append(t.seqs, ev.Seq)
		}
	}
}

func (l *lister) topic(name []byte) *topicList {
	if l.topics == nil {
		l.topics = map[string]*topicList{}
	}
	t := l.topics[string(name)]
	if t == nil && len(l.topics) >= maxTopics && string(name) != AnyTopic {
		return l.topic([]byte(AnyTopic))
	} else if t == nil {
		t = &topicList{name: string(name)}
		l.topics[t.name] = t
	}
	return t
}

// finish copies the smallest topics first. It writes over the pager's data and pages.
func (l *lister) finish(recordBytes int, copier *pager) *GuideDraft {
	if len(l.accounts) == 0 {
		return nil
	}
	d := newDraft(model.SeqRange{After: l.accounts[0].At - 1, Last: l.accounts[len(l.accounts)-1].At})
	d.head.recordBytes = int64(recordBytes)
	room := l.plainBytes / copiesShare
	for _, list := range slices.SortedFunc(maps.Values(l.topics), func(a, b *topicList) int {
		return byWorth(a.name, b.name, int64(a.savedBytes), int64(b.savedBytes))
	}) {
		t := d.topic(list.name)
		if t.Unguided = list.count() > fewEvents+len(l.accounts)/commonShare; t.Unguided {
			continue
		}
		if list.savedBytes <= room && len(list.saved) > len(list.seqs) {
			t.Copies, t.copies = copier.copy(list.saved)
			room, list.saved = room-list.savedBytes, nil
		}
		for _, ev := range list.saved {
			list.seqs = append(list.seqs, ev.Seq)
		}
		key := model.ShardKey(list.name)
		for _, seq := range list.seqs {
			t.Listed, l.mentions = true, append(l.mentions, postings.Posting{Key: key, At: seq})
		}
	}
	d.accounts.Add(l.accounts)
	d.mentions.Add(l.mentions)
	return d
}

func (p *pager) copy(events []encoded) (Pages, []byte) {
	p.data, p.pages = nil, nil
	for _, ev := range events {
		p.begin(ev.Event)
		p.text, p.hashes = append(p.text, ev.text...), append(p.hashes, ev.hashes...)
		p.endIfFull()
	}
	p.end()
	return p.pages, p.data
}

package segment

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"strings"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/postings"
)

const (
	// maxMergedTopics are told apart. With more, every search by topic is left to the segments' own guides.
	maxMergedTopics = 8192
	// The copies of a merged guide take at most one byte in mergedCopiesShare of the records.
	mergedCopiesShare = 24
	// Smaller pages are listed together, or the head would have an entry for each topic and segment.
	mergedPage = 16 << 10
)

// Merge makes the guide that a segment carries, from the own guides and locators of the segments in its range, in order. Earlier has
// the accounts from WideAfter to there, at least those of the slice. It calls pause after each short step.
func Merge(c *model.Carried, guides []WholeGuide, locators []Locator, earlier []*postings.Reader, pause func()) (*GuideDraft, error) {
	d := newDraft(c.SeqRange)
	var accounts, mentions []*postings.Reader
	for _, g := range guides {
		accounts, mentions = append(accounts, g.read(g.Accounts)), append(mentions, g.read(g.Mentions))
		earlier = append(earlier, g.read(g.Accounts.Between(c.Slice.Keys())))
		d.head.recordBytes += g.recordBytes
	}
	d.mergeTopics(guides)
	d.wide.Base, d.wide.Notes, d.accounts.Notes = c.WideAfter, true, true
	hint := func(p *postings.Posting) bool {
		if i := sort.Search(len(locators), func(i int) bool { return locators[i].row.Last >= p.At }); p.At > c.After && i < len(locators) {
			p.Note = uint32(locators[i].hint(p.At))
		}
		return true
	}
	return d, cmp.Or(
		d.accounts.Merge(accounts, hint, pause), d.mentions.Merge(mentions, func(*postings.Posting) bool { return true }, pause),
		d.wide.Merge(earlier, func(p *postings.Posting) bool { return model.SliceOf(p.Key) == c.Slice && hint(p) }, pause))
}

// mergeTopics takes the copies of the smallest topics as they are, since each page decodes alone.
func (d *GuideDraft) mergeTopics(guides []WholeGuide) {
	sizes := map[string]int64{}
	for _, g := range guides {
		for _, t := range g.Topics {
			if d.topics[t.Name] == nil && len(d.topics) >= maxMergedTopics {
				t = Topic{Name: AnyTopic, Unguided: true}
			}
			merged := d.topic(t.Name)
			merged.Unguided, merged.Listed = merged.Unguided || t.Unguided, merged.Listed || t.Listed
			sizes[t.Name] += int64(t.Copies.Span().Length)
		}
	}
	room := d.head.recordBytes / mergedCopiesShare
	for _, name := range slices.SortedFunc(maps.Keys(sizes), func(a, b string) int { return byWorth(a, b, sizes[a], sizes[b]) }) {
		t := d.topics[name]
		if t.Unguided = t.Unguided || sizes[name] > room; !t.Unguided {
			room -= sizes[name]
		}
	}
	for _, g := range guides {
		for _, t := range g.Topics {
			if merged := d.topics[t.Name]; merged != nil && !merged.Unguided {
				merged.addCopies(t.Copies, g.data)
			}
		}
	}
}

// byWorth is the order in which topics are copied: the kinds, which nearly every filter passes, and then the smallest.
func byWorth(a, b string, sizeA, sizeB int64) int {
	rank := func(name string) int { return len(strings.TrimPrefix(name, "#")) - len(name) }
	return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(sizeA, sizeB), cmp.Compare(a, b))
}

func (t *topicDraft) addCopies(pages Pages, data []byte) {
	for _, page := range pages {
		if n := len(t.Copies); n == 0 || t.Copies[n-1].Length >= mergedPage {
			t.Copies = append(t.Copies, Page{Span: Span{Offset: uint32(len(t.copies))}})
		}
		last := &t.Copies[len(t.Copies)-1]
		last.Last, last.Length, t.copies = page.Last, last.Length+page.Length, append(t.copies, page.In(data, 0)...)
	}
}

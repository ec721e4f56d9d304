package model

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"math"
	"slices"

	"driftwood.example/driftwood/internal/atproto/tid"
)

// Ruling is a takedown, a ban, a redaction, a grant or a decision to read a host, or the reversal of one. The stores and
// the archive keep copies, so that a state which has gone back learns of those that came later.
type Ruling struct {
	Stamp    RulingStamp
	Kind     RulingKind
	Subjects []string  // DIDs, hosts, domains or ranges of addresses
	Host     string    `cbor:",omitempty"` // if the operator named a host, whose accounts these are
	Undo     bool      `cbor:",omitempty"`
	Revs     []tid.TID `cbor:",omitempty"` // of a redaction: the last that was relayed of each subject
	// The rest need Version7.
	Notices []Noticed `cbor:",omitempty"` // of a redaction, for each subject
	// Ahead are the indexes of the accounts that had never been looked up, and so were not announced.
	Ahead []int `cbor:",omitempty"`
	// Restated is set for a redaction that was made before there were rulings. It takes nobody down: their takedowns are restated too.
	Restated  *RedactionName `cbor:",omitempty"`
	Cursors   []int64        `cbor:",omitempty"` // from which each added host is read
	Strangers bool           `cbor:",omitempty"` // no operator has added those; it needs Version8
	Drop      *DroppedSpan   `cbor:",omitempty"`
	// Withheld has, for the reversal of a takedown, what that had kept from the feed of some subjects. Only Version7 uses it.
	Withheld []WithheldRevs `cbor:",omitempty"`
	// AsOf is set if it only restates what a state had in force, with no ruling ever. It is the head at which that state
	// moved to Version7. The stamp then says nothing of when it was decided, since an old disk restates what is long reversed.
	AsOf *Seq `cbor:",omitempty"`
	// Jumped goes with AsOf, and is the seqs that the state had passed over by then. It needs Version8.
	Jumped []SeqRange `cbor:",omitempty"`
	// Late are the rulings that a RuledLate repeats, in order.
	Late []Ruling `cbor:",omitempty"`
	// Grant is all that a RuledGrant leaves under its name.
	Grant *Grant `cbor:",omitempty"`
	// Limits is the change that a RuledHostLimits or RuledDomainLimits makes, unless Undo clears them.
	Limits *LimitsChange `cbor:",omitempty"`
	// Act is all that a RuledAct has.
	Act *Act `cbor:",omitempty"`
	// Reversed is set only by NoteReversed, and is never stored.
	Reversed []string `cbor:"Lifted,omitempty"`
}

// LimitsChange leaves a limit as it is if that is nil.
type LimitsChange struct {
	EventsPerSecond *float64 `cbor:",omitempty"`
	Accounts        *int64   `cbor:",omitempty"`
}

// WithheldRevs are those that an account wrote while it was taken down.
type WithheldRevs struct {
	DID  string
	Revs RevSpan
}

// RevSpan is some of an account's revs.
type RevSpan struct{ After, Last tid.TID }

// Has reports whether a rev is among them.
func (s RevSpan) Has(rev tid.TID) bool { return s.After < rev && rev <= s.Last }

// RedactionName tells a redaction from those of other histories.
type RedactionName struct {
	Number  uint64
	Through Seq
}

// Noticed is where an account's last #identity or #account was in its host's stream.
type Noticed struct {
	Host   string `cbor:",omitempty"`
	Epoch  uint32 `cbor:",omitempty"`
	Seq    int64  `cbor:",omitempty"`
	Status Status // as the host last gave it
	// Times are those that the host wrote in its last few, and end with this one's.
	Times []int64 `cbor:",omitempty"`
}

// Includes reports whether a notice that bears a time is one of those, or is older than all.
func (n Noticed) Includes(micros int64) bool {
	return len(n.Times) > 0 && (slices.Contains(n.Times, micros) || micros < slices.Min(n.Times))
}

// Endless is above every seq of a host.
const Endless = math.MaxInt64

// DroppedSpan is the seqs of a host that an operator has had passed over.
type DroppedSpan struct {
	// From is how far the host had been read, in the epochs of the history that did so.
	From    StreamPosition
	Through int64  // Endless while a takedown or a removal stands
	Digest  uint64 // of the event at Through
	Micros  int64  // when that was known to be sent
	// SoFar says that a takedown goes on dropping what the host sends later.
	SoFar bool `cbor:",omitempty"`
}

// RulingKind is stored, so each keeps its number.
type RulingKind uint8

const (
	RuledTakedown RulingKind = iota + 1
	RuledHostTakedown
	RuledRedaction
	RuledHostBan
	RuledDomainBan
	RuledConsumerBan
	// The rest need Version7.
	RuledCrawlClosed
	// RuledHost adds hosts, or with Undo removes one from the start of the Drop.
	RuledHost
	// RuledDrop takes a host's cursor away, or with Undo gives it the one at the end of the Drop.
	RuledDrop
	// RuledLate needs Version8, and repeats rulings that a state has taken after later ones. So a copy
	// that has all rulings up to a stamp, or is asked for those after one, misses none that the state has taken.
	RuledLate
	// RuledGrant needs Version8.
	RuledGrant
	// RuledAct needs Version8, and carries a row of the audit through a restore. It decides nothing.
	RuledAct
	// RuledHostLimits and RuledDomainLimits need Version9. The empty domain is the default.
	RuledHostLimits
	RuledDomainLimits
)

// kindTraits are what the rules go by. A kind that is not listed has none.
type kindTraits struct {
	// takesDown is set if the subjects are accounts that go down. The reversal of any such kind reverses them all.
	takesDown bool
	// erases is set if their events go too, which no reversal brings back.
	erases bool
	// needsVersion7 is set if the sixth release decided this without a ruling.
	needsVersion7 bool
	// does and undoes say to an operator what a ruling and its reversal do.
	does, undoes string
}

var rulingKinds = map[RulingKind]kindTraits{
	RuledTakedown:     {takesDown: true, does: "take down account", undoes: "restore account"},
	RuledHostTakedown: {takesDown: true, does: "take down account with its host", undoes: "restore account with its host"},
	RuledRedaction:    {takesDown: true, erases: true, does: "redact account"},
	RuledHostBan:      {does: "ban host", undoes: "unban host"},
	RuledDomainBan:    {does: "ban domain", undoes: "unban domain"},
	RuledConsumerBan:  {does: "ban consumer", undoes: "unban consumer"},
	RuledCrawlClosed:  {needsVersion7: true, does: "close crawl", undoes: "open crawl"},
	RuledHost:         {needsVersion7: true, does: "add host", undoes: "remove host"},
	RuledDrop:         {needsVersion7: true, does: "drop backlog of host", undoes: "end dropped backlog of host"},
	RuledGrant:        {does: "grant", undoes: "revoke"},
	RuledHostLimits:   {does: "limit host", undoes: "clear limits of host"},
	RuledDomainLimits: {does: "limit domain", undoes: "clear limits of domain"},
}

// IsTakedown reports a kind that hides accounts until it is reversed, and erases nothing.
func (k RulingKind) IsTakedown() bool { return rulingKinds[k].takesDown && !rulingKinds[k].erases }

// NeedsVersion7 reports a kind of which the sixth release made no rulings, and so recorded no reversals.
func (k RulingKind) NeedsVersion7() bool { return rulingKinds[k].needsVersion7 }

// Action says to an operator what the ruling does to each subject.
func (r *Ruling) Action() string {
	text := rulingKinds[r.Kind].does
	if r.Undo {
		text = rulingKinds[r.Kind].undoes
	}
	return cmp.Or(text, "of a newer program")
}

// RulingStamp names a ruling, and orders those of all histories without a clock, since each jump raises the head.
type RulingStamp struct {
	Head   Seq
	Number uint64
}

// Compare puts the earlier first.
func (s RulingStamp) Compare(other RulingStamp) int {
	return cmp.Or(cmp.Compare(s.Head, other.Head), cmp.Compare(s.Number, other.Number))
}

// Key sorts as the stamps do.
func (s RulingStamp) Key() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(s.Head)), s.Number)
}

// BranchEnd names a branch's rulings up to one, so that an answer covers none that its operator has not been shown.
type BranchEnd struct {
	Branch uint64
	Last   RulingStamp
}

const branchEndLayout = "%x-%x-%x"

func (e BranchEnd) String() string {
	return fmt.Sprintf(branchEndLayout, e.Branch, e.Last.Head, e.Last.Number)
}

// ParseBranchEnd reverses String.
func ParseBranchEnd(text string) (e BranchEnd, valid bool) {
	_, err := fmt.Sscanf(text, branchEndLayout, &e.Branch, &e.Last.Head, &e.Last.Number)
	return e, err == nil && e.String() == text
}

// TakesDown reports whether its subjects are accounts that it takes down.
func (r *Ruling) TakesDown() bool { return rulingKinds[r.Kind].takesDown && !r.Undo }

// Reverses reports whether this later ruling undoes an earlier one, for the subjects that they share.
func (r *Ruling) Reverses(earlier *Ruling) bool {
	if r.Kind == RuledHostTakedown && r.Undo { // it leaves alone what went down in any other way
		return earlier.Kind == r.Kind && earlier.Host == r.Host && !earlier.Undo
	}
	alike := r.Kind == earlier.Kind || rulingKinds[r.Kind].takesDown && rulingKinds[earlier.Kind].takesDown
	return alike && r.AsOf == nil && r.Undo != earlier.Undo
}

// NeedsVersion7 reports whether an earlier program would take it for something else, or keep only a part of it.
func (r *Ruling) NeedsVersion7() bool {
	return r.Kind.NeedsVersion7() || r.Restated != nil || r.AsOf != nil
}

// NoteReversed gives each takedown, among some rulings in order, the accounts that a later one restores.
// To apply both would leave those down, or without their kept records, until their host answers again, which it may never do.
func NoteReversed(rulings []Ruling) {
	reversals := map[string][]*Ruling{}
	for i := range slices.Backward(rulings) {
		r := &rulings[i]
		reverses := func(later *Ruling) bool { return later.Reverses(r) }
		for _, subject := range r.Subjects {
			if r.Undo {
				reversals[subject] = append(reversals[subject], r)
			} else if r.Kind.IsTakedown() && slices.ContainsFunc(reversals[subject], reverses) {
				r.Reversed = append(r.Reversed, subject)
			}
		}
	}
}

// RulingSet sums up some rulings. Two sets that are equal have the same ones.
type RulingSet struct {
	Last          RulingStamp
	Count, Digest uint64
}

// Add takes one that the set does not have.
func (s *RulingSet) Add(stamp RulingStamp) {
	sum := fnv.New64a()
	_, _ = sum.Write(stamp.Key()) // it never fails
	s.Count++
	s.Digest += sum.Sum64()
	if stamp.Compare(s.Last) > 0 {
		s.Last = stamp
	}
}

// Gaps takes some rulings that the set lacks, in order. It returns a stamp for each run that their makers had before
// them, and that neither has. A ruling's number is one above the count of those, or else above the number of the last.
func (s RulingSet) Gaps(lacked []Ruling) (gaps []RulingStamp) {
	count, highest := s.Count, s.Last.Number
	for i := range lacked {
		stamp := lacked[i].Stamp
		if stamp.Number > max(count, highest)+1 {
			gaps = append(gaps, RulingStamp{Head: stamp.Head, Number: stamp.Number - 1})
		}
		count, highest = count+1, max(highest, stamp.Number)
	}
	return gaps
}

// Size is the count of its subjects, and of those that it repeats.
func (r *Ruling) Size() int {
	size := len(r.Subjects)
	if r.Kind == RuledRedaction && r.Host != "" { // a host with no accounts still has a shelf
		size = max(size, 1)
	}
	if r.Act != nil {
		size += actSize
	}
	for i := range r.Late {
		size += r.Late[i].Size()
	}
	return size
}

// WithRepeated returns some rulings and those that they repeat, in order and each once.
func WithRepeated(rulings []Ruling) []Ruling {
	all := slices.Clone(rulings)
	for i := range rulings {
		all = append(all, rulings[i].Late...)
	}
	slices.SortStableFunc(all, func(a, b Ruling) int { return a.Stamp.Compare(b.Stamp) })
	return slices.CompactFunc(all, func(a, b Ruling) bool { return a.Stamp == b.Stamp })
}

// RulingPage is about how many subjects one call or command carries.
const RulingPage = 5000

// FirstRulings returns a page of them.
func FirstRulings(rulings []Ruling) []Ruling {
	subjects := 0
	for i := range rulings {
		subjects += rulings[i].Size()
		if subjects >= RulingPage {
			return rulings[:i+1]
		}
	}
	return rulings
}

// FillsPage reports whether a page that began with some rulings would take no more.
func FillsPage(rulings []Ruling) bool {
	subjects := 0
	for i := range rulings {
		subjects += rulings[i].Size()
	}
	return subjects >= RulingPage
}

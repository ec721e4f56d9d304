package triage

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/sig"
	"driftwood.example/driftwood/internal/atproto/verify"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

var key1, key2, forged = sig.Key{1, 1}, sig.Key{1, 2}, sig.Key{1, 9}

const buffered = 128 << 20

// world plays everything around a core: hosts, verifiers, sequencer, directory and clock.
type world struct {
	failsFor string // DIDs that begin so get no answer
	core     *Core
	now      time.Time

	directory map[string]model.Identity
	stored    map[string]control.StoredIdentity
	returned  map[string]bool
	down      bool
	roundTrip time.Duration // to the directory
	lookups   map[string]int
	queried   int
	asked     []*Lookup

	hosts   map[model.HostID]*testHost
	claims  []model.Claim
	onBatch func(*Batch)
	verdict model.Verdict // if set, the sequencer refuses every claim
}

type testHost struct {
	world   *world
	name    string
	source  *Source
	seq     int64
	epoch   uint32
	cost    int
	owed    int
	held    int
	paused  bool
	settled model.StreamPosition
	refused map[string]int

	log     []event.Event // by seq - 1
	replays bool
	reread  int                       // connections for that
	aside   map[string]model.SetAside // as the sequencer has recorded it
}

func (h *testHost) Release(it *Item)               { h.owed -= it.Cost }
func (h *testHost) Hold(bytes int)                 { h.held += bytes }
func (h *testHost) Stored(*Item)                   {}
func (h *testHost) Recycle(*[]byte)                {}
func (h *testHost) Pause(paused bool)              { h.paused = paused }
func (h *testHost) Settled(p model.StreamPosition) { h.settled = p }
func (h *testHost) Accepted()                      {}
func (h *testHost) Mismatched(model.Refusal)       {}
func (h *testHost) Refused(_, label, _ string)     { h.refused[label]++ }

func newWorld() *world {
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	core := NewCore(now, buffered)
	return &world{
		core: core, now: now, directory: map[string]model.Identity{}, stored: map[string]control.StoredIdentity{},
		lookups: map[string]int{}, hosts: map[model.HostID]*testHost{}, onBatch: func(*Batch) {},
	}
}

func (w *world) host(name string) *testHost {
	id := model.HostID(len(w.hosts) + 1)
	h := &testHost{world: w, name: name, cost: 5000, refused: map[string]int{}, replays: true, aside: map[string]model.SetAside{}}
	h.source = w.core.NewSource(model.Host{ID: id, Name: name}, h)
	w.hosts[id] = h
	return h
}

// publish changes the directory, and know the sequencer's copy as well.
func (w *world) publish(did string, h *testHost, key sig.Key) {
	w.directory[did] = model.Identity{Host: h.name, Key: key}
}

func (w *world) know(did string, h *testHost, key sig.Key) {
	w.publish(did, h, key)
	w.stored[did] = control.StoredIdentity{Identity: w.directory[did], Fresh: model.IdentityLifetime}
}

// commit sends a commit that carries the key it was signed with in place of its CID.
func (h *testHost) commit(did string, key sig.Key) {
	ev := &event.Event{Kind: event.Commit, DID: did}
	copy(ev.Commit[:], key[:2])
	h.send(ev, nil)
}

func check(ev *event.Event, key sig.Key, _ time.Time) (verify.Head, error) {
	if [2]byte(ev.Commit[:2]) != [2]byte(key[:2]) {
		return verify.Head{}, verify.ErrSignature
	}
	return verify.Head{Rev: 1}, nil
}

func (h *testHost) notice(did string, kind event.Kind) {
	h.send(&event.Event{Kind: kind, DID: did}, nil)
}

func (h *testHost) send(ev *event.Event, invalid error) {
	h.seq++
	h.log = append(h.log, event.Event{Kind: event.Unknown, Seq: h.seq})
	if ev != nil {
		ev.Seq = h.seq
	}
	if ev != nil && invalid == nil {
		h.log[len(h.log)-1] = *ev
	}
	h.owed += h.cost
	w := h.world
	w.now = w.now.Add(time.Microsecond)
	w.core.Arrive(&Item{
		Source: h.source, Event: ev, Err: invalid, Position: model.StreamPosition{Epoch: h.epoch, Cursor: h.seq}, Read: w.now, Cost: h.cost,
	}, w.now)
}

func (w *world) verified(it *Item) {
	Verify([]*Item{it}, func(jobs []verify.Job, now time.Time) {
		jobs[0].Head, jobs[0].Err = check(jobs[0].Event, jobs[0].Key, now)
	}, w.now)
	w.core.Verified(it, w.now)
}

func (w *world) answerQuery(q *Query) {
	answer := make([]control.StoredIdentity, len(q.DIDs))
	for i, did := range q.DIDs {
		answer[i] = w.stored[did]
	}
	w.queried += len(q.DIDs)
	w.core.Stored(q, answer, w.now)
}

func (w *world) answerLookup(l *Lookup) {
	w.lookups[l.DID]++
	if w.down || w.failsFor != "" && strings.HasPrefix(l.DID, w.failsFor) {
		w.core.LookedUp(l, model.Identity{}, errors.New("no answer"), w.now)
		return
	}
	id := w.directory[l.DID]
	if id.Exists() {
		w.stored[l.DID] = control.StoredIdentity{Identity: id, Fresh: model.IdentityLifetime, Relayed: w.stored[l.DID].Relayed}
	}
	w.core.LookedUp(l, id, nil, w.now)
}

func (w *world) commitBatches() {
	for batch, _ := w.core.NextBatch(w.now); batch != nil; batch, _ = w.core.NextBatch(w.now) {
		first, receipt := len(w.claims), &model.Receipt{Number: batch.Number}
		for i, it := range batch.Items {
			w.claims = append(w.claims, it.Claim())
			if w.verdict != "" {
				receipt.Refused = append(receipt.Refused, model.RefusedClaim{Index: i, Verdict: w.verdict})
			}
		}
		for _, change := range batch.SetAside {
			aside := w.hosts[change.Host].aside
			if aside[change.DID] = change.SetAside; change.Empty() {
				delete(aside, change.DID)
			}
		}
		w.onBatch(batch)
		w.core.Committed(batch, w.claims[first:], receipt)
	}
}

func (w *world) replay(r *Rereading) {
	h := w.hosts[r.Source.ID]
	h.reread++
	r.Returned = w.returned
	for i := r.From - 1; h.replays && i < h.seq && !r.Done(); i++ {
		r.Take(new(h.log[i]), new(make([]byte, h.cost-ItemOverhead)), nil)
	}
	w.core.Reread(r, w.now)
}

// handOver gives the host a reader that knows only what the sequencer has recorded.
func (h *testHost) handOver() {
	core := h.world.core
	core.Drop(h.source)
	h.source = core.NewSource(model.Host{ID: h.source.ID, Name: h.name, Position: h.settled, SetAside: slices.SortedFunc(maps.Values(h.aside), byPlace)}, h)
	core.Adopt(h.source, h.world.now)
}

// settle does all the work that is due now.
func (w *world) settle() {
	for {
		if q := w.core.NextQuery(w.now); q != nil {
			w.answerQuery(q)
		} else if group := w.core.NextChecks(1); group != nil {
			for _, it := range group {
				w.verified(it)
			}
		} else if r := w.core.NextRereading(w.now); r != nil {
			w.replay(r)
		} else if !w.answerLookups() {
			w.now = w.now.Add(batchGap)
			w.commitBatches()
			return
		}
	}
}

// answerLookups answers those begun a round trip ago, and reports whether there were any.
func (w *world) answerLookups() (answered bool) {
	for l := w.core.NextLookup(w.now); l != nil; l = w.core.NextLookup(w.now) {
		w.asked = append(w.asked, l)
	}
	for ; len(w.asked) > 0 && w.now.Sub(w.asked[0].began) >= w.roundTrip; w.asked = w.asked[1:] {
		w.answerLookup(w.asked[0])
		answered = true
	}
	return answered
}

func (w *world) pass(d time.Duration) {
	w.settle()
	for end := w.now.Add(d); w.now.Before(end); {
		w.now = w.now.Add(TickInterval)
		w.core.Tick(w.now)
		w.settle()
	}
}

// take lists the claims since the last call, as host seqs with "!" before a refusal.
func (w *world) take() (list []string) {
	for _, claim := range w.claims {
		text := fmt.Sprint(claim.HostSeq)
		if claim.Kind == model.ClaimRefusal {
			text = "!" + text
		}
		list = append(list, text)
	}
	w.claims = nil
	return list
}

package triage

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
)

// history is a random run in which work finishes in any order, identities
// change, the directory fails and hosts are dropped.
type history struct {
	*world
	t       *testing.T
	random  *rand.Rand
	active  []*testHost
	pending []func()

	unclaimed map[model.HostID]map[int64]string // DIDs by host seq
	genuine   map[sent]bool                     // events that nothing ever spoke against
	skippable map[sent]bool                     // commits that an earlier reader relayed
	accepted  map[sent]bool
	lastClaim map[lineKey]int64
}

type sent struct {
	host model.HostID
	seq  int64
}

// Accounts below steadyAccounts never move or change their key.
const steadyAccounts, allAccounts = 3, 7

func TestRandomHistories(t *testing.T) {
	for seed := range uint64(150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			h := &history{
				world: newWorld(), t: t, random: rand.New(rand.NewPCG(seed, 0)),
				unclaimed: map[model.HostID]map[int64]string{}, genuine: map[sent]bool{}, skippable: map[sent]bool{}, accepted: map[sent]bool{}, lastClaim: map[lineKey]int64{},
			}
			h.onBatch = h.checkBatch
			h.active = []*testHost{h.host("a"), h.host("b")}
			h.active[0].source.claimed.Cursor = int64(seed)
			for i := range steadyAccounts {
				h.publish(fmt.Sprint(i), h.active[0], key1)
			}
			h.relayed("0", model.Relayed{Host: h.active[0].source.ID, Seq: int64(seed / 2)})
			for range 1500 {
				h.step()
			}
			h.checkEnd()
		})
	}
}

func pick[T any](h *history, from ...T) T { return from[h.random.IntN(len(from))] }

func (h *history) step() {
	switch n := h.random.IntN(1000); {
	case n < 300:
		h.sendEvent()
	case n < 450:
		h.startWork()
	case n < 850 && len(h.pending) > 0:
		i := h.random.IntN(len(h.pending))
		h.pending[i]()
		h.pending = slices.Delete(h.pending, i, i+1)
	case n < 900:
		h.commitBatches()
	case n < 970:
		h.now = h.now.Add(pick(h, TickInterval, TickInterval, 5*time.Second))
		h.core.Tick(h.now)
	case n < 990:
		did := fmt.Sprint(steadyAccounts + h.random.IntN(allAccounts-steadyAccounts))
		pick(h, h.know, h.publish)(did, pick(h, h.active...), pick(h, key1, key2))
	case n < 998:
		h.down = !h.down
	default:
		i := h.random.IntN(len(h.active))
		h.core.Drop(h.active[i].source)
		h.active[i].commit("0", key1)
		h.active[i] = h.host(h.active[i].name)
	}
}

func (h *history) sendEvent() {
	host, account, skippable := pick(h, h.active...), h.random.IntN(allAccounts), false
	did, id, genuine := fmt.Sprint(account), host.source.ID, account < steadyAccounts && host.name == "a"
	switch h.random.IntN(10) {
	case 0:
		host.send(nil, nil)
		return
	case 1:
		host.notice(did, pick(h, event.Account, event.Identity))
	case 2:
		host.send(&event.Event{Kind: event.Commit, DID: did}, event.ErrInvalid)
		genuine = false
	default:
		key := pick(h, key1, key1, key1, key2, forged)
		host.commit(did, key)
		genuine = genuine && key == key1
		skippable = h.stored[did].Relayed.Includes(id, 0, host.seq, 0)
	}
	if h.unclaimed[id] == nil {
		h.unclaimed[id] = map[int64]string{}
	}
	h.unclaimed[id][host.seq], h.genuine[sent{id, host.seq}] = did, genuine
	h.skippable[sent{id, host.seq}] = skippable
}

func (h *history) startWork() {
	for _, it := range h.core.NextChecks(2) {
		h.pending = append(h.pending, func() { h.verified(it) })
	}
	if q := h.core.NextQuery(h.now); q != nil {
		h.pending = append(h.pending, func() { h.answerQuery(q) })
	}
	if r := h.core.NextRereading(h.now); r != nil {
		h.pending = append(h.pending, func() { h.replay(r) })
	}
	if l := h.core.NextLookup(h.now); l != nil {
		h.pending = append(h.pending, func() { h.answerLookup(l) })
	}
}

func (h *history) checkBatch(batch *Batch) {
	for _, it := range batch.Items {
		claim := it.Claim()
		if it.again || it.Cost == 0 { // it has been refused before, or stands for one that was set aside
			require.False(h.t, h.accepted[sent{claim.Host, claim.HostSeq}] && h.genuine[sent{claim.Host, claim.HostSeq}] && claim.Kind != model.ClaimRefusal, "claimed twice")
			continue
		}
		h.accepted[sent{claim.Host, claim.HostSeq}] = it.Err == nil
		require.Equal(h.t, claim.DID, h.unclaimed[claim.Host][claim.HostSeq], "claimed twice")
		delete(h.unclaimed[claim.Host], claim.HostSeq)
		require.Greater(h.t, claim.HostSeq, h.lastClaim[lineKey{it.Source, claim.DID}], "out of order")
		h.lastClaim[lineKey{it.Source, claim.DID}] = claim.HostSeq
		if h.genuine[sent{claim.Host, claim.HostSeq}] {
			require.NoError(h.t, it.Err)
		}
		if claim.Kind == model.ClaimCommit {
			_, err := check(it.Event, claim.Key, h.now)
			require.NoError(h.t, err)
			require.NotEqual(h.t, forged, claim.Key)
		}
	}
	for _, progress := range batch.Progress {
		for seq, did := range h.unclaimed[progress.Host] {
			aside := h.hosts[progress.Host].aside[did]
			if seq <= progress.Position.Cursor && !h.skippable[sent{progress.Host, seq}] && (seq < aside.From || seq > aside.Through) {
				h.t.Fatalf("cursor %d passed unclaimed event %d", progress.Position.Cursor, seq)
			}
		}
	}
}

func (h *history) checkEnd() {
	h.down = false
	for _, finish := range h.pending {
		finish()
	}
	h.pass(4 * patience)
	for h.core.stalled.len() > 0 { // a probe of an unknown account is under way
		h.pass(TickInterval)
	}
	for _, host := range h.active {
		require.Equal(h.t, host.seq, host.settled.Cursor)
		require.Zero(h.t, host.source.mismatched)
	}
	for _, host := range h.hosts {
		require.Zero(h.t, host.owed)
		require.Zero(h.t, host.held)
		require.False(h.t, host.paused)
	}
	require.Equal(h.t, buffer{size: buffered}, h.core.buffer)
	require.Empty(h.t, h.core.lines)
	require.Zero(h.t, h.core.stalled.len())
}

package backfill

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/atproto/mst"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
	"driftwood.example/driftwood/internal/system/wait"
	"driftwood.example/driftwood/internal/system/work"
)

const (
	// A round checks one page of accounts, and asks their hosts about at most checkFetches. It rests checkRest times as long as it reads.
	checkPause, checkFetches, checkRest = 10 * time.Minute, 4, 20
	// checkedBytes is what a record takes while its account is checked.
	checkedBytes = 200
)

// checker goes round the accounts, and has those whose kept records are not their head's sent again.
type checker struct {
	*Keeper
	due time.Time
}

// sample is what a backfill would give of an account.
type sample struct {
	control.Debtor
	records map[string]cid.CID
}

func (s *sample) add(r *jetstream.Row) { s.records[pathOf(r)] = cid.Sum(r.Payload) }

func (s *sample) root() cid.CID {
	turn := work.Enter(work.Replay)
	defer func() { turn.Leave() }()
	var tree mst.Sorted
	for _, path := range slices.Sorted(maps.Keys(s.records)) {
		tree.Add([]byte(path), s.records[path].Link())
		turn = turn.Renew()
	}
	return tree.Root()
}

func (c *checker) check(ctx context.Context, state *control.KeptList) (more bool, err error) {
	if c.due.IsZero() {
		c.due = time.Now().Add(checkPause)
	}
	if time.Now().Before(c.due) {
		return wait.Sleep(ctx, time.Until(c.due)), nil
	}
	c.due = time.Time{}
	patterns, importing := state.Patterns()
	if len(importing) > 0 || state.Room.IsShort() { // what it found could not be kept
		return false, nil
	}
	page, err := control.CallOrGiveUp(ctx, c.Control, control.ListAccounts, &control.Page{After: state.Checked, Limit: records.MaxKeys})
	if err != nil {
		return false, err
	}
	var dids []string
	for i := range page.Accounts {
		if a := &page.Accounts[i]; !a.Status().Inactive {
			dids = append(dids, a.DID)
		}
	}
	samples, err := c.take(ctx, dids, patterns)
	if err != nil {
		return false, err
	}
	wrong := c.judge(ctx, samples, patterns)
	if len(wrong) > 0 {
		c.Log.Warn("the kept records of some accounts differ from their heads, and are fetched again", "dids", wrong)
	}
	return false, c.commit(ctx, &control.KeptChange{Epoch: state.Epoch, Owed: wrong, Checked: &page.Next})
}

// take leaves out the accounts that owe records or change meanwhile, and the largest if memory is short.
func (c *checker) take(ctx context.Context, dids []string, patterns model.Patterns) (still []*sample, err error) {
	request := &control.DebtsRequest{DIDs: dids}
	before, err := control.CallOrGiveUp(ctx, c.Control, control.Debts, request)
	if err != nil || len(dids) == 0 {
		return nil, err
	}
	samples, name := map[string]*sample{}, &records.Name{Selection: records.Selection{Collections: patterns}}
	for i, did := range dids {
		samples[did] = &sample{before.Debtors[i], map[string]cid.CID{}}
	}
	name.Selection.Keys = shardKeys(dids)
	wait.Sleep(ctx, control.KeptLag+idlePause)
	state, err := c.Server.fresh(ctx, &name.Selection, 0)
	if err != nil {
		return nil, err
	}
	name.Epoch, name.Tip = state.Epoch, state.Through
	room, rested := int(c.FileBytes/checkedBytes), time.Now()
	if err := c.Server.scan(ctx, name, model.SeqRange{Last: name.Tip}, func(r *jetstream.Row) bool {
		if s := samples[string(r.DID)]; s != nil {
			s.add(r)
			room--
		}
		if room < 0 {
			largest := slices.MaxFunc(slices.Collect(maps.Values(samples)), func(a, b *sample) int { return len(a.records) - len(b.records) })
			room += len(largest.records)
			delete(samples, largest.DID)
		}
		return len(samples) > 0
	}, func() { wait.Sleep(ctx, checkRest*time.Since(rested)); rested = time.Now() }); err != nil {
		return nil, err
	}
	after, err := control.CallOrGiveUp(ctx, c.Control, control.Debts, request)
	for i := 0; err == nil && i < len(dids); i++ {
		if s := samples[dids[i]]; s != nil && !s.Owed() && !after.Debtors[i].Unkept && s.Debtor.Debtor == after.Debtors[i].Debtor {
			still = append(still, s)
		}
	}
	return still, err
}

// judge needs no host where the records make up the head's tree. Otherwise only an export tells whether any is missing that could be kept.
func (c *checker) judge(ctx context.Context, samples []*sample, patterns model.Patterns) (wrong []string) {
	var suspects, unproved []*sample
	rand.Shuffle(len(samples), func(i, j int) { samples[i], samples[j] = samples[j], samples[i] })
	for _, s := range samples {
		switch {
		case !patterns.Cover(model.AllCollections) || s.Head.Root.IsZero():
			unproved = append(unproved, s)
		case s.root() != s.Head.Root:
			suspects = append(suspects, s)
		default:
			c.metrics.checks.WithLabelValues(matched).Inc()
		}
	}
	suspects = append(suspects, unproved...)
	for _, s := range suspects[:min(len(suspects), checkFetches)] {
		if same, known := c.compare(ctx, s, patterns); known && same {
			c.metrics.checks.WithLabelValues(matched).Inc()
		} else if known {
			c.metrics.checks.WithLabelValues(differed).Inc()
			wrong = append(wrong, s.DID)
		}
	}
	return wrong
}

func (c *checker) compare(ctx context.Context, s *sample, patterns model.Patterns) (same, known bool) {
	ctx, cancel := context.WithTimeout(ctx, fetchTime)
	defer cancel()
	a, found := &arrival{did: s.DID}, 0
	if c.ask(ctx, a, patterns) != nil || a.part.Rev != 0 && a.part.Rev != s.Head.Rev {
		return false, false
	}
	same = true
	whole := a.each(0, func(r *jetstream.Row) bool {
		if len(r.Payload) > 0 && r.Fits() {
			same, found = s.records[pathOf(r)] == cid.Sum(r.Payload), found+1
		}
		return same
	})
	return same && found == len(s.records), whole || !same
}

func pathOf(r *jetstream.Row) string { return string(r.Collection) + "/" + string(r.Rkey) }

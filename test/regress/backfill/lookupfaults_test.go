//go:build regress

package backfill

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/system/wait"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// stage is an account's notes after one of its host's events.
type stage struct {
	commit   string // empty for a status
	inactive bool
	records  map[string]uint64
}

// lookupRecord has what each account has been, and judges answers by what consumers had seen. It is safe for concurrent use.
type lookupRecord struct {
	feeds []*harness.Feed

	mu      sync.Mutex
	stages  map[*account][]stage
	answers map[string]int
}

// note comes before the relay can hear of the stage.
func (r *lookupRecord) note(a *account, commit string, inactive bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.stages[a] = append(r.stages[a], stage{commit, inactive, a.recordsIn(notes)})
}

func (r *lookupRecord) commit(a *account, writes ...atptest.Write) *atptest.Commit {
	commit := a.unseen(writes...)
	r.note(a, a.Head.Commit.String(), false)
	return commit
}

// act has an account do one thing. Every commit has a new record, so no two stages are alike.
func (r *lookupRecord) act(a *account, chance *rand.Rand) {
	key := 1 + chance.IntN(6)
	switch turn := chance.IntN(40); {
	case a.hidden:
		r.note(a, "", false)
		a.setStatus("")
	case turn == 0:
		r.note(a, "", true)
		a.setStatus("deactivated")
	case turn == 1:
		r.commit(a, a.put(notes, 0), a.put(notes, key))
	case turn < 16 && a.records[remove(notes, key).Path] != 0:
		a.send(r.commit(a, a.put(notes, 0), remove(notes, key)))
	default:
		a.send(r.commit(a, a.put(notes, 0), a.put(notes, key)))
	}
}

// seen is the newest stage whose commit any consumer has.
func (r *lookupRecord) seen(a *account) (newest int) {
	var heads []string
	for _, feed := range r.feeds {
		heads = append(heads, feed.History().Head(a.DID).CID)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, s := range r.stages[a] {
		if s.commit != "" && slices.Contains(heads, s.commit) {
			newest = i
		}
	}
	return newest
}

// look makes one lookup. Its answer must be of a stage that is no older than what had been seen before it.
func (r *lookupRecord) look(t *testing.T, a *account, n *harness.Node, chance *rand.Rand) {
	seen, name := r.seen(a), remove(notes, chance.IntN(7)).Path
	var got map[string]uint64
	var err error
	fits := func(s stage) bool { return !s.inactive && maps.Equal(s.records, got) }
	if chance.IntN(2) == 0 {
		var page recordPage
		page, err = a.page(n, notes, "")
		got = page.addTo(map[string]uint64{})
	} else {
		var found foundRecord
		if found, err = a.get(n, name); err == nil {
			got = map[string]uint64{name: found.short()}
		}
		fits = func(s stage) bool { return !s.inactive && s.records[name] == got[name] }
	}
	outcome := "answered"
	switch text := fmt.Sprint(err); {
	case strings.Contains(text, "RepoDeactivated"):
		outcome, fits = "inactive", func(s stage) bool { return s.inactive }
	case err != nil && !strings.Contains(text, "RecordNotFound"):
		outcome, fits = "failed", func(stage) bool { return !strings.Contains(text, "answered 4") }
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.answers[outcome]++
	assert.True(t, slices.ContainsFunc(r.stages[a][seen:], fits), "%s gave %v, %v for %s, and the stages since what was seen are %v", n.URL, got, err, name, r.stages[a][seen:])
}

func TestNoLookupIsOlderThanTheFeedThroughKillsAndPartitions(t *testing.T) {
	w, chance := newWorld(t), rand.New(rand.NewPCG(harness.Seed(), 0))
	r := &lookupRecord{stages: map[*account][]stage{}, answers: map[string]int{}}
	for range 4 {
		r.note(w.old(3, notes), "", false)
	}
	w.start(3, "--keep-records=all")
	w.requireFirstAnswer()
	for _, n := range w.nodes {
		r.feeds = append(r.feeds, harness.Follow(t, n.URL, 0))
	}
	looking, stop := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stop()
	for i := range 2 * len(w.nodes) {
		n, chance := w.nodes[i%len(w.nodes)], rand.New(rand.NewPCG(harness.Seed(), uint64(i)))
		readers.Go(func() {
			for wait.Sleep(looking, time.Duration(chance.IntN(300))*time.Millisecond) {
				r.look(t, w.accounts[chance.IntN(len(w.accounts))], n, chance)
			}
		})
	}
	work := func(length time.Duration) {
		for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(time.Duration(chance.IntN(300)) * time.Millisecond) {
			r.act(w.accounts[chance.IntN(len(w.accounts))], chance)
		}
	}
	for _, turn := range chance.Perm(2 * len(w.nodes)) {
		n := w.nodes[turn/2]
		work(4 * time.Second)
		if turn%2 == 0 {
			n.CutPower(t)
			work(8 * time.Second)
			n.Start(t)
		} else {
			harness.Cut(t, n.ClusterAddr, harness.Addresses(slices.Delete(slices.Clone(w.nodes), turn/2, turn/2+1)...)...)
			work(8 * time.Second)
			harness.Mend(t)
		}
		work(4 * time.Second)
		harness.AwaitHealth(t, w.nodes...)
	}
	stop()
	readers.Wait()
	t.Log(r.answers)
	require.Greater(t, r.answers["answered"], 1000)
	for _, a := range w.accounts {
		if a.hidden {
			a.setStatus("")
		}
		a.write(a.put(notes, 0))
		for _, n := range w.nodes {
			harness.Await(t, func() error { return a.compareLookups(n, notes, 100) })
		}
	}
}

// A leader that wakes does not know at once that it has been replaced.
func TestANodeThatWasPausedGivesNoOldAnswer(t *testing.T) {
	w := newWorld(t)
	alice := w.old(1, notes)
	w.start(3, "--keep-records=all")
	w.requireFirstAnswer()
	for turn := range 2 * len(w.nodes) {
		n := w.nodes[turn%3]
		harness.Await(t, func() error { return alice.compareLookups(n, notes, 100) })
		feed := harness.Follow(t, w.nodes[(turn+1)%3].URL, 0)
		resume := n.Pause()
		alice.write(alice.put(notes, turn+1))
		feed.AwaitHead(t, alice.DID, alice.Head.Commit.String())
		harness.Cut(t, n.ClusterAddr, w.nodes[(turn+1)%3].ClusterAddr, w.nodes[(turn+2)%3].ClusterAddr)
		time.AfterFunc(100*time.Millisecond, resume)
		_, err := alice.get(n, remove(notes, turn+1).Path)
		require.ErrorContains(t, err, "answered 503")
		harness.Mend(t)
		harness.AwaitHealth(t, w.nodes...)
	}
}

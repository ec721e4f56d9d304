package match

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/filter"
	"driftwood.example/driftwood/internal/role/edge/render"
	"driftwood.example/driftwood/internal/role/edge/skim"
	"driftwood.example/driftwood/internal/system/work"
)

// row is a message, in plain words. One without a topic is an event that has none.
type row struct {
	author, topic string
	subjects      []string
	size          int
}

// testLog is a Feed whose blocks stay at hand.
type testLog struct {
	mu     sync.Mutex
	head   model.Seq
	blocks map[model.Seq]*block.Block
	grown  chan struct{}
}

func newLog() (*testLog, *Matcher) {
	l := &testLog{blocks: map[model.Seq]*block.Block{}, grown: make(chan struct{})}
	return l, New(render.Form{Records: true}, func(form render.Form, after model.Seq) *block.Block {
		l.mu.Lock()
		defer l.mu.Unlock()
		b := l.blocks[after]
		if b != nil && !form.Records {
			return &block.Block{After: b.After, Last: b.Last, Selection: b.Selection, Events: b.Events}
		}
		return b
	}, func() time.Duration { return time.Duration(l.Head()%3) * time.Microsecond })
}

func (l *testLog) Head() model.Seq {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.head
}

func (l *testLog) Later(after model.Seq) <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	if after < l.head {
		return nil
	}
	return l.grown
}

// add appends a block with the rows in a cover. Without any rows the head moves past one that is not at hand.
func (l *testLog) add(cover model.Cover, rows ...row) {
	l.mu.Lock()
	defer l.mu.Unlock()
	f, b := block.NewFramer(), block.Block{After: l.head, Last: l.head + model.Seq(len(rows)) + 1, Selection: model.Selection{Cover: cover}}
	for i, r := range rows {
		key, account := filter.Hash([]byte(r.author))
		ev, about := block.Event{Seq: b.After + 1 + model.Seq(i), ShardKey: key}, block.Subject{Account: account, Size: uint32(r.size)}
		if !cover.Has(key) {
			continue
		} else if r.topic == "" {
			f.Add(ev, 0, false)
		} else {
			f.Add(ev, ws.OpText, false, []byte("{}"))
			about.Collection, b.Collections = uint32(len(b.Collections)), append(b.Collections, r.topic)
		}
		for _, did := range r.subjects {
			key, subject := filter.Hash([]byte(did))
			b.Mentions = append(b.Mentions, block.Mention{Account: subject, ShardKey: key, Message: uint32(len(b.Subjects))})
		}
		b.Subjects = append(b.Subjects, about)
	}
	if len(rows) > 0 {
		l.blocks[l.head] = f.Finish(b)
	}
	close(l.grown)
	l.head, l.grown = b.Last, make(chan struct{})
}

// sleeper is a consumer that sleeps once for each call of sleep.
type sleeper struct {
	*Seat
	options jetstream.Options
	wanted  *filter.Filter
	awake   bool
}

func (s *sleeper) want(tb testing.TB, options jetstream.Options) {
	var err error
	s.options = options
	s.wanted, err = filter.New(options)
	require.NoError(tb, err)
}

func (s *sleeper) sleep(l *testLog, through model.Seq) {
	s.awake = false
	go func() {
		s.Sleep(l, s.wanted, through, nil)
		s.awake = true
	}()
	synctest.Wait()
}

// wants is the plain scan.
func (s *sleeper) wants(r row) bool {
	o, kind := s.options, "commit"
	passes := func(wanted []string, matches func(string) bool) bool {
		return len(wanted) == 0 || slices.ContainsFunc(wanted, matches)
	}
	among := func(values ...string) func(string) bool {
		return func(wanted string) bool { return slices.Contains(values, wanted) }
	}
	hasTopic := func(pattern string) bool {
		prefix, isPrefix := strings.CutSuffix(pattern, "*")
		return r.topic == pattern || isPrefix && strings.HasPrefix(r.topic, prefix)
	}
	if other, isOther := strings.CutPrefix(r.topic, "#"); isOther {
		kind = other
	} else if r.topic == "" || !passes(o.WantedCollections, hasTopic) || !passes(o.WantedSubjects, among(r.subjects...)) {
		return false
	}
	return passes(o.Kinds, among(kind)) && passes(o.WantedDIDs, among(r.author)) && s.shard.Has(model.ShardKey(r.author)) &&
		(o.MaxMessageSizeBytes <= 0 || r.size <= o.MaxMessageSizeBytes)
}

type chance struct{ *rand.Rand }

func (c chance) of(choices ...string) string { return choices[c.IntN(len(choices))] }
func (c chance) did() string                 { return fmt.Sprintf("did:web:%d.test", c.IntN(30)) }

// some is empty half of the time.
func (c chance) some(draw func() string) (drawn []string) {
	for c.IntN(2) == 0 {
		drawn = append(drawn, draw())
	}
	return drawn
}

func (c chance) row() row {
	r := row{author: c.did(), size: c.IntN(100), topic: c.of("", "#identity", "#account", "#sync", "a.b.c", "a.b.c", "a.b.d", "a.b.c.d", "a.bc.d", "b.c.d")}
	if strings.Contains(r.topic, ".") {
		r.subjects = c.some(c.did)
	}
	return r
}

func (c chance) options(namesAuthors bool) jetstream.Options {
	o := jetstream.Options{WantedDIDs: c.some(c.did), MaxMessageSizeBytes: c.IntN(400) - 300}
	if o.Kinds = c.some(func() string { return c.of("commit", "commit", "identity", "account", "sync") }); o.Kinds == nil || slices.Contains(o.Kinds, "commit") {
		o.WantedSubjects, o.WantedCollections = c.some(c.did), c.some(func() string { return c.of("a.b.c", "a.b.d", "b.c.d", "a.*", "a.b.*", "a.b.c.*") })
	}
	if namesAuthors {
		o.WantedDIDs = append(o.WantedDIDs, c.did())
	}
	for _, dids := range []*[]string{&o.WantedDIDs, &o.WantedSubjects} {
		for i := range termsAtOnce * min(len(*dids), c.IntN(8)/7) {
			*dids = append(*dids, fmt.Sprintf("did:web:%d.example", i))
		}
	}
	return o
}

func TestExactlyThoseAreWokenForWhomAPlainScanFindsSomething(t *testing.T) {
	for seed := range uint64(13) {
		synctest.Test(t, func(t *testing.T) {
			c := chance{rand.New(rand.NewPCG(seed, 44))}
			l, m := newLog()
			crowd := make([]*sleeper, 1+c.IntN(80)+int(seed/12)*5*shortList)
			for i := range crowd {
				of := uint32(max(0, c.IntN(12)-7))
				crowd[i] = &sleeper{Seat: m.Seat(model.Shard{Index: c.Uint32N(max(of, 1)), Of: of})}
				crowd[i].want(t, c.options(seed%3 == 0))
				crowd[i].sleep(l, 0)
			}
			for range 150 {
				before, rows, cover := l.Head(), []row{c.row(), c.row(), c.row()}[:(c.IntN(31)+9)/10], model.Cover{{Index: 1, Of: 2}}[:c.IntN(10)/9]
				l.add(cover, rows...)
				synctest.Wait()
				for _, s := range crowd {
					owed := slices.ContainsFunc(rows, s.wants) || len(rows) == 0 || !cover.Includes(model.CoverOf(s.shard))
					require.Equal(t, owed, s.awake, "seed %d: %+v in %v, of %v", seed, s.options, s.shard, rows)
					require.Equal(t, map[bool]model.Seq{true: before, false: l.Head()}[owed], s.Passed().Through)
					if owed {
						s.sleep(l, before)
						require.True(t, s.awake, "it has not dealt with the block")
						s.sleep(l, l.Head())
					}
				}
				s := crowd[c.IntN(len(crowd))]
				s.Rouse()
				synctest.Wait()
				require.True(t, s.awake)
				s.want(t, []jetstream.Options{c.options(seed%3 == 0), crowd[c.IntN(len(crowd))].options}[c.IntN(2)])
				if s.sleep(l, before); s.awake {
					s.sleep(l, l.Head())
				} else {
					require.False(t, slices.ContainsFunc(rows, s.wants), "seed %d: it sleeps through what its new filter wants", seed)
				}
			}
			for _, s := range crowd {
				s.Rouse()
				synctest.Wait()
				s.Leave()
			}
			m.Wait()
		})
	}
}

func TestSkimmingPassesNothingThatAPlainScanFinds(t *testing.T) {
	c, passed := chance{rand.New(rand.NewPCG(1, 44))}, 0
	l, _ := newLog()
	rows := map[model.Seq]row{}
	for range 300 {
		head := l.head
		rows[head+1], rows[head+2] = c.row(), c.row()
		l.add(model.Cover{{Index: 1, Of: 2}}[:c.IntN(50)/49], rows[head+1], rows[head+2])
	}
	for _, notes := range []*skim.Notes{skim.New(1 << 20), skim.New(16 << 10)} {
		var reader skim.Reader
		for range 200 {
			s := &sleeper{Seat: new(Seat)}
			s.want(t, c.options(false))
			for want := (render.Want{Form: render.Form{Records: true}, Filter: s.wanted, After: c.Int64N(l.head)}); want.After < l.head; {
				b := reader.Pass(notes, want)
				for seq := want.After + 1; b != nil && seq <= b.Last; seq, passed = seq+1, passed+1 {
					require.False(t, s.wants(rows[seq]), "%+v passed %v", s.options, rows[seq])
				}
				if b == nil {
					b = l.blocks[want.After/3*3]
					reader.Note(want, b)
				}
				want.After = b.Last
			}
		}
	}
	require.Greater(t, passed, 50_000)
}

func TestCouriersServeEachSleeperAloneAndInOrder(t *testing.T) {
	c := chance{rand.New(rand.NewPCG(2, 44))}
	l, m := newLog()
	rows := make([]row, 400)
	for i := range rows {
		rows[i] = c.row()
	}
	var running sync.WaitGroup
	crowd := make([]*sleeper, 100)
	for i := range crowd {
		s := &sleeper{Seat: m.Seat(model.Shard{})}
		s.want(t, c.options(false))
		crowd[i] = s
		running.Go(func() {
			defer s.Leave()
			var at model.Seq // the race detector guards it
			owed := func(until model.Seq) bool { return slices.ContainsFunc(rows[at/2:max(at, until)/2], s.wants) }
			moveTo := func(until model.Seq, _ *render.LastPick, _ *work.Slot) (model.Seq, bool) {
				assert.False(t, owed(s.Passed().Through), "it has slept through a message")
				at = max(at, s.Passed().Through, until)
				return at, at%7 > 0 && owed(2*model.Seq(len(rows)))
			}
			for owed(2 * model.Seq(len(rows))) {
				if resumed := make(chan struct{}); i%4 == 0 {
					s.Sleep(l, s.wanted, at, moveTo)
				} else {
					s.Park(l, s.wanted, at, moveTo, func() { close(resumed) })
					<-resumed
				}
				moveTo(0, nil, nil)
			}
		})
	}
	for _, r := range rows {
		crowd[c.IntN(len(crowd)/2)].Rouse()
		l.add(nil, r)
		time.Sleep(time.Duration(c.IntN(2)) * time.Microsecond)
	}
	running.Wait()
	m.Wait()
}

// A new filter is stored, and the seat roused, just as its consumer goes to sleep with the old one.
func TestOneWhoHasBeenRousedPassesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, m := newLog()
		s := &sleeper{Seat: m.Seat(model.Shard{})}
		defer s.Leave()
		s.want(t, jetstream.Options{WantedDIDs: []string{"did:web:quiet.test"}})
		s.Rouse()
		s.settle(l, s.wanted, 0, nil)
		l.add(nil, row{author: "did:web:busy.test", topic: "a.b.c"})
		synctest.Wait()
		require.Zero(t, s.Passed().Through)
	})
}

//go:build regress

package record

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

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/record"
)

const (
	// The first hosts go down for a moment before each fault.
	unsteadyHosts = 2
	// settling covers the two minutes for which a repair may pause after a restore.
	settling = 3 * time.Minute
	// ratePerAuthor leaves a core room to sign.
	ratePerAuthor = 500
)

// settings describe a run, whose load lasts until its faults are over.
type settings struct {
	Hosts, Accounts, Rate int
	RecordBytes           int // on average
	// TroubleOneIn of an unsound account's commits comes with a trouble, and then it has none for Calm.
	TroubleOneIn int
	Calm         time.Duration
	// Faults are each inflicted once, in a random order.
	Faults []string
	// From is the program with which the nodes begin, if they are to be upgraded.
	From string
}

// run is three nodes and a follower, the network that they read, and their clients.
type run struct {
	settings
	t      *testing.T
	random *rand.Rand // the test's own goroutine's
	began  time.Time

	directory *directory
	hosts     []*host
	authors   []*author
	nodes     []*harness.Node
	follower  *harness.Node
	processes []*harness.Process // all that they have been
	links     links

	loading, recording context.Context
	clients            sync.WaitGroup
	seen               map[string]chan record.Event // by kind

	mu sync.Mutex
	record.Record
	failedLookups map[string]int
}

func (r *run) now() record.Time { return time.Since(r.began) }

func (r *run) tell(format string, args ...any) {
	r.t.Helper()
	harness.Tell(format, args...)
	r.t.Logf("%7.3f %s", r.now().Seconds(), fmt.Sprintf(format, args...))
}

// note changes the record, unless that has ended.
func (r *run) note(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.recording.Err() == nil {
		change()
	}
}

// perform returns once all has come through, or should have.
func perform(t *testing.T, s settings) *run {
	r := &run{
		settings: s, t: t, random: rand.New(rand.NewPCG(harness.Seed(), 0)), began: time.Now(), failedLookups: map[string]int{},
		seen: map[string]chan record.Event{record.Commit: make(chan record.Event), record.Status: make(chan record.Event)},
	}
	var endLoad, endRecording context.CancelFunc
	var writing sync.WaitGroup
	r.loading, endLoad = context.WithCancel(t.Context())
	r.recording, endRecording = context.WithCancel(t.Context())
	defer func() { endLoad(); endRecording(); writing.Wait(); r.clients.Wait() }()

	r.populate()
	r.found()
	r.startClients()
	loadBegan := r.now()
	for _, u := range r.authors {
		writing.Go(func() { u.write(time.Second * time.Duration(len(r.authors)) / time.Duration(s.Rate)) })
	}
	if time.Sleep(5 * time.Second); s.From != "" {
		r.roll()
	}
	liftRate := r.startNewerClients()
	resumeBackfill := func() {}
	for i, k := range r.random.Perm(len(s.Faults)) {
		if r.strike(s.Faults[k]); i == len(s.Faults)/2 {
			r.startMeteredReader()
			resumeBackfill = r.beginBackfill()
		}
	}
	endLoad()
	writing.Wait()
	r.tellLoad(r.now() - loadBegan)

	liftRate()
	for _, n := range append(slices.Clone(r.nodes), r.follower) {
		r.read(reader{Reader: record.Reader{Name: "the last replay"}}, n)
	}
	r.settle(endRecording)
	r.clients.Wait()
	resumeBackfill()
	r.beginBackfill()()
	r.Listed = r.listRepos()
	return r
}

func (r *run) populate() {
	r.directory, r.Record.Accounts = newDirectory(r.t), map[string]*record.Account{}
	accounts := map[string]*account{}
	for i := range r.Hosts {
		h := &host{number: i, accounts: accounts}
		h.url, r.hosts = serve(r.t, h.answer), append(r.hosts, h)
	}
	for range (r.Rate-1)/ratePerAuthor + 1 {
		u := &author{run: r, random: rand.New(rand.NewPCG(r.random.Uint64(), 0))}
		r.authors = append(r.authors, u)
	}
	for i := range r.settings.Accounts {
		u := r.authors[i*len(r.authors)/r.settings.Accounts]
		a := u.newAccount(i)
		u.own, accounts[a.DID], r.Record.Accounts[a.DID] = append(u.own, a), a, a.Account
	}
}

// found gives the nodes no flags but their addresses, --allow-private-hosts and --keep-records.
func (r *run) found() {
	var join []string
	for range 3 {
		n := harness.NewNode(r.t, r.directory.url)
		n.Env, n.Flags = append(n.Env, "DRIFTWOOD_PLC_UNLIMITED=false"), []string{"--keep-records=all"}
		n.Program, n.KeepsMemory = r.From, true
		address := n.ClusterAddr
		if !harness.Simulated() {
			address = r.links.front(r.t, n)
			n.Flags = append(n.Flags, "--advertise="+address)
		}
		r.nodes, join = append(r.nodes, n), append(join, address)
	}
	for _, n := range r.nodes {
		n.Join = join
		r.start(n)
	}
	r.operate("cluster", "init")
	r.awaitWhole()
	for _, h := range r.hosts {
		r.operate("hosts", "add", strings.TrimPrefix(h.url, "http://"))
	}
	for _, h := range r.hosts {
		require.Eventually(r.t, func() bool { _, read := h.state(); return read }, harness.Patience, 100*time.Millisecond)
	}
}

func (r *run) startClients() {
	r.read(reader{Reader: record.Reader{Name: "the roaming reader"}, decodes: true}, r.nodes...)
	r.read(reader{Reader: record.Reader{Name: "the napping reader"}, nap: 40 * time.Second}, r.nodes...)
	r.stream(record.Stream{Name: "version 2", Form: record.Version2}, "/xrpc/network.bsky.jetstream.subscribeEvents?", r.nodes...)
	for _, n := range r.nodes {
		r.read(reader{Reader: record.Reader{Name: "a node's own reader"}}, n)
		r.lookUp(n)
	}
}

// startNewerClients has those that release 0.7 cannot serve.
func (r *run) startNewerClients() (liftRate func()) {
	rate := int64(r.Rate * r.RecordBytes / 2)
	r.operate("plans", "set", "slow", fmt.Sprintf("--rate=%dB/s", rate))
	slowed := r.read(reader{Reader: record.Reader{Name: "the slowed reader", Rate: rate, RateLifted: record.Never}, keys: []string{r.addKey("slow")}}, r.nodes...)

	r.follower = harness.NewFollower(r.t, r.nodes[0])
	r.follower.GetKey(r.t, r.nodes[0], "follower")
	r.start(r.follower)
	r.read(reader{Reader: record.Reader{Name: "the follower's reader"}}, r.follower)
	r.lookUp(r.follower)
	r.stream(record.Stream{Name: "version 1", Prefix: likes}, "/subscribe?wantedCollections="+likes, append(slices.Clone(r.nodes), r.follower)...)
	return func() {
		r.note(func() { r.Readers[slowed].RateLifted = r.now() })
		r.operate("plans", "set", "slow", "--rate=unlimited")
	}
}

func (r *run) addKey(plan string) string {
	return strings.Fields(r.operate("keys", "add", fmt.Sprint(plan, r.random.Uint32()), "--plan", plan))[0]
}

// startMeteredReader replays with keys whose history each lasts for a few seconds of the feed.
func (r *run) startMeteredReader() {
	r.operate("plans", "set", "metered", fmt.Sprintf("--history=%dB/day", 5*r.Rate*r.RecordBytes))
	keys := []string{r.addKey("metered"), r.addKey("metered"), r.addKey("metered")}
	r.read(reader{Reader: record.Reader{Name: "the metered reader"}, keys: keys}, r.nodes...)
}

func (r *run) readUntilRevoked() (revoke func()) {
	name := fmt.Sprint("revoked", r.random.Uint32())
	key := strings.Fields(r.operate("keys", "add", name))[0]
	index := r.read(reader{Reader: record.Reader{Name: "the revoked reader"}, keys: []string{key}}, r.nodes...)
	return func() {
		revoked := r.timed("keys", "revoke", name)
		r.note(func() { r.Readers[index].Revoked = revoked.To })
	}
}

// beginBackfill copies the posts. The function that it returns brings that copy up to date, and adds it to the record.
func (r *run) beginBackfill() (finish func()) {
	s := record.Stream{Name: "backfills", Form: record.Backfill, Prefix: posts}
	var cursor int64
	advance := func() {
		harness.Await(r.t, func() (err error) {
			if cursor, err = r.backfill(&s, pick(r.random, r.nodes...), cursor); err != nil && len(r.Restores) > 0 && strings.Contains(err.Error(), "begin again") {
				r.tell("a backfill begins anew: %v", err)
				s.Rows, cursor = nil, 0
			}
			return err
		})
	}
	advance()
	return func() {
		advance()
		s.History = len(r.Restores)
		r.Streams = append(r.Streams, s)
	}
}

// settle ends the recording once the judge misses nothing, or it is too late for that.
func (r *run) settle(endRecording func()) {
	for deadline := r.now() + settling; r.recording.Err() == nil; {
		time.Sleep(10 * time.Second)
		r.note(func() {
			mayPass := func(f record.Finding) bool { return f.Promise != record.Prompt }
			if !slices.ContainsFunc(record.Judge(&r.Record).Findings, mayPass) || r.now() > deadline {
				endRecording()
			}
		})
	}
	r.tell("the recording ends")
}

func (r *run) tellLoad(length time.Duration) {
	var frames, size int
	for _, h := range r.hosts {
		for _, frame := range h.after(0) {
			frames, size = frames+1, size+len(frame)
		}
	}
	var late time.Duration
	for a := range maps.Values(r.Record.Accounts) {
		for _, w := range a.Writes {
			if w.Fate == record.Streamed {
				late = max(late, w.At-w.Due)
			}
		}
	}
	r.tell("the load ends: %d frames of %d bytes on average, %.0f a second, at most %v behind its schedule", frames, size/frames, float64(frames)/length.Seconds(), late)
}

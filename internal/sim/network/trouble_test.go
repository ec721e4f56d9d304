package network_test

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	comatproto "github.com/bluesky-social/indigo/api/atproto"
	"github.com/fxamacker/cbor/v2"
	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/network"
	"driftwood.example/driftwood/internal/sim/record"
	"driftwood.example/driftwood/internal/sim/scenario"
)

// aftermath is a finished run, with all that its hosts can still replay.
type aftermath struct {
	n      *network.Network
	ledger *record.Ledger
	hosts  map[uint32]record.Host
	faults map[string]record.Fault
	heads  map[uint32]record.Head
	// sent holds each account's commits, in the order of each host's stream.
	sent map[uint32][]sentCommit
}

type sentCommit struct {
	*comatproto.SyncSubscribeRepos_Commit
	message message
	host    string
	event   record.Event
}

// playEverything runs each variant once, in two parts. The directory's troubles have their own test, since they soften verdicts.
// Greed is only an amount, and a deaf host would never give the pong that ends its replay.
func playEverything(t *testing.T) *aftermath {
	yaml := "network: {hosts: 40, accounts: 400, repo_records: 100}\nload: {rate: 100, duration: 1s}\nmisbehaviour:\n"
	for _, kind := range slices.Sorted(maps.Keys(scenario.Variants)) {
		if kind != "directory" && kind != "web" && kind != "greed" && kind != "deaf" {
			yaml += fmt.Sprintf("- {kind: %s, count: %d, for: 200ms, records: 250, size: 2MB}\n", kind, len(scenario.Variants[kind]))
		}
	}
	a := &aftermath{hosts: map[uint32]record.Host{}, faults: map[string]record.Fault{}, heads: map[uint32]record.Head{}, sent: map[uint32][]sentCommit{}}
	a.n, a.ledger = runParts(t, yaml)
	for _, fault := range a.ledger.Faults {
		a.faults[fault.Kind] = fault
	}
	for _, head := range a.ledger.Heads {
		require.NotContains(t, a.heads, head.Account)
		a.heads[head.Account] = head
	}
	events := commitsOf(a.ledger)
	for _, host := range a.ledger.Hosts {
		a.hosts[host.Index] = host
		for _, m := range replay(t, host.Name) {
			if m.kind == "#commit" {
				msg := m.commit(t)
				id := idOf(a.ledger, msg)
				a.sent[id.account] = append(a.sent[id.account], sentCommit{msg, m, host.Name, events[id]})
			}
		}
	}
	return a
}

func (a *aftermath) victim(t *testing.T, name string) []sentCommit {
	require.Contains(t, a.faults, name)
	return a.sent[a.faults[name].Account]
}

func (a *aftermath) api(account uint32) string {
	return "http://" + a.hosts[a.heads[account].Host].Name + syncPath
}

// chains reports whether the commits that must be delivered follow one another.
func chains(commits []sentCommit) bool {
	commits = slices.DeleteFunc(slices.Clone(commits), func(c sentCommit) bool { return c.event.Verdict != record.Must })
	if slices.ContainsFunc(commits, func(c sentCommit) bool { return c.host != commits[0].host }) {
		slices.SortFunc(commits, func(a, b sentCommit) int { return strings.Compare(a.Rev, b.Rev) }) // two streams have no order
	}
	for i := 1; i < len(commits); i++ {
		if since := commits[i].Since; since != nil && *since != commits[i-1].Rev {
			return false
		}
	}
	return true
}

func TestMisbehaviour(t *testing.T) {
	t.Parallel()
	a := playEverything(t)
	t.Run("verdicts", a.verdictsAreTrue)
	t.Run("chains", a.chainsBreakOnlyWhereExcused)
	t.Run("exports", a.badExportsFailOnce)
	t.Run("heads", a.headsCanBeFetched)
	t.Run("habits", a.habitsShow)
	t.Run("volume", a.volumeIsAsAsked)
}

func (a *aftermath) verdictsAreTrue(t *testing.T) {
	kinds, excused := map[uint32]string{}, map[uint32]bool{}
	for name, fault := range a.faults {
		kinds[fault.Account], excused[fault.Account] = name, fault.Resync
	}
	oldIdentity := map[uint32]uint64{}
	for _, cutoff := range a.ledger.Cutoffs {
		oldIdentity[cutoff.Account] = max(oldIdentity[cutoff.Account], cutoff.Through)
	}
	forbidden := map[string]bool{}
	for account, commits := range a.sent {
		kind := kinds[account]
		if commits[0].event.Verdict == 0 || kind == "identity/tombstone" {
			status, _, err := get(a.n.DirectoryURL() + "/" + commits[0].Repo)
			require.NoError(t, err)
			require.Equal(t, http.StatusNotFound, status, kind)
			continue
		}
		id, path := resolve(t, a.n, commits[0].Repo), ""
		if strings.HasPrefix(kind, "endpoint/") {
			path = "/pds/"
		}
		for _, c := range commits {
			err := verifyCommit(t.Context(), c.SyncSubscribeRepos_Commit, id)
			switch {
			case c.event.Verdict == record.Forged:
				forbidden[kind] = true
				assert.Error(t, err, kind)
			case kind == "habit/path_twice" && len(c.Ops) == 2 && c.Ops[0].Path == c.Ops[1].Path:
				assert.Error(t, err, "indigo takes only the net op")
			case c.event.Verdict == record.WrongHost && kind != "host/relay":
				forbidden[kind] = true
				assert.NotEqual(t, "http://"+c.host+path, id.PDSEndpoint(), kind)
			case !excused[account] && c.event.Rev > oldIdentity[account] || c.event.Rev == a.heads[account].Rev:
				assert.NoError(t, err, kind)
				assert.Equal(t, "http://"+c.host+path, id.PDSEndpoint(), kind)
			}
		}
	}
	assert.ElementsMatch(t, slices.Collect(maps.Keys(forbidden)), []string{
		"forgery/wrong_key", "forgery/high_s", "forgery/altered_record", "forgery/hidden_op", "forgery/wrong_host", "flood/forgeries", "software/active_status", "lag/late_stream",
		"migrate/unannounced", "migrate/unannounced_same_key", "migrate/old_host_writes", "migrate/at_rest", "endpoint/path_move",
	})
}

func (a *aftermath) chainsBreakOnlyWhereExcused(t *testing.T) {
	for account, commits := range a.sent {
		if !slices.ContainsFunc(a.ledger.Faults, func(f record.Fault) bool { return f.Account == account && f.Resync }) {
			assert.True(t, chains(commits), "account %d", account)
		}
	}
	for _, name := range []string{"chain/gap", "chain/rewind", "chain/out_of_order", "chain/sync", "export/trickle", "habit/clock_jump", "huge_repo/gap"} {
		assert.False(t, chains(a.victim(t, name)), name)
	}
	assert.Nil(t, a.victim(t, "software/null_since")[2].Since)
	assert.Empty(t, a.victim(t, "chain/lost_last_commit"))
	assert.Equal(t, "OutdatedCursor", subscribe(t, a.hosts[a.heads[a.faults["chain/lost_last_commit"].Account].Host].Name, 2).next(t).Name)
	// Each sent ten commits before its reset, and three after it.
	assert.Len(t, a.victim(t, "host/restart_seq"), 3)
	assert.Len(t, a.victim(t, "host/backup"), 2+3)
	assert.True(t, chains(a.victim(t, "host/backup")))
}

func (a *aftermath) badExportsFailOnce(t *testing.T) {
	fetch := func(name string) (int, error) {
		did := a.victim(t, name)[0].Repo
		status, car, err := get(a.api(a.faults[name].Account) + "getRepo?did=" + did)
		if err == nil {
			_, err = verifyExport(t.Context(), car, resolve(t, a.n, did))
		}
		return status, err
	}
	for _, name := range []string{"export/missing_blocks", "export/break_off"} {
		_, err := fetch(name)
		assert.Error(t, err, name)
	}
	for range 2 {
		status, _ := fetch("export/rate_limit")
		assert.Equal(t, http.StatusTooManyRequests, status)
	}
	begin := time.Now()
	_, err := fetch("export/trickle")
	assert.NoError(t, err)
	assert.GreaterOrEqual(t, time.Since(begin), 200*time.Millisecond)
}

func (a *aftermath) headsCanBeFetched(t *testing.T) {
	for name, fault := range a.faults {
		if name == "software/no_export" {
			continue
		}
		head, ok := a.heads[fault.Account]
		if !ok || !head.Reachable {
			assert.Contains(t, []string{"identity/tombstone", "host/relay", "flood/forgeries", "flood/unknown_dids"}, name)
			continue
		}
		did := record.PLCDID(1, fault.Account)
		_, car, err := get(a.api(fault.Account) + "getRepo?did=" + did)
		require.NoError(t, err, name)
		commit, err := verifyExport(t.Context(), car, resolve(t, a.n, did))
		require.NoError(t, err, name)
		assert.True(t, head.Active, name)
		if name == "export/missing_blocks" {
			assert.Greater(t, revOf(commit.Rev), head.Rev, "the spoilt export comes with a commit")
		} else {
			assert.Equal(t, head.Rev, revOf(commit.Rev), name)
		}
		if name == "huge_repo/gap" {
			assert.InEpsilon(t, 2e6, len(car), 0.1)
		}
	}
}

func (a *aftermath) habitsShow(t *testing.T) {
	// The third commit is the first of the strike.
	odd := func(name string) sentCommit { return a.victim(t, name)[2] }
	assert.Nil(t, odd("habit/no_prev_data").PrevData)
	var fields map[string]any
	require.NoError(t, cbor.Unmarshal(odd("habit/no_obsolete_fields").message.body, &fields))
	assert.NotContains(t, fields, "tooBig")
	assert.Equal(t, odd("habit/path_twice").Ops[0].Path, odd("habit/path_twice").Ops[1].Path)
	assert.Contains(t, string(odd("habit/float").Blocks), "score\xfb")
	incomplete := odd("habit/incomplete_proof")
	assert.Error(t, verifyCommit(t.Context(), incomplete.SyncSubscribeRepos_Commit, resolve(t, a.n, incomplete.Repo)))
	for name, skew := range map[string]time.Duration{"clock_behind": -24 * time.Hour, "clock_ahead": 2 * time.Minute, "clock_jump": time.Hour} {
		c := odd("habit/" + name)
		assert.Equal(t, skew.Microseconds(), int64(c.event.Rev>>10)-c.event.Scheduled, name)
	}
	assert.Equal(t, uint64(4), odd("habit/counter_rev").event.Rev>>10)
	assert.Greater(t, odd("host/huge_seq").Seq, int64(1<<53))
	assert.Nil(t, a.victim(t, "identity/signup")[0].Since)
	assert.Equal(t, uint64(2), subscribe(t, odd("host/resend_cursor").host, 2).next(t).Seq)
}

func (a *aftermath) volumeIsAsAsked(t *testing.T) {
	assert.Len(t, a.victim(t, "flood/forgeries"), 200)
	assert.Len(t, a.victim(t, "import/records"), 2+250+2)
	batches := a.victim(t, "import/batches")
	assert.Equal(t, []int{200, 50}, []int{len(batches[2].Ops), len(batches[3].Ops)})
	strangers := 0
	for account := range a.sent {
		if account >= 400 {
			strangers++
		}
	}
	assert.Equal(t, 200, strangers)
}

// during starts a network whose one strike begins at once and outlasts the test. Its second host is the one that can be struck.
func during(t *testing.T, strike string, opts network.Options) (n *network.Network, run func()) {
	n = start(t, "network: {hosts: 2, accounts: 4, repo_records: 2}\nload: {backlog: 10}\nmisbehaviour: [{for: 1h, "+strike+"}]", opts)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	t.Cleanup(func() { cancel(); running.Wait() })
	return n, func() { running.Go(func() { assert.ErrorIs(t, n.Run(ctx, time.Now()), context.Canceled) }) }
}

func awaitStatus(t *testing.T, url string, want int) {
	t.Helper()
	require.Eventually(t, func() bool { status, _, _ := get(url); return status == want }, patience, 10*time.Millisecond)
}

func TestServersInTrouble(t *testing.T) {
	t.Parallel()
	const noAnswer = 0
	for strike, status := range map[string]int{
		"kind: host, variant: vanish":          noAnswer,
		"kind: host, variant: flap":            noAnswer,
		"kind: host, variant: html":            http.StatusBadGateway,
		"kind: directory, variant: down":       http.StatusServiceUnavailable,
		"kind: directory, variant: rate_limit": http.StatusTooManyRequests,
	} {
		t.Run(strike, func(t *testing.T) {
			t.Parallel()
			n, run := during(t, strike, network.Options{})
			url := "http://" + n.Hosts()[1] + "/xrpc/_health"
			if strings.Contains(strike, "directory") {
				url = n.DirectoryURL() + "/_health"
			}
			awaitStatus(t, url, http.StatusOK)
			run()
			awaitStatus(t, url, status)
		})
	}
}

func TestHalfOpenHostStopsAnsweringPings(t *testing.T) {
	t.Parallel()
	n, run := during(t, "kind: host, variant: half_open", network.Options{})
	s := subscribe(t, n.Hosts()[1], 0)
	run()
	struckBy := time.Now().Add(time.Second).UnixMicro()
	client := http.Client{Timeout: 300 * time.Millisecond}
	require.Eventually(t, func() bool {
		response, err := client.Get("http://" + n.Hosts()[1] + "/xrpc/_health")
		if err == nil {
			defer response.Body.Close()
		}
		// A slow machine can time out too, so also wait for the commits that follow the strike.
		return err != nil && slices.ContainsFunc(n.Ledger().Events, func(e record.Event) bool { return e.Scheduled > struckBy })
	}, patience, 10*time.Millisecond)
	require.NoError(t, wsutil.WriteClientMessage(s, ws.OpPing, nil))
	require.NoError(t, s.SetDeadline(time.Now().Add(300*time.Millisecond)))
	for {
		f, err := readFrame(s)
		if err != nil {
			assert.ErrorContains(t, err, "timeout")
			return
		}
		require.NotEqual(t, ws.OpPong, f.Header.OpCode)
	}
}

func TestLateHostIsOfferedWhenItIsUp(t *testing.T) {
	t.Parallel()
	offered := make(chan string, 1)
	n, run := during(t, "kind: host, variant: join_late", network.Options{RequestCrawl: func(_ context.Context, host string) error {
		offered <- host
		return nil
	}})
	require.Len(t, n.Hosts(), 1)
	late := n.Ledger().Hosts[1].Name
	_, _, err := get("http://" + late + "/xrpc/_health")
	require.Error(t, err)
	run()
	assert.Equal(t, late, <-offered)
	awaitStatus(t, "http://"+late+"/xrpc/_health", http.StatusOK)
}

func TestCrawlRequestsOfMisbehaviours(t *testing.T) {
	t.Parallel()
	firstThree := func(strike string) (port string, offers []string) {
		offered := make(chan string)
		n, run := during(t, strike, network.Options{RequestCrawl: func(ctx context.Context, host string) error {
			select {
			case offered <- host:
			case <-ctx.Done():
			}
			return nil
		}})
		run()
		return strings.TrimPrefix(n.Hosts()[1], "localhost"), []string{<-offered, <-offered, <-offered}
	}
	port, offers := firstThree("kind: host, variant: aliases")
	assert.Equal(t, []string{"LOCALHOST" + port, "http://localhost" + port + "/", "127.0.0.1" + port}, offers)
	port, offers = firstThree("kind: flood, variant: crawl_requests")
	assert.Equal(t, slices.Repeat([]string{"localhost" + port}, 3), offers)
}

func TestOldHostWritesOnlyAfterALaggingDirectoryHasPublished(t *testing.T) {
	t.Parallel()
	n := start(t, `
network: {hosts: 2, accounts: 4, repo_records: 2}
load: {rate: 0, duration: 1s}
misbehaviour:
- {kind: directory, variant: lagging, delay: 300ms, for: 1s}
- {kind: migrate, variant: old_host_writes}`, network.Options{})
	require.NoError(t, n.Run(t.Context(), time.Now()))
	published := getJSON[struct{ CreatedAt time.Time }](t, n.DirectoryURL()+"/export?after=4").CreatedAt
	refused := 0
	for _, e := range n.Ledger().Events {
		if e.Verdict == record.WrongHost {
			refused++
			assert.GreaterOrEqual(t, e.Scheduled, published.UnixMicro())
		}
	}
	assert.Equal(t, 3, refused)
}

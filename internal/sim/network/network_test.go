package network_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	comatproto "github.com/bluesky-social/indigo/api/atproto"
	"github.com/bluesky-social/indigo/atproto/repo"
	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/ipfs/go-cid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/sim/network"
	"driftwood.example/driftwood/internal/sim/record"
)

type commitID struct {
	account  uint32
	rev, cid uint64
}

func commitsOf(ledger *record.Ledger) map[commitID]record.Event {
	commits := map[commitID]record.Event{}
	for _, e := range ledger.Events {
		if e.Kind == record.Commit {
			commits[commitID{e.Account, e.Rev, e.CID}] = e
		}
	}
	return commits
}

func idOf(ledger *record.Ledger, msg *comatproto.SyncSubscribeRepos_Commit) commitID {
	account, _ := ledger.Account(msg.Repo)
	return commitID{account, revOf(msg.Rev), record.ShortCID(cid.Cid(msg.Commit).Bytes())}
}

// checkHealthy verifies every frame of a network with no misbehaviour against indigo and the ledger, and returns the commits.
func checkHealthy(t *testing.T, n *network.Network, ledger *record.Ledger) (all []*comatproto.SyncSubscribeRepos_Commit) {
	unseen := commitsOf(ledger)
	heads := map[string]*repo.Commit{}
	for _, host := range n.Hosts() {
		for i, m := range replay(t, host) {
			require.Equal(t, uint64(i+1), m.Seq)
			if m.kind != "#commit" {
				continue
			}
			msg := m.commit(t)
			var canonical bytes.Buffer
			require.NoError(t, msg.MarshalCBOR(&canonical))
			require.Equal(t, canonical.Bytes(), m.body)
			id := resolve(t, n, msg.Repo)
			require.Equal(t, "http://"+host, id.PDSEndpoint())
			require.NoError(t, verifyCommit(t.Context(), msg, id))

			if head := heads[msg.Repo]; head != nil {
				require.Equal(t, head.Rev, *msg.Since)
				require.Equal(t, head.Data, cid.Cid(*msg.PrevData))
			}
			var err error
			heads[msg.Repo], _, err = repo.LoadCommitFromCAR(t.Context(), bytes.NewReader(msg.Blocks))
			require.NoError(t, err)

			event, ok := unseen[idOf(ledger, msg)]
			require.True(t, ok, "a commit is not in the ledger")
			require.Equal(t, record.Must, event.Verdict)
			require.Equal(t, record.Checksum(msg.Blocks), event.Blocks)
			require.Equal(t, time.UnixMicro(event.Scheduled).UTC().Format("2006-01-02T15:04:05.000000Z"), msg.Time)
			delete(unseen, idOf(ledger, msg))
			all = append(all, msg)
		}
	}
	require.Empty(t, unseen)
	require.Len(t, ledger.Heads, len(heads))
	return all
}

func TestHealthyNetworkSendsValidChains(t *testing.T) {
	t.Parallel()
	n := start(t, `
network: {hosts: 12, accounts: 200, p256_share: 0.3, web_accounts: 2}
load: {backlog: 300, phases: [{rate: 2000, duration: 100ms}, {rate: 0, duration: 10ms}, {rate: 1000, duration: 100ms}], other_events: 0.1}`,
		network.Options{})
	begin := time.Now()
	require.NoError(t, n.Run(t.Context(), begin))
	ledger := n.Ledger()
	commits := checkHealthy(t, n, ledger)
	require.Len(t, commits, 600)
	assert.Len(t, ledger.WebAccounts, 2)
	assert.InDelta(t, 5000, ledger.Stats.Bytes/ledger.Stats.Commits, 500)
	assert.Positive(t, ledger.Stats.LagP99)

	actions := map[string]bool{}
	for _, msg := range commits {
		actions[msg.Ops[0].Action] = true
	}
	assert.Len(t, actions, 3)
	inFirstPhase := 0
	for _, e := range commitsOf(ledger) {
		assert.Equal(t, e.Scheduled < begin.UnixMicro(), e.Untimed)
		if !e.Untimed && e.Scheduled < begin.Add(100*time.Millisecond).UnixMicro() {
			inFirstPhase++
		}
	}
	assert.Equal(t, 200, inFirstPhase)
}

func TestWorkloadShapes(t *testing.T) {
	t.Parallel()
	run := func(load string) []*comatproto.SyncSubscribeRepos_Commit {
		n := start(t, "network: {hosts: 4, accounts: 40, repo_records: 50}\nload: "+load, network.Options{})
		return checkHealthy(t, n, n.Ledger())
	}
	for _, msg := range run("{backlog: 4, ops: 200}") {
		assert.Len(t, msg.Ops, 200)
	}
	for _, msg := range run("{backlog: 2, ops: 1, record_bytes: 1MB}") {
		assert.InDelta(t, 1e6, len(msg.Blocks), 5000)
	}
	writers := map[string]bool{}
	for _, msg := range run("{backlog: 40, new_accounts: true}") {
		writers[msg.Repo] = true
	}
	assert.Len(t, writers, 40)

	n := start(t, "network: {hosts: 4, accounts: 40, repo_records: 50}\nload: {backlog: 30, one_host: true, other_events: 0}", network.Options{})
	assert.Len(t, replay(t, n.Hosts()[0]), 30)
}

func TestHostAnswersAgreeWithItsStream(t *testing.T) {
	t.Parallel()
	n := start(t, "network: {hosts: 1, accounts: 7, repo_records: 200}\nload: {backlog: 150, zipf: 2}", network.Options{})
	api := "http://" + n.Hosts()[0] + syncPath
	last := map[string]*comatproto.SyncSubscribeRepos_Commit{}
	for _, msg := range checkHealthy(t, n, n.Ledger()) {
		last[msg.Repo] = msg
	}
	var repos []*comatproto.SyncListRepos_Repo
	for cursor := new(""); cursor != nil; {
		page := getJSON[comatproto.SyncListRepos_Output](t, api+"listRepos?limit=3&cursor="+*cursor)
		repos, cursor = append(repos, page.Repos...), page.Cursor
	}
	require.Len(t, repos, 7)
	for _, listed := range repos {
		latest := getJSON[comatproto.SyncGetLatestCommit_Output](t, api+"getLatestCommit?did="+listed.Did)
		assert.Equal(t, []string{listed.Head, listed.Rev}, []string{latest.Cid, latest.Rev})
		assert.True(t, getJSON[comatproto.SyncGetRepoStatus_Output](t, api+"getRepoStatus?did="+listed.Did).Active)
		_, whole, err := get(api + "getRepo?did=" + listed.Did)
		require.NoError(t, err)
		commit, err := verifyExport(t.Context(), whole, resolve(t, n, listed.Did))
		require.NoError(t, err)
		assert.Equal(t, listed.Rev, commit.Rev)
		if msg := last[listed.Did]; msg != nil {
			assert.Equal(t, msg.Commit.String(), listed.Head)
			_, diff, err := get(api + "getRepo?did=" + listed.Did + "&since=" + *msg.Since)
			require.NoError(t, err)
			assert.Less(t, len(diff), len(whole))
		}
	}
	status, body, err := get(api + "getRepo?did=" + record.PLCDID(99, 1))
	require.NoError(t, err)
	assert.Equal(t, http.StatusBadRequest, status)
	assert.Contains(t, string(body), "RepoNotFound")
}

func TestAGreedyHostOverrunsOnlyItsOwnWindow(t *testing.T) {
	t.Parallel()
	n := start(t, `
network: {hosts: 2, accounts: 5, repo_records: 5, replay_memory: 16MiB, replay_disk: 0}
load: {backlog: 4, other_events: 0, rate: 0, duration: 100ms}
misbehaviour: [{kind: greed, variant: repeats, rate: 1000, for: 50ms, window: 16MiB}]`, network.Options{})
	require.NoError(t, n.Run(t.Context(), time.Now()))
	assert.Equal(t, uint64(2), subscribe(t, n.Hosts()[0], 1).next(t).Seq)
	assert.Equal(t, "OutdatedCursor", subscribe(t, n.Hosts()[1], 1).next(t).Name)
	assert.Zero(t, n.Stats().Outdated)
}

func TestABacklogIsDatedOverItsSpan(t *testing.T) {
	t.Parallel()
	n := start(t, `
network: {hosts: 1, accounts: 1, repo_records: 5}
load: {backlog: 4, backlog_span: 4h, other_events: 0}`, network.Options{})
	events := n.Ledger().Events
	require.Len(t, events, 4)
	for i, e := range events {
		assert.WithinDuration(t, time.Now().Add(time.Duration(i-3)*time.Hour), time.UnixMicro(e.Scheduled), time.Minute)
	}
}

func TestAnOverlapThatHasExpiredSpoilsNoRun(t *testing.T) {
	t.Parallel()
	n := start(t, `
network: {hosts: 1, accounts: 5, repo_records: 5, replay_memory: 16MiB, replay_disk: 0}
load: {backlog: 60, ops: 1, record_bytes: 500KB, other_events: 0, rate: 0, duration: 10ms}`, network.Options{})
	host := n.Hosts()[0]
	all := subscribe(t, host, 1)
	require.Equal(t, "OutdatedCursor", all.next(t).Name)
	oldest := all.next(t).Seq
	before := n.Stats().Outdated
	assert.Equal(t, "OutdatedCursor", subscribe(t, host, oldest-4).next(t).Name)
	assert.Equal(t, before, n.Stats().Outdated)
	assert.Equal(t, "OutdatedCursor", subscribe(t, host, oldest-5).next(t).Name)
	assert.Equal(t, before+1, n.Stats().Outdated)
}

func TestCursors(t *testing.T) {
	t.Parallel()
	n := start(t, `
network: {hosts: 1, accounts: 5, repo_records: 5, replay_memory: 16MiB, replay_disk: 8MiB}
load: {backlog: 60, ops: 1, record_bytes: 500KB, other_events: 0, rate: 100, duration: 10ms}`, network.Options{})
	host := n.Hosts()[0]
	assert.Equal(t, uint64(59), subscribe(t, host, 58).next(t).Seq)
	assert.Equal(t, "FutureCursor", subscribe(t, host, 61).next(t).Error)

	old := subscribe(t, host, 1)
	assert.Equal(t, "OutdatedCursor", old.next(t).Name)
	assert.Equal(t, int64(1), n.Stats().Outdated)

	live := dial(t, "ws://"+host+syncPath+"subscribeRepos")
	require.NoError(t, n.Run(t.Context(), time.Now()))
	assert.Equal(t, uint64(61), live.next(t).Seq)
}

type exportLine struct {
	DID       string
	Seq       uint64
	Operation struct {
		Type                string
		VerificationMethods struct{ Atproto string }
		Services            struct {
			PDS struct{ Endpoint string } `json:"atproto_pds"`
		}
	}
}

func TestDirectoryExportAgreesWithItsDocuments(t *testing.T) {
	t.Parallel()
	n := start(t, "network: {hosts: 5, accounts: 300, p256_share: 0.5, web_accounts: 1, repo_records: 2}", network.Options{})
	listed := 0
	for after := uint64(0); ; {
		_, body, err := get(fmt.Sprintf("%s/export?after=%d&count=130", n.DirectoryURL(), after))
		require.NoError(t, err)
		if len(body) == 0 {
			break
		}
		for text := range bytes.SplitSeq(body, []byte("\n")) {
			var line exportLine
			require.NoError(t, json.Unmarshal(text, &line))
			require.Greater(t, line.Seq, after)
			id := resolve(t, n, line.DID)
			key, err := id.PublicKey()
			require.NoError(t, err)
			require.Equal(t, key.DIDKey(), line.Operation.VerificationMethods.Atproto)
			require.Equal(t, id.PDSEndpoint(), line.Operation.Services.PDS.Endpoint)
			after, listed = line.Seq, listed+1
		}
	}
	assert.Equal(t, 299, listed)
	resolve(t, n, record.PLCDID(1, 0))
	status, _, err := get(n.DirectoryURL() + "/" + record.PLCDID(2, 0))
	require.NoError(t, err)
	assert.Equal(t, http.StatusNotFound, status)
	ledger := n.Ledger()
	assert.Equal(t, []int64{301, 1}, []int64{ledger.Stats.Lookups, ledger.Stats.Repeats})
	assert.Equal(t, uint32(2), ledger.Lookups[0])
}

func TestDirectoryPongFollowsEveryEarlierOperation(t *testing.T) {
	t.Parallel()
	n := start(t, "network: {hosts: 1, accounts: 3500, repo_records: 2}", network.Options{})
	url := strings.Replace(n.DirectoryURL(), "http", "ws", 1) + "/export/stream?cursor="
	s := dial(t, url+"0")
	require.NoError(t, wsutil.WriteClientMessage(s, ws.OpPing, []byte("fence")))
	for before := 0; ; before++ {
		f, err := readFrame(s)
		require.NoError(t, err)
		if f.Header.OpCode == ws.OpPong {
			assert.Equal(t, "fence", string(f.Payload))
			assert.Equal(t, 3500, before)
			break
		}
	}
	f, err := readFrame(dial(t, url+"3501"))
	require.NoError(t, err)
	_, reason := ws.ParseCloseFrameData(f.Payload)
	assert.Equal(t, "FutureCursor", reason)
}

// startParts looks for free ports below the ephemeral range, since parts must name theirs in advance.
func startParts(t *testing.T, yaml string) (parts []string, networks []*network.Network) {
	for attempt := 0; len(networks) < 2; attempt++ {
		base := 20_000 + rand.IntN(10_000)
		parts, networks = []string{fmt.Sprint("localhost:", base), fmt.Sprint("HTTP://127.0.0.1:", base+50, "/")}, nil
		for part := range parts {
			n, err := network.Start(t.Context(), parse(t, yaml), network.Options{Parts: parts, Part: part, Dir: t.TempDir()})
			if err != nil {
				require.Less(t, attempt, 20, err)
				break
			}
			t.Cleanup(func() { require.NoError(t, n.Close()) })
			networks = append(networks, n)
		}
	}
	return parts, networks
}

func runParts(t *testing.T, yaml string) (*network.Network, *record.Ledger) {
	parts, networks := startParts(t, yaml)
	var group errgroup.Group
	begin := time.Now()
	for _, n := range networks {
		group.Go(func() error { return n.Run(t.Context(), begin) })
	}
	require.NoError(t, group.Wait())
	merged := new(record.Ledger)
	for i, part := range parts {
		ledger, err := network.FetchLedger(t.Context(), part, false)
		require.NoError(t, err)
		require.Positive(t, networks[i].Stats().Commits)
		merged.Merge(ledger)
	}
	return networks[0], merged
}

func TestPartsShareOneLoad(t *testing.T) {
	t.Parallel()
	n, ledger := runParts(t, "network: {hosts: 9, accounts: 90, repo_records: 20}\nload: {backlog: 20, rate: 1000, duration: 100ms}")
	assert.Len(t, checkHealthy(t, n, ledger), 120)
	assert.Len(t, ledger.Hosts, 9)
}

func TestStartRefusesWhatCannotWork(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		yaml, want string
		opts       network.Options
	}{
		{"seed: 1", "must be NAME:PORT", network.Options{Parts: []string{"localhost"}}},
		{"seed: 1", "there is no part 1", network.Options{Part: 1}},
		{"seed: 1", "needs a port", network.Options{Parts: []string{"localhost:0", "localhost:0"}}},
		{"seed: 1", "another part's", network.Options{Parts: []string{"localhost:20000", "localhost:20010"}}},
		{"seed: 1", "out of range", network.Options{Parts: []string{"localhost:65500"}}},
		{"network: {web_accounts: 1}", "named localhost", network.Options{Parts: []string{"127.0.0.2:20000"}}},
		{"misbehaviour: [{kind: host, count: 95}]", "network.hosts is too small", network.Options{}},
		{"misbehaviour: [{kind: status, count: 10000}]", "no account for the load", network.Options{}},
	} {
		c.opts.Dir = t.TempDir()
		_, err := network.Start(t.Context(), parse(t, c.yaml), c.opts)
		assert.ErrorContains(t, err, c.want)
	}
}

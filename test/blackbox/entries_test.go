package blackbox

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// keeper is an author who knows what its repository holds.
type keeper struct {
	*author
	records map[string]string // CIDs by path
}

func (w *world) keeper(i int) *keeper { return &keeper{w.authors[i], map[string]string{}} }

func (k *keeper) commit(writes ...atptest.Write) *atptest.Commit {
	for _, write := range writes {
		if delete(k.records, write.Path); write.Record != nil {
			k.records[write.Path] = cid.Sum(write.Record).String()
		}
	}
	return k.Commit(writes...)
}

func (k *keeper) write(t *testing.T, writes ...atptest.Write) {
	commit := k.commit(writes...)
	k.send(t, commit, k.Export(0))
}

// sync signs the repository again, with some writes that no commit brings.
func (k *keeper) sync(t *testing.T, writes ...atptest.Write) {
	k.commit(writes...)
	k.host.Send(t, k.SyncFrame(k.nextSeq()), k.Export(0))
}

func (k *keeper) setStatus(t *testing.T, status string) {
	k.host.Send(t, k.AccountFrame(k.nextSeq(), status == "", status), nil)
}

func (k *keeper) paths() []string { return slices.Sorted(maps.Keys(k.records)) }

// awaitCopy waits until a consumer has had at least so many syncs, and has just the account's records.
func (k *keeper) awaitCopy(t *testing.T, m *harness.Mirror, syncs int) harness.Messages {
	t.Helper()
	return m.Await(t, func(messages harness.Messages) error {
		got, err := messages.Copy(k.DID)
		require.NoError(t, err)
		if had := len(messages.Of(k.DID, "sync")); had < syncs || !maps.Equal(got, k.records) {
			return fmt.Errorf("the consumer has %d records after %d syncs, and the host has %d", len(got), had, len(k.records))
		}
		return nil
	})
}

func awaitKind(t *testing.T, m *harness.Mirror, did, kind string, count int) harness.Messages {
	t.Helper()
	return m.Await(t, func(messages harness.Messages) error {
		if got := len(messages.Of(did, kind)); got < count {
			return fmt.Errorf("%d of %d messages of kind %s", got, count, kind)
		}
		return nil
	}).Of(did, kind)
}

func TestRecordsFollowEachSync(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes := w.startRelayWith(3, quickRewrite)
	mirror, feed := harness.NewMirror(t, "", nodes[0]), harness.Subscribe(t, nodes[1].URL, 0)
	k, other := w.keeper(0), w.keeper(1)
	other.write(t, other.NewPosts(2)...)
	k.write(t, append(k.NewPosts(150), atptest.Write{Path: "a.b.c/large", Record: atptest.Record(strings.Repeat("x", 700_000))})...)
	syncs := len(k.awaitCopy(t, mirror, 0).Of(k.DID, "sync"))
	step := func(name string, added int, do func()) {
		t.Log(name)
		do()
		syncs += added
		got := len(k.awaitCopy(t, mirror, syncs).Of(k.DID, "sync"))
		if stalled(nodes) {
			syncs = got
		}
		require.Equal(t, syncs, got)
	}

	step("a new key empties nothing", 0, func() {
		k.RotateKey()
		w.directory.Publish(k.DID, k.Document(k.host.URL))
		k.sync(t)
		k.write(t, k.NewPosts(1)...)
	})
	step("a gap, whose export is fetched once", 1, func() {
		k.commit(append(k.NewPosts(300), atptest.Write{Path: k.paths()[1]})...)
		k.write(t, k.NewPosts(1)...)
	})
	if fetched := metricSum(t, "driftwood_repair_export_bytes_total", nodes...); !stalled(nodes) {
		assert.Less(t, fetched, 1.5*float64(len(k.Export(0))))
	}
	step("the host goes back to a backup", 1, func() {
		backup := &keeper{&author{k.Fork(), k.host}, maps.Clone(k.records)}
		k.write(t, append(k.NewPosts(3), atptest.Write{Path: k.paths()[1]})...)
		k.awaitCopy(t, mirror, 0)
		k = backup
		k.sync(t)
	})
	step("a deactivation and a return", 1, func() {
		k.setStatus(t, "deactivated")
		k.setStatus(t, "")
	})
	step("a move, with a commit that neither host sends", 1, func() {
		k.commit(atptest.Write{Path: k.paths()[1], Record: atptest.Record("changed")})
		k.host = w.authors[3].host
		w.directory.Publish(k.DID, k.Document(k.host.URL))
		k.sync(t)
	})
	step("an empty repository", 1, func() {
		var deletes []atptest.Write
		for _, path := range k.paths() {
			deletes = append(deletes, atptest.Write{Path: path})
		}
		k.sync(t, deletes...)
	})
	k.write(t, k.NewPosts(1)...)
	all := k.awaitCopy(t, mirror, syncs)

	history := feed.AwaitHead(t, k.DID, k.Head.Commit.String())
	require.NoError(t, history.Check())
	assert.Len(t, history.Of(k.DID, harness.Commit), 4, "the whole feed shows no piece")
	assert.Len(t, history.Of(k.DID, harness.Sync), 5, "and no entry that began again")
	assert.Len(t, readRecords(t, nodes[0], 2+151+1+1+4+1)[other.DID], 2)
	for _, m := range all.Of(k.DID, "commit") {
		require.True(t, m.Operation == "delete" || len(m.Record) > len("{}"), m.Text)
	}
	where := func(wanted func(harness.Message) bool) harness.Messages {
		return slices.DeleteFunc(slices.Clone(all), func(m harness.Message) bool { return !wanted(m) })
	}
	harness.RequireMessages(t, all, "", nodes[1])
	awaitWindow(t, nodes[0], allRewritten)
	restart(t, nodes...)
	harness.RequireMessages(t, all, "", nodes[2])
	harness.RequireMessages(t, all.Of(k.DID), "dids="+k.DID, nodes[1])
	harness.RequireMessages(t, all.Of(k.DID), fmt.Sprintf("shard=%d/1000", model.ShardKey(k.DID)%1000), nodes[0])
	harness.RequireMessages(t, where(func(m harness.Message) bool { return m.Kind != "commit" || m.Collection == "a.b.c" }), "collections=a.b.c", nodes[0])
}

// stalled reports that the real machine has held a node up for so long that its hosts were moved. An entry then begins again, with a new export.
func stalled(nodes []*harness.Node) bool {
	return !harness.Simulated() && slices.ContainsFunc(nodes, func(n *harness.Node) bool {
		return strings.Contains(n.Output(), "and is demoted") || strings.Contains(n.Output(), "up=false")
	})
}

func TestAnEntryWhoseSenderStallsBeginsAgainOnceAndCausesNoResync(t *testing.T) {
	harness.NeedsSimulation(t)
	t.Parallel()
	w := newWorld(t)
	nodes := w.startRelay(3)
	k := w.keeper(0)
	k.write(t, k.NewPosts(1)...)
	sender := readerOf(t, k.host, nodes)
	other := model.Without(nodes, sender)[0]
	mirror, feed := harness.NewMirror(t, "", other), harness.Subscribe(t, other.URL, 0)
	k.awaitCopy(t, mirror, 0)
	writes := k.NewPosts(300)
	for i := range writes {
		writes[i].Record = atptest.Record(strings.Repeat("x", 30_000))
	}
	k.sync(t, writes...)
	awaitKind(t, mirror, k.DID, "commit", 2)
	resume := sender.Pause()
	time.Sleep(1900 * time.Millisecond)
	resume()
	time.Sleep(time.Minute)
	require.Len(t, k.awaitCopy(t, mirror, 2).Of(k.DID, "sync"), 2)
	require.Len(t, feed.History().Of(k.DID, harness.Sync), 1, "the host's own")
}

func metricSum(t *testing.T, name string, nodes ...*harness.Node) (sum float64) {
	for _, n := range nodes {
		_, text, _ := strings.Cut(n.Metrics(t), "\n"+name+" ")
		var value float64
		_, err := fmt.Sscan(text, &value)
		require.NoError(t, err)
		sum += value
	}
	return sum
}

func TestRecordsThatCannotBeHadStayOwed(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	relay := w.startRelay(1)[0]
	mirror, k := harness.NewMirror(t, "", relay), w.keeper(0)
	k.send(t, k.commit(k.NewPosts(3)...), nil)
	before := maps.Clone(k.records)
	k.commit(k.NewPosts(1)...)
	k.host.Send(t, k.SyncFrame(k.nextSeq()), nil)

	notice := awaitKind(t, mirror, k.DID, "info", 1)[0]
	assert.Equal(t, "RecordsOwed", notice.Name)
	kept, err := mirror.Messages().Copy(k.DID)
	require.NoError(t, err)
	assert.Equal(t, before, kept)

	restart(t, relay)
	k.write(t, k.NewPosts(1)...)
	assert.Len(t, k.awaitCopy(t, mirror, 1).Of(k.DID, "info"), 1)
}

// large gives an account so many records that its entry takes some seconds, and returns once that has begun.
func (k *keeper) large(t *testing.T, mirror *harness.Mirror, writes ...atptest.Write) {
	padding := strings.Repeat("x", 8000)
	for i := range 8000 {
		writes = append(writes, atptest.Write{Path: fmt.Sprintf("a.b.c/%05d", i), Record: atptest.Record(fmt.Sprint(padding, i%100))})
	}
	k.sync(t, writes...)
	awaitKind(t, mirror, k.DID, "commit", 1)
}

func TestAnEntryEndsTrueThroughWritesAndAKillOfItsSender(t *testing.T) {
	harness.NeedsSimulation(t) // it must act while the entry is under way
	t.Parallel()
	w := newWorld(t)
	nodes := w.startRelay(3)
	mirror, k := harness.NewMirror(t, "", nodes...), w.keeper(0)
	k.large(t, mirror)
	paths := k.paths()
	churn := func() {
		for range 10 { // at both ends, which have been sent and have not
			n := len(paths)
			k.write(t, atptest.Write{Path: paths[0]}, atptest.Write{Path: paths[n-1]}, atptest.Write{Path: paths[n-2], Record: atptest.Record("changed")})
			paths = paths[1 : n-2]
		}
	}
	k.write(t, atptest.Write{Path: paths[len(paths)/2]})
	sender := slices.IndexFunc(nodes, func(n *harness.Node) bool { return metricSum(t, "driftwood_entry_records_total", n) > 0 })
	nodes[sender].Kill()
	awaitKind(t, mirror, k.DID, "sync", 2)
	churn()
	all := k.awaitCopy(t, mirror, 2)
	harness.RequireMessages(t, all, "", nodes[(sender+1)%3])
}

func TestATakedownVoidsAnEntryAndARedactionErasesIt(t *testing.T) {
	harness.NeedsSimulation(t) // it must act while the entry is under way
	t.Parallel()
	w := newWorld(t)
	nodes := w.startRelayWith(1, quickRewrite)
	mirror, k := harness.NewMirror(t, "", nodes...), w.keeper(0)
	secret := cid.Sum([]byte("secret"))
	k.large(t, mirror, atptest.Write{Path: "a.a.a/first", Record: secret.Append([]byte("\xa1\x61x\xd8\x2a\x58\x25\x00"))})
	require.True(t, storesHold(t, nodes, secret[:]))

	nodes[0].Do(t, "accounts", "redact", k.DID, "--yes")
	assert.False(t, storesHold(t, nodes, secret[:]))
	later := w.keeper(1)
	later.write(t, later.NewPosts(1)...)
	live := later.awaitCopy(t, mirror, 0).Of(k.DID)
	assert.Equal(t, "account", live[len(live)-1].Kind, "a piece follows the takedown")
	assert.Less(t, len(live), len(k.records))
	replayed := later.awaitCopy(t, harness.NewMirror(t, "", nodes...), 0).Of(k.DID)
	assert.Len(t, replayed.Of(k.DID, "account"), 2, "one for the #sync, one for the takedown, and none for a piece")
	assert.Len(t, replayed, 2)

	nodes[0].Do(t, "accounts", "restore", k.DID)
	k.awaitCopy(t, mirror, 2)
}

func TestAnEntryIsChargedToItsHostAndLeavesRoomForItsCommits(t *testing.T) {
	harness.NeedsSimulation(t) // it must act while the entry is under way
	t.Parallel()
	w := newWorld(t)
	relay := w.startRelayWith(1, "DRIFTWOOD_MAX_DISK=100000000")[0]
	mirror, k := harness.NewMirror(t, "", relay), w.keeper(0)
	k.large(t, mirror)
	awaitKind(t, mirror, k.DID, "info", 1) // the entry stands still
	sent := len(mirror.Messages())
	assert.Less(t, sent, len(k.records)/2)

	k.send(t, k.Commit(atptest.Write{Path: k.paths()[0]}), nil)
	mirror.Await(t, func(messages harness.Messages) error {
		if !slices.ContainsFunc(messages, func(m harness.Message) bool { return m.Operation == "delete" }) {
			return fmt.Errorf("the commit has not come")
		}
		return nil
	})
}

func TestCopiesEndTrueThroughRandomBreaksAndFailures(t *testing.T) {
	harness.NeedsSimulation(t)
	t.Parallel()
	random, w := rand.New(rand.NewPCG(harness.Seed(), 0)), newWorld(t)
	nodes := w.startRelay(3)
	mirror, keepers := harness.NewMirror(t, "", nodes...), []*keeper{w.keeper(0), w.keeper(1)}
	spare := map[*keeper]*harness.Host{keepers[0]: w.authors[2].host, keepers[1]: w.authors[3].host}
	for _, k := range keepers {
		writes := k.NewPosts(300)
		for i := range writes {
			writes[i].Record = atptest.Record(strings.Repeat("x", 10_000))
		}
		k.sync(t, writes...)
	}
	for range 120 {
		k, n := keepers[random.IntN(len(keepers))], nodes[random.IntN(len(nodes))]
		paths := k.paths()
		random.Shuffle(len(paths), func(i, j int) { paths[i], paths[j] = paths[j], paths[i] })
		writes := append(k.NewPosts(1), atptest.Write{Path: paths[0]}, atptest.Write{Path: paths[1], Record: atptest.Record(k.Head.Rev.String())})
		switch random.IntN(24) {
		case 0:
			k.commit(writes...)
			k.write(t, k.NewPosts(1)...)
		case 1, 2:
			k.sync(t, writes...)
		case 3:
			k.setStatus(t, "deactivated")
			k.setStatus(t, "")
		case 4:
			k.RotateKey()
			k.host, spare[k] = spare[k], k.host
			w.directory.Publish(k.DID, k.Document(k.host.URL))
			k.sync(t)
		case 5:
			n.CutPower(t)
			n.Start(t)
		case 6:
			harness.Cut(t, n.ClusterAddr, harness.Addresses(model.Without(nodes, n)...)...)
			time.Sleep(time.Duration(random.IntN(3000)) * time.Millisecond)
			harness.Mend(t)
		default:
			k.write(t, writes...)
		}
		time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
	}
	var all harness.Messages
	for _, k := range keepers {
		all = k.awaitCopy(t, mirror, 1)
	}
	harness.AwaitHealth(t, nodes...)
	harness.RequireMessages(t, all, "", nodes[2])
}

func TestOddRecordsInAnExportStopNoEntry(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes := w.startRelayWith(1, quickRewrite)
	mirror, k := harness.NewMirror(t, "", nodes...), w.keeper(0)
	writes := []atptest.Write{
		{Path: "a.b.c/empty", Record: []byte{}},
		{Path: "a.b.c/garbage", Record: []byte("\xff\xff")},
		{Path: "a.b.c/nested", Record: []byte(strings.Repeat("\x81", 100_000) + "\x00")},
		{Path: "a.b.c/huge", Record: []byte("\xa1\x61x\x7a\x00\x48\x00\x00" + strings.Repeat("\x01", 0x480000))},
		{Path: "a.b.c/" + strings.Repeat("k", 512), Record: atptest.Record("long key")},
		{Path: "nocollection", Record: atptest.Record("no path")},
	}
	for i := range 300 {
		writes = append(writes, atptest.Write{Path: fmt.Sprint("a.b.d/", i), Record: atptest.Record("shared")})
	}
	k.sync(t, writes...)
	delete(k.records, "nocollection")
	all := k.awaitCopy(t, mirror, 1)
	awaitWindow(t, nodes[0], allRewritten)
	restart(t, nodes...)
	harness.RequireMessages(t, all, "", nodes[0])
}

func TestHostsWhoseEntriesStandStillKeepNoOthersWaiting(t *testing.T) {
	harness.NeedsSimulation(t)
	t.Parallel()
	w := newWorld(t)
	relay := w.startRelayWith(1, "DRIFTWOOD_MAX_DISK=100000000")[0]
	record := atptest.Record(strings.Repeat("x", 100_000))
	for i := range 32 {
		host := harness.NewHost(t)
		for j := range 8 {
			k := &keeper{&author{atptest.NewAccount(fmt.Sprint("greedy", i, "-", j)), host}, map[string]string{}}
			w.directory.Publish(k.DID, k.Document(host.URL))
			writes := k.NewPosts(100)
			for i := range writes {
				writes[i].Record = record
			}
			k.sync(t, writes...)
		}
		require.NoError(t, relay.RequestCrawl(t.Context(), host.Name))
	}
	time.Sleep(time.Minute)
	k := w.keeper(0)
	k.sync(t, k.NewPosts(3)...)
	k.awaitCopy(t, harness.NewMirror(t, "dids="+k.DID, relay), 1)
}

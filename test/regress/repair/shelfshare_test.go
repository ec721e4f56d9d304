//go:build regress

package repair

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/testkit"
)

func TestAStrangersShelfCostsNoOtherHostItsCommits(t *testing.T) {
	for name, bucket := range map[string]bool{"with a bucket": true, "without": false} {
		t.Run(name, func(t *testing.T) {
			setAside, parked := floodShelves(t, bucket, 1, 0)
			assert.Equal(t, [2]int{4, 0}, setAside)
			assert.Equal(t, [2]int{4, 0}, parked)
		})
	}
}

func TestManyShelvesDisplaceNoOtherHostsCommits(t *testing.T) {
	for _, strangers := range []int{10, 100} {
		t.Run(fmt.Sprint(strangers), func(t *testing.T) {
			setAside, parked := floodShelves(t, true, strangers, 0)
			assert.Equal(t, [2]int{4, 0}, setAside)
			assert.Equal(t, [2]int{4, 0}, parked)
		})
	}
}

func TestManySmallShelvesDisplaceNoLargerOne(t *testing.T) {
	var lost error
	if setAside, _ := floodShelves(t, true, 100, 15); setAside != [2]int{4, 0} {
		lost = fmt.Errorf("the account whose commits were set aside has %d commits and %d #syncs", setAside[0], setAside[1])
	}
	testkit.OpenBug(t, "crowded shelves", lost)
}

func TestAnErasureLetsNoShelfDisplaceAParkedCommit(t *testing.T) {
	setAside, parked := floodShelves(t, true, 4, 0, 200)
	assert.Equal(t, [2]int{4, 0}, setAside)
	assert.Equal(t, [2]int{4, 0}, parked)
}

// floodShelves has strangers send 10 MB a minute in all for an account that is not theirs. It counts the commits and #syncs
// of two accounts at a host that no longer replays them: one's were set aside, and the other's parked. That host first sends so many such frames itself.
func floodShelves(t *testing.T, bucket bool, strangers, ownFrames int, redactAt ...int) (setAside, parked [2]int) {
	harness.NeedsSimulation(t)
	t.Parallel()
	w := &world{t: t, directory: harness.NewDirectory(t), host: newHost(t)}
	w.relay = harness.NewNode(t, w.directory.URL)
	w.relay.Env = append(w.relay.Env, "DRIFTWOOD_PLC_UNLIMITED=false", "DRIFTWOOD_MAX_DISK=100MB")
	if bucket {
		w.relay.Env = append(append(w.relay.Env, fakebucket.Env(fakebucket.Start(t).URL)...), "DRIFTWOOD_ARCHIVE=s3://"+fakebucket.Name+"/relay")
	}
	w.relay.Start(t)
	harness.AwaitHealth(t, w.relay)
	w.feed = harness.Subscribe(t, w.relay.URL, 0)
	w.relay.Do(t, "hosts", "add", w.host.Name)
	var senders []*host
	for range strangers {
		stranger := newHost(t)
		senders = append(senders, stranger)
		assert.NoError(t, w.relay.RequestCrawl(t.Context(), stranger.Name))
	}

	late, paused := w.known("late key"), w.known("paused")
	late.RotateKey()
	late.post(3)
	paused.sendStatus("deactivated")
	paused.post(3)
	time.Sleep(10 * time.Second)

	foreign, noise := atptest.NewAccount("foreign"), make([]byte, 37_500)
	w.directory.Publish(foreign.DID, foreign.Document("http://localhost:1"))
	flood := func(sender *host) {
		_, _ = rand.Read(noise) // it never fails
		sender.stream(foreign.Commit(atptest.Write{Path: "a.b.c/d", Record: atptest.Record(base64.StdEncoding.EncodeToString(noise))}).Frame)
	}
	for range ownFrames {
		flood(w.host)
	}
	for second := range 360 {
		if slices.Contains(redactAt, second) {
			w.relay.Do(t, "accounts", "redact", atptest.NewAccount("nobody").DID, "--yes", "--no-wait")
		}
		for i := range 3 {
			flood(senders[(3*second+i)%strangers])
		}
		time.Sleep(time.Second)
	}

	w.host.change(func() { w.host.expired = len(w.host.log) })
	w.known("neighbour")
	w.directory.Publish(late.DID, late.Document(w.host.URL))
	paused.sendStatus("")
	time.Sleep(2 * time.Minute)
	history := w.feed.History()
	count := func(a account) [2]int {
		return [2]int{len(history.Of(a.DID, harness.Commit)), len(history.Of(a.DID, harness.Sync))}
	}
	return count(late), count(paused)
}

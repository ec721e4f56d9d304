//go:build interop

// Package interop runs the relay between the reference PDS and directory and the reference consumer. Run it with make interop.
package interop

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// Each story has an account of its own. It returns all that the relay must ever emit for it.
var stories = map[string]func(*session) []harness.Content{
	"writes":    writesOfAllSorts,
	"statuses":  changesOfHandleAndStatus,
	"deletion":  deletion,
	"migration": migration,
	"rotation":  keyRotation,
	"rewind":    rewind,
	"skipping":  gap,
	"samepath":  onePathTwice,
}

func TestReferenceSoftware(t *testing.T) {
	harness.OnBothShapes(t, func(t *testing.T, nodeCount int) {
		n := startNetwork(t, nodeCount)
		app := startNode(t, "copy.js", n.nodes[nodeCount-1].URL)
		var wanted sync.Map
		var telling sync.WaitGroup
		for name, story := range stories {
			telling.Go(func() {
				t.Run(name, func(t *testing.T) {
					s := n.createAccount(t, n.hosts[0], name)
					wanted.Store(s.DID, story(s))
				})
			})
		}
		telling.Wait()
		if t.Failed() {
			return
		}

		// A host's cursor passes an event only once its fate is sealed, so nothing refused can come later.
		for _, h := range n.hosts {
			n.nodes[0].AwaitCursor(t, h.url, h.feed.History().Last().Seq)
		}
		n.createAccount(t, n.hosts[1], "latecomer").settle()
		history := n.feed.History()
		require.NoError(t, history.Check())
		for did, contents := range wanted.Range {
			require.Equal(t, contents, history.Of(did.(string)).Contents(), did)
			n.awaitTrueCopy(t, app, did.(string))
		}
		n.awaitConsumer(t, history)
		harness.RequireReplay(t, history, n.nodes...)
	})
}

// faultless ends a story in which the relay has nothing to repair, and so sends no #sync.
func faultless(s *session) []harness.Content {
	sent := s.sent(s.post("last"))
	s.settle()
	return withoutSyncs(sent)
}

// resynced ends a story in which a #sync of the host's present head must follow a history.
func resynced(s *session, before []harness.Content) []harness.Content {
	repair := s.settle().Last()
	require.Equal(s.t, harness.Sync, repair.Type)
	next := s.sent(s.post("last")).Last()
	s.settle()
	return append(before, repair.Content, next.Content)
}

func writesOfAllSorts(s *session) []harness.Content {
	s.post("only")
	s.commit(write("update", "only", 40))
	s.commit(write("delete", "only", 0))
	s.commit()
	var creates, mixed []object
	for i := range 200 {
		key := fmt.Sprint("key", i)
		creates = append(creates, write("create", key, i))
		mixed = append(mixed, []object{write("update", key, 10), write("delete", key, 0), write("create", "new"+key, 10)}[i%3])
	}
	s.commit(creates...)
	s.commit(mixed...)
	s.commit(write("create", "large", 900_000))
	twin := write("create", "twin1", 10)
	s.commit(twin, object{"$type": twin["$type"], "collection": twin["collection"], "rkey": "twin2", "value": twin["value"]})

	var upload struct{ Blob object }
	s.call("com.atproto.repo.uploadBlob", []byte("a blob"), &upload)
	for _, name := range []string{"created", "replaced"} {
		record := object{"name": name, "file": upload.Blob}
		s.call("com.atproto.repo.putRecord", object{"repo": s.DID, "collection": "test.driftwood.file", "rkey": "self", "record": record}, nil)
	}
	s.call("com.atproto.repo.deleteRecord", object{"repo": s.DID, "collection": "test.driftwood.file", "rkey": "self"}, nil)
	return faultless(s)
}

func changesOfHandleAndStatus(s *session) []harness.Content {
	s.post("first")
	s.call("com.atproto.identity.updateHandle", object{"handle": "renamed.test"}, nil)
	s.post("renamed")
	s.deactivate()
	s.feed.AwaitStatus(s.t, s.DID, "deactivated")
	s.activate()
	s.post("activated")
	s.setTakedown(true)
	s.setTakedown(false)
	return faultless(s)
}

func deletion(s *session) []harness.Content {
	s.post("first")
	s.settle() // the host erases a deleted account's earlier events
	s.call("com.atproto.server.deleteAccount", object{"did": s.DID, "password": password, "token": s.mailedToken("delete_account")}, nil)
	s.feed.AwaitStatus(s.t, s.DID, "deleted")
	return withoutSyncs(s.host.feed.AwaitStatus(s.t, s.DID, "deleted").Of(s.DID))
}

// The old host goes on accepting writes, and then says that the account is inactive. Neither may be relayed.
func migration(s *session) []harness.Content {
	before := faultless(s)
	moved := s.migrate(s.hosts[1])
	for _, key := range []string{"moved", "second"} { // each waits for a head
		post, posted := moved.post(key), time.Now()
		s.feed.AwaitHead(s.t, s.DID, post)
		s.t.Logf("the post %q after the move took %v", key, time.Since(posted))
	}
	moved.settle()
	s.post("stray")
	s.deactivate()
	s.host.feed.AwaitStatus(s.t, s.DID, "deactivated")
	moved.commit(write("delete", "last", 0))
	return slices.Concat(before, faultless(moved))
}

// The new key's first commit is announced by a #sync alone.
func keyRotation(s *session) []harness.Content {
	s.post("first")
	s.settle()
	s.rotateKey()
	return resynced(s, withoutSyncs(s.sent(s.settle().Last().Head.CID)))
}

// The host goes back to an older copy and says nothing.
func rewind(s *session) []harness.Content {
	s.post("kept")
	backup := s.export()
	before := withoutSyncs(s.sent(s.post("lost")))
	s.settle()
	s.call("com.atproto.repo.importRepo", backup, nil)
	s.post("after")
	return resynced(s, before)
}

func gap(s *session) []harness.Content {
	before := withoutSyncs(s.sent(s.commit(write("create", "kept", 10), write("create", "gone", 20))))
	s.settle()
	s.loseNextCommit()
	s.commit(write("create", "unseen", 30), write("delete", "gone", 0))
	s.post("after")
	return resynced(s, before)
}

// The host's ops for such a commit cannot be checked against its tree, so consumers get the net op.
func onePathTwice(s *session) []harness.Content {
	s.post("first")
	s.commit(write("create", "twice", 10), write("update", "twice", 20))
	sent := faultless(s)
	twice := &sent[len(sent)-2]
	require.Len(s.t, twice.Ops, 2)
	net := *twice.Ops[0]
	net.Cid = twice.Ops[1].Cid
	twice.Ops = append(twice.Ops[:0:0], &net)
	return sent
}

//go:build regress

package stores

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/fakebucket"
)

func (w *world) segmentsIn(server *fakebucket.Server) (keys []string, bytes int64) {
	list, err := server.Backend.ListBucket(fakebucket.Name, nil, gofakes3.ListBucketPage{})
	require.NoError(w, err)
	for _, object := range list.Contents {
		if strings.HasSuffix(object.Key, ".segment") && object.Size > 0 {
			keys, bytes = append(keys, object.Key), bytes+object.Size
		}
	}
	return keys, bytes
}

func putsSegment(r *http.Request) bool {
	return r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, ".segment")
}

func allErased(c wire.Cluster) bool {
	return c.Window.Erased > 0 && c.Window.Erased == c.Window.Redactions
}

// archiveWithCulprit returns an account that has a small commit beside each few of the author's.
func (w *world) archiveWithCulprit(segments, commits, size int) *atptest.Account {
	culprit := atptest.NewAccount("culprit")
	w.directory.Publish(culprit.DID, culprit.Document(w.host.URL))
	for range segments {
		w.host.Send(w.T, culprit.Post().Frame(w.host.Sent().Last().Seq+1), nil)
		w.send(commits, size)
		w.first.AwaitCursor(w.T, w.host.URL, w.host.Sent().Last().Seq)
		w.await(func(c wire.Cluster) bool { return archived(c) && c.Window.Events == w.host.Sent().Last().Seq })
	}
	return culprit
}

func TestAnErasureDeletesNoObjectBeforeItsSuccessorIsUploaded(t *testing.T) {
	w := newWorld(t)
	server := w.withBucket()
	n := w.add()
	culprit := w.archiveWithCulprit(3, 1, 500)
	old, _ := w.segmentsIn(server)
	server.SetFault(fakebucket.RefuseIf(http.StatusServiceUnavailable, "SlowDown", putsSegment))
	n.Do(t, "accounts", "redact", culprit.DID, "--yes", "--no-wait")
	time.Sleep(time.Minute)
	left, _ := w.segmentsIn(server)
	require.Equal(t, old, left)
	require.Zero(t, w.status().Window.Erased)

	server.SetFault(nil)
	w.await(allErased)
	left, _ = w.segmentsIn(server)
	require.NotContains(t, left, old[0])
}

func TestAnErasureOfAWindowLargerThanTheStoreLeavesTheFeedItsRoom(t *testing.T) {
	w := newWorld(t, "DRIFTWOOD_MAX_DISK=6MB")
	server := w.withBucket()
	n := w.add()
	culprit := w.archiveWithCulprit(40, 3, 60_000)
	_, used := w.segmentsIn(server)
	server.SetFault(fakebucket.RefuseIf(http.StatusServiceUnavailable, "SlowDown", putsSegment))
	n.Do(t, "accounts", "redact", culprit.DID, "--yes", "--no-wait")
	time.Sleep(30 * time.Second)
	require.Less(t, w.storedAt(n.ClusterAddr), int64(1_500_000))

	server.SetFault(fakebucket.RefuseIf(http.StatusForbidden, "QuotaExceeded", func(r *http.Request) bool {
		_, size := w.segmentsIn(server)
		return putsSegment(r) && size+r.ContentLength > used*5/4
	}))
	w.await(allErased)
}

func TestNoErasureEndsOnAListingThatLacksTheSegments(t *testing.T) {
	t.Parallel()
	for name, hidden := range map[string]string{"and the marker": "relay/", "alone": "relay/[0-9a-f]"} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			server := w.withBucket()
			n := w.add()
			culprit := w.archiveWithCulprit(2, 1, 500)
			server.SetFault(func(answer http.ResponseWriter, r *http.Request) bool {
				hides := regexp.MustCompile(hidden).MatchString(r.URL.Query().Get("prefix")) && r.URL.Query().Has("list-type")
				if hides {
					fmt.Fprint(answer, "<ListBucketResult></ListBucketResult>")
				}
				return hides
			})
			_, err := n.Try(t, "accounts", "redact", culprit.DID, "--yes")
			require.ErrorContains(t, err, "not erased")
			server.SetFault(nil)
			w.await(allErased)
		})
	}
}

func TestARedactionFailsIfTheBucketDeniesDeletes(t *testing.T) {
	w := newWorld(t)
	server := w.withBucket()
	n := w.add()
	culprit := w.archiveWithCulprit(1, 1, 500)
	server.SetFault(fakebucket.RefuseIf(http.StatusForbidden, "AccessDenied", func(r *http.Request) bool { return r.Method == http.MethodDelete }))
	_, err := n.Try(t, "accounts", "redact", culprit.DID, "--yes")
	require.ErrorContains(t, err, "not erased")
	server.SetFault(nil)
	w.await(allErased)
}

func TestAnErasureEndsAfterABucketWasTriedAndTakenBack(t *testing.T) {
	w := newWorld(t)
	w.add()
	store := w.add(storeOnly)
	w.save(1, 500)
	w.withBucket()
	w.restart(store, w.env...)
	w.await(hasProblem("segments stay on the stores"))
	time.Sleep(3 * time.Second)
	w.restart(store, "DRIFTWOOD_ARCHIVE=")
	w.erase()
}

func TestWhatWasGivenUpInTheBucketHoldsUpNoErasure(t *testing.T) {
	t.Parallel()
	for name, redactsFirst := range map[string]bool{"before": false, "during": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			server := w.withBucket()
			n := w.add()
			culprit := w.archiveWithCulprit(6, 1, 500)
			keys, _ := w.segmentsIn(server)
			for _, i := range []int{0, 2, 3} {
				_, err := server.Backend.DeleteObject(fakebucket.Name, keys[i])
				require.NoError(t, err)
			}
			w.restart(n)
			w.await(func(c wire.Cluster) bool { return c.Window.Missing == 3 })
			n.GiveWord(t)
			if redactsFirst {
				n.Do(t, "accounts", "redact", culprit.DID, "--yes", "--no-wait")
				w.await(hasProblem("cannot erase"))
			}
			n.Do(t, "cluster", "skip-lost", "--yes")
			n.Do(t, "accounts", "redact", culprit.DID, "--yes")
		})
	}
}

func TestOnlyAnOperatorGivesUpAnObjectThatTheBucketCannotRead(t *testing.T) {
	w := newWorld(t)
	server := w.withBucket()
	n := w.add()
	culprit := w.archiveWithCulprit(3, 1, 500)
	keys, _ := w.segmentsIn(server)
	server.SetFault(fakebucket.RefuseIf(http.StatusInternalServerError, "InternalError", func(r *http.Request) bool {
		return r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, keys[0])
	}))
	n.Do(t, "accounts", "redact", culprit.DID, "--yes", "--no-wait")
	w.await(hasLost)
	time.Sleep(30 * time.Second)
	left, _ := w.segmentsIn(server)
	require.True(t, slices.Contains(left, keys[0]))

	n.Do(t, "cluster", "skip-lost", "--yes")
	w.await(allErased)
	require.Regexp(t, ledPastALoss, n.Do(t, "tail", "--cursor", "0", "-n", "2"))
}

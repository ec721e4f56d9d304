package archive_test

import (
	"context"
	"io"
	"math"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/archive"
	"driftwood.example/driftwood/internal/outside/bucket"
	"driftwood.example/driftwood/test/fakebucket"
)

func open(t *testing.T, server *fakebucket.Server, cluster uint64) *archive.Archive {
	fakebucket.Setenv(t, server.URL)
	b, err := bucket.Open(t.Context(), "s3://archive/relay")
	require.NoError(t, err)
	return &archive.Archive{Bucket: b, Cluster: func() uint64 { return cluster }, State: new(state)}
}

func upload(t *testing.T, a *archive.Archive, s *model.Segment, file []byte) error {
	_, err := a.Upload(t.Context(), s, file)
	return err
}

type state struct {
	inUse    uint64
	archived []model.Segment
	doubt    error
}

func (s *state) InUse() (uint64, bool) { return s.inUse, true }

func (s *state) Absent(context.Context, *model.Segment) error { return s.doubt }

func (s *state) Witnesses(context.Context) ([]model.Segment, error) { return s.archived, nil }

// inUse returns an archive that has the only copy of a segment, and its id.
func inUse(t *testing.T, server *fakebucket.Server) (*archive.Archive, *model.Segment, uint64) {
	a, segment := open(t, server, 1), model.Segment{ID: 1, Last: 1}
	id, err := a.Identify(t.Context(), true)
	require.NoError(t, err)
	require.NoError(t, upload(t, a, &segment, []byte("whole")))
	a.State = &state{inUse: id, archived: []model.Segment{segment}}
	return a, &segment, id
}

func denyOnce(suffix string) fakebucket.Fault {
	var done atomic.Bool
	return fakebucket.RefuseIf(http.StatusNotFound, "NoSuchKey", func(r *http.Request) bool { return strings.HasSuffix(r.URL.Path, suffix) && !done.Swap(true) })
}

func TestThePrefixWithTheSegmentsKeepsItsID(t *testing.T) {
	for name, harm := range map[string]func(*fakebucket.Server, archive.Bucket) error{
		"denied once": func(s *fakebucket.Server, _ archive.Bucket) error { s.SetFault(denyOnce("driftwood.json")); return nil },
		"deleted":     func(_ *fakebucket.Server, b archive.Bucket) error { return b.Delete(t.Context(), "driftwood.json") },
		"overwritten": func(_ *fakebucket.Server, b archive.Bucket) error {
			return b.Put(t.Context(), "driftwood.json", []byte(`{"format":2,"cluster":"0000000000000001","id":"7"}`))
		},
	} {
		server := fakebucket.Start(t)
		a, _, id := inUse(t, server)
		require.NoError(t, harm(server, a.Bucket))
		for _, reader := range []*archive.Archive{a, open(t, server, 1)} { // the second goes by the marker alone
			found, err := reader.Identify(t.Context(), reader == a)
			require.NoError(t, err, name)
			assert.Equal(t, id, found, name)
		}
	}
}

func TestAPrefixWithoutTheSegmentsIsNotTakenForTheArchive(t *testing.T) {
	a, _, id := inUse(t, fakebucket.Start(t))
	server := fakebucket.Start(t)
	wrong := open(t, server, 1)
	wrong.State = a.State
	_, err := wrong.Identify(t.Context(), true)
	require.ErrorContains(t, err, "correct --archive")
	assert.False(t, server.Holds(t, []byte("cluster")))

	other, err := open(t, server, 1).Identify(t.Context(), true)
	require.NoError(t, err)
	found, err := wrong.Identify(t.Context(), true)
	require.NoError(t, err)
	assert.Equal(t, other, found)
	assert.NotEqual(t, id, found)
}

func TestOneDenialDoesNotFreeAnotherClustersPrefix(t *testing.T) {
	server := fakebucket.Start(t)
	inUse(t, server)
	server.SetFault(denyOnce("driftwood.json"))
	_, err := open(t, server, 2).Identify(t.Context(), true)
	require.ErrorContains(t, err, "belongs to cluster")
}

func TestABucketThatDeniesEverythingHasNotLostASegment(t *testing.T) {
	server := fakebucket.Start(t)
	a, segment, _ := inUse(t, server)
	server.SetFault(fakebucket.Refuse(http.StatusNotFound, "NoSuchKey"))
	_, err := a.Read(t.Context(), segment, 0, 5)
	require.Error(t, err)
	assert.NotErrorIs(t, err, bucket.ErrNotFound)

	server.SetFault(nil)
	require.NoError(t, a.Delete(t.Context(), segment))
	_, err = a.Read(t.Context(), segment, 0, 5)
	assert.ErrorIs(t, err, bucket.ErrNotFound)

	a.State = &state{doubt: io.EOF}
	_, err = a.Read(t.Context(), segment, 0, 5)
	assert.ErrorIs(t, err, archive.ErrUnconfirmed)
	assert.NotErrorIs(t, err, bucket.ErrNotFound)
}

func TestTwoHistoriesThatIssueTheSameIDKeepBothObjects(t *testing.T) {
	a := open(t, fakebucket.Start(t), 1)
	written := []model.Segment{{ID: 7, Last: 9, History: 0x5}, {ID: 7, Last: 9, History: 0xfe << 48}, {ID: 7, Last: 9}}
	for i := range written {
		written[i].Size = uint32(i + 1)
		require.NoError(t, upload(t, a, &written[i], make([]byte, i+1)))
	}
	listed, err := a.List(t.Context(), math.MaxInt64, nil)
	require.NoError(t, err)
	require.Equal(t, written, listed)
}

func TestAServerThatHidesAbsenceOrListsOnlyFoldersIsUsed(t *testing.T) {
	server := fakebucket.Start(t)
	for name, fault := range map[string]fakebucket.Fault{"403": server.DenyMissing(), "folders": fakebucket.ListOnlyFolders} {
		server.SetFault(fault)
		a, segment, id := inUse(t, server)
		_, err := a.NewestHistory(t.Context())
		require.NoError(t, err, name)
		require.NoError(t, a.Bucket.Delete(t.Context(), "driftwood.json"))
		again, err := a.Identify(t.Context(), true)
		require.NoError(t, err, name)
		require.Equal(t, id, again, name)
		require.NoError(t, a.Delete(t.Context(), segment))
		_, err = a.Read(t.Context(), segment, 0, 5)
		require.ErrorIs(t, err, bucket.ErrNotFound, name)
		require.NoError(t, a.Bucket.Delete(t.Context(), "driftwood.json"))
	}
}

func TestAPrefixIsClaimedWithoutAConditionalWrite(t *testing.T) {
	server := fakebucket.Start(t)
	server.SetFault(fakebucket.LikeBackblaze)
	_, err := open(t, server, 1).Identify(t.Context(), false)
	require.ErrorIs(t, err, bucket.ErrNotFound, "an edge writes nothing")
	id, err := open(t, server, 1).Identify(t.Context(), true)
	require.NoError(t, err)
	_, err = open(t, server, 2).Identify(t.Context(), true)
	require.ErrorContains(t, err, "belongs to cluster")
	again, err := open(t, server, 1).Identify(t.Context(), true)
	require.NoError(t, err)
	assert.Equal(t, id, again)
}

func TestAnUploadIsReadBackWholeOnlyFromABucketThatTakesDamage(t *testing.T) {
	for _, checks := range []bool{true, false} {
		var reads atomic.Int32
		var damage atomic.Bool
		server := fakebucket.Start(t)
		server.SetFault(func(_ http.ResponseWriter, r *http.Request) bool {
			if r.Method == http.MethodGet && strings.HasPrefix(r.Header.Get("Range"), "bytes=0-") {
				reads.Add(1)
			} else if damage.Load() && strings.HasSuffix(r.URL.Path, ".segment") {
				r.Body = io.NopCloser(strings.NewReader("whale"))
			}
			if !checks {
				r.Header.Del("Content-MD5")
			}
			return false
		})
		a := open(t, server, 1)
		require.NoError(t, upload(t, a, &model.Segment{ID: 1, Last: 1}, make([]byte, 5000)))
		assert.Equal(t, checks, reads.Load() == 0)
		damage.Store(true)
		assert.Error(t, upload(t, a, &model.Segment{ID: 2, Last: 2}, []byte("whole")))
	}
}

func TestASuccessThatIsNotTheBucketsCountsForNothing(t *testing.T) {
	server := fakebucket.Start(t)
	a, segment, _ := inUse(t, server)
	answer := func(text string) {
		server.SetFault(func(w http.ResponseWriter, _ *http.Request) bool { _, _ = io.WriteString(w, text); return true })
	}
	answer("")
	require.Error(t, upload(t, a, &model.Segment{ID: 2, Last: 2}, []byte("whole")))

	for _, page := range []string{"<html>Down for maintenance</html>", "Down for maintenance"} {
		answer(page)
		require.Error(t, a.Delete(t.Context(), segment), page)
		_, failure := a.List(t.Context(), math.MaxInt64, []model.Seq{1})
		require.Error(t, failure, page)
		require.Error(t, a.Purge(t.Context(), 1, nil, func(all []model.Segment) ([]model.Segment, error) { return all, nil }), page)
	}
}
